//! Checking what an administrator asks for, and turning it into an [`Edit`] of the map.

use std::collections::BTreeSet;

use tidelog_protocol::wire::{AdminChange, Refusal, Reshard};
use tidelog_protocol::{
    AUDIT_STREAM, Address, Grant, KinesisChange, MAX_PARTITIONS, Member, Right, RightsChange, Stream,
    StreamId, StreamSettings, Version,
};

use super::placement::{IDLE_WEIGHT, Placer};
use super::recovery::Recovery;
use super::sizing::largest_group;
use super::survey::Survey;
use crate::{Change, Edit, Map, NewStream, NodeInfo};

const MAX_REPLICAS: u8 = 9;
const MAX_STREAMS: usize = 10_000;

pub(super) fn edit(
    survey: &Survey,
    recovery: &Recovery,
    placer: &mut Placer,
    change: AdminChange,
) -> Result<Edit, Refusal> {
    let map = survey.map;
    let named = |name: String| map.stream_named(&name).ok_or(Refusal::UnknownStream(name));
    match change {
        AdminChange::CreateStream { name, partitions, hash, settings } => {
            check_new_stream(map, &name, partitions)?;
            super::deletions::check_name_is_free(survey, &name)?;
            require(partitions <= hash.max_partitions(), || {
                format!("a topic of {} slots cannot have {partitions} partitions", hash.max_partitions())
            })?;
            settings.check()?;
            check_compaction(hash, &settings)?;
            check_replicas(map, settings.replicas)?;
            let replicas = placer.place_run(
                survey,
                (partitions as usize, settings.replicas.into()),
                IDLE_WEIGHT,
                [None, None],
            );
            Ok(Edit::CreateStream(NewStream { name, hash, settings, at: survey.time.latest, replicas }))
        }
        AdminChange::ConfigureStream(name, mut settings) => {
            let stream = named(name)?;
            settings.keep_history_of(&stream.settings);
            check_compaction(stream.hash, &settings)?;
            check_change(map, &stream.settings, &settings)?;
            Ok(Edit::ConfigureStreamAt(stream.id, settings, survey.time.latest))
        }
        AdminChange::AmendStream(name, mut amendment) => {
            amendment.to.keep_history_of(&amendment.from);
            check_compaction(named(name.clone())?.hash, &amendment.to)?;
            require(named(name)?.id == amendment.stream, || "the stream has just been deleted".into())?;
            amendment.from.check()?;
            check_change(map, &amendment.from, &amendment.to)?;
            Ok(Edit::AmendAt(amendment, None, survey.time.latest))
        }
        AdminChange::AmendRevision(name, amendment, revision) => {
            Ok(match edit(survey, recovery, placer, AdminChange::AmendStream(name, amendment))? {
                Edit::AmendAt(it, _, at) => Edit::AmendAt(it, Some(revision), at),
                plain => plain,
            })
        }
        AdminChange::DeleteStream(name) => Ok(Edit::DeleteStream(named(name)?.id)),
        AdminChange::DeleteThisStream(name, id) => {
            edit(survey, recovery, placer, AdminChange::DeleteStream(still_naming(map, name, id)?))
        }
        AdminChange::KinesisOfThisStream(name, id, change) => {
            edit(survey, recovery, placer, AdminChange::Kinesis(still_naming(map, name, id)?, change))
        }
        AdminChange::Reshard(name, reshard) => {
            if let Reshard::Merge(left, right) = reshard {
                require(survey.loads.key_table_fullness(&[left, right]) <= 1.0, || {
                    format!("partitions {left} and {right} have more keys with a key_seq than one can hold")
                })?;
            }
            placer.plan(survey, named(name)?.id, reshard).map(Edit::Reshard)
        }
        AdminChange::Drain(address) => set_draining(survey, &address, true),
        AdminChange::Undrain(address) => set_draining(survey, &address, false),
        AdminChange::ForceSeal(name, id) => recovery.edit(survey, placer, (&name, id, None)),
        AdminChange::ForceSealAsAgreed(name, id, consent, old_commits) => {
            recovery.edit(survey, placer, (&name, id, Some((&consent, old_commits))))
        }
        AdminChange::RemoveNode(address) => remove_node(survey, &address),
        AdminChange::Issue(credential) => check_grants(&credential.grants).map(|()| Edit::Issue(credential)),
        AdminChange::ChangeQuota(id, change) => Ok(Edit::ChangeQuota(id, change)),
        AdminChange::ChangeRights(id, change) => {
            if let RightsChange::Grant(rights) = &change {
                check_grants(&rights.grants)?;
            }
            Ok(Edit::ChangeRights(id, change))
        }
        AdminChange::Revoke(id) => Ok(Edit::Revoke(id)),
        AdminChange::Kinesis(name, change) => {
            if let KinesisChange::RegisterConsumer(consumer) | KinesisChange::DeregisterConsumer(consumer) =
                &change
            {
                require(Stream::check_name(consumer).is_ok(), || {
                    "a consumer is named as a stream is".into()
                })?;
            }
            let is_reserved = matches!(&change, KinesisChange::RegisterConsumer(it) if it.starts_with(KinesisChange::STAND_IN));
            require(!is_reserved, || {
                format!("a consumer's name may not begin with `{}`", KinesisChange::STAND_IN)
            })?;
            Ok(Edit::Kinesis(named(name)?.id, change, survey.time.latest))
        }
        AdminChange::IssueProducerIds(count) => Ok(Edit::IssueProducerIds(count)),
        AdminChange::UseStore(url) => Ok(Edit::UseStore(url)),
        AdminChange::TakeOverStore => Ok(Edit::TakeOverStore),
        AdminChange::AllowWrites => Ok(Edit::AllowWrites),
        AdminChange::OldKeysClaimed(topic, epoch, writers) => Ok(Edit::OldKeysClaimed(topic, epoch, writers)),
        AdminChange::DeleteRecords(name, id, cuts) => {
            let slots = named(still_naming(map, name, id)?)?.hash.slots().map_or(0, |it| it.count());
            require(cuts.len() <= slots as usize, || format!("the stream has {slots} slots"))?;
            Ok(Edit::DeleteRecords(id, cuts))
        }
        AdminChange::AcceptTornTransactions(name) => Ok(Edit::AcceptTornTransactions(named(name)?.id)),
        AdminChange::AdmitGroups(name) => Ok(Edit::AdmitGroups(named(name)?.id)),
        AdminChange::Upgrade(version) => upgrade(survey, version),
    }
}

/// A change may arrive long after its sender has given up, when the name is another stream's.
fn still_naming(map: &Map, name: String, id: StreamId) -> Result<String, Refusal> {
    let is_same = map.stream_named(&name).is_some_and(|it| it.id == id);
    if is_same { Ok(name) } else { Err(Refusal::UnknownStream(name)) }
}

pub(super) fn node_at<'a>(map: &'a Map, address: &Address) -> Result<&'a NodeInfo, Refusal> {
    map.node_at(address).ok_or_else(|| {
        Refusal::NotFound(format!("no node advertises {address}: `tidelog status` lists the nodes"))
    })
}

fn remove_node(&Survey { now, map, liveness, .. }: &Survey, address: &Address) -> Result<Edit, Refusal> {
    let id = node_at(map, address)?.member.id;
    require(liveness.is_idle(now, map, id), || {
        format!("{address} still holds replicas or votes: run `tidelog node drain {address}` first")
    })?;
    require(!liveness.is_up(now, map, id), || {
        format!("{address} is running, and would join again: stop it first")
    })?;
    Ok(Edit::RemoveNode(id))
}

/// A node that is down may be on its way back to an old build, and would then be locked out.
fn upgrade(survey: &Survey, version: Version) -> Result<Edit, Refusal> {
    let is_away = |node: &&NodeInfo| version > survey.map.version() && !survey.is_up(node.member.id);
    match survey.map.present().find(is_away).map(|node| &node.member.address) {
        Some(address) => Err(Refusal::Invalid(format!(
            "{address} is down, so its build is not known: start it, or remove it"
        ))),
        None => Ok(Edit::Upgrade(version)),
    }
}

fn set_draining(survey: &Survey, address: &Address, draining: bool) -> Result<Edit, Refusal> {
    let node = node_at(survey.map, address)?;
    if draining && !node.draining {
        check_drain(survey, node)?;
    }
    Ok(Edit::SetDraining(node.member.id, draining))
}

/// Drains are asked for together, so those that are on their way through the log count as made.
fn check_drain(survey: &Survey, node: &NodeInfo) -> Result<(), Refusal> {
    let (Member { id, address }, needed) = (&node.member, largest_group(survey.map));
    let drained = |change: &Change| match change {
        Change::Asked(_, Ok(Edit::SetDraining(id, true)), _) => Some(*id),
        _ => None,
    };
    let leavers: BTreeSet<_> = survey.agenda.proposals().filter_map(drained).chain([*id]).collect();
    let others: Vec<_> =
        survey.map.staying().map(|it| &it.member).filter(|it| !leavers.contains(&it.id)).collect();
    require(others.len() >= needed, || {
        format!("the cluster needs {needed} nodes for its replicas: add a node before draining {address}")
    })?;
    // A machine that is lost can be given up, whatever is left.
    let machines: BTreeSet<_> = others.iter().map(|it| it.address.host()).collect();
    let is_needed = machines.len() + 1 == needed && !machines.contains(address.host());
    require(!is_needed || survey.map.silent().contains(id), || {
        format!(
            "the cluster needs {needed} machines to keep its replicas apart: add one before draining {address}, \
             or stop that node first"
        )
    })
}

/// A right that would open nothing is a mistake.
fn check_grants(grants: &[Grant]) -> Result<(), Refusal> {
    let writes_the_trail = |it: &Grant| {
        it.stream.as_deref() == Some(AUDIT_STREAM) && matches!(it.right, Right::Produce | Right::Create)
    };
    require(!grants.iter().any(writes_the_trail), || {
        format!("only the nodes write `{AUDIT_STREAM}`: a credential can be given the right to consume it")
    })
}

fn check_new_stream(map: &Map, name: &str, partitions: u32) -> Result<(), Refusal> {
    // A secured node's gate lets only nodes ask for that name.
    if name != AUDIT_STREAM {
        Stream::check_name(name).map_err(|rule| Refusal::Invalid(rule.into()))?;
    }
    if map.stream_named(name).is_some() {
        return Err(Refusal::StreamExists(name.into()));
    }
    require((1..=MAX_PARTITIONS).contains(&partitions), || {
        format!("a stream has 1 to {MAX_PARTITIONS} partitions, not {partitions}")
    })?;
    require(map.lineages().count() < MAX_STREAMS, || {
        format!("the cluster has {MAX_STREAMS} streams, which is its limit: delete one first")
    })
}

fn check_replicas(map: &Map, replicas: u8) -> Result<(), Refusal> {
    require((1..=MAX_REPLICAS).contains(&replicas), || {
        format!("a stream has 1 to {MAX_REPLICAS} replicas, not {replicas}")
    })?;
    let nodes = map.staying().count();
    require(usize::from(replicas) <= nodes, || {
        format!(
            "{replicas} replicas need {replicas} nodes, and the cluster has {nodes}: \
             add nodes, or pass --replicas {nodes}"
        )
    })
}

fn check_compaction(hash: tidelog_protocol::HashFunction, settings: &StreamSettings) -> Result<(), Refusal> {
    require(hash.slots().is_some() || !settings.added.compaction.is_on, || {
        "only a topic can be compacted: make the stream with --slots".into()
    })
}

fn check_change(map: &Map, from: &StreamSettings, to: &StreamSettings) -> Result<(), Refusal> {
    to.check()?;
    if to.replicas == from.replicas { Ok(()) } else { check_replicas(map, to.replicas) }
}

fn require(holds: bool, complaint: impl FnOnce() -> String) -> Result<(), Refusal> {
    if holds { Ok(()) } else { Err(Refusal::Invalid(complaint())) }
}
