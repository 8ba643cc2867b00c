//! Which requests are changes, and how to say them. Every port's changes come to the node as these.

use std::fmt::Display;

use serde_json::Value;
use tidelog_protocol::wire::{
    AdminChange, AdminRequest, AdminResponse, GiveUp, GroupChange, GroupRequest, GroupResponse, Nonce,
    Refusal, Request, Reshard, Response, kafka_group, kafka_transaction,
};
use tidelog_protocol::{Credential, KinesisChange, RightsChange, StreamId, StreamSettings};

use crate::Outcome;

/// A request that changes something.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Action {
    /// What it does. It has no secret.
    pub words: String,
    /// How it is recorded.
    pub weight: Weight,
    /// It only stands in for a call that a gateway turns down, so the reason for its own failure would mislead.
    pub is_stand_in: bool,
}

/// How a change is recorded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Weight {
    /// Before it is made, and before it is answered. Its retries have the same nonce, if it has one.
    Grave(Option<Nonce>),
    /// Afterwards, with its repeats counted, since some consumers do it all the time.
    Routine,
}

impl Action {
    /// `None` for a question, and for what producers and a group's members do. `name_of` gives a stream's name.
    pub fn of(request: &Request, name_of: impl Fn(StreamId) -> Option<String>) -> Option<Self> {
        let (words, nonce) = match request {
            Request::Admin(AdminRequest::Change(nonce, change, _)) => match stand_in(change) {
                Some((stream, rest)) => {
                    let (operation, _) = rest.strip_prefix(KinesisChange::REFUSED)?.split_once('.')?;
                    let words = format!("{} `{stream}`", &operation[..operation.floor_char_boundary(64)]);
                    return Some(Self { words, weight: Weight::Grave(Some(*nonce)), is_stand_in: true });
                }
                None => (of_cluster(change)?, Some(*nonce)),
            },
            Request::Group(request) => return of_group(request, name_of),
            Request::Bootstrap(it) if it.restore_from.is_some() => {
                ("restore the cluster".into(), Some(Nonce(0)))
            }
            Request::Bootstrap(_) => ("start the cluster".into(), Some(Nonce(0))),
            Request::PrepareStore(plan) if plan.claim => {
                (format!("claim the object store {}", place_of(&plan.url)), None)
            }
            Request::GiveUp(GiveUp::Node(node)) => (format!("give up node {node}"), None),
            Request::GiveUp(GiveUp::LostWrites(node)) => {
                (format!("give up the lost writes of node {node}"), None)
            }
            Request::Reopen => ("reopen the cluster".into(), None),
            _ => return None,
        };
        Some(Self { words, weight: Weight::Grave(nonce), is_stand_in: false })
    }
}

/// The stream and the rest of the name, if it removes a consumer that cannot exist.
fn stand_in(change: &AdminChange) -> Option<(&str, &str)> {
    match change {
        AdminChange::KinesisOfThisStream(stream, _, KinesisChange::DeregisterConsumer(name)) => {
            Some((stream, name.strip_prefix(KinesisChange::STAND_IN)?))
        }
        _ => None,
    }
}

fn of_cluster(change: &AdminChange) -> Option<String> {
    Some(match change {
        AdminChange::CreateStream { name, settings, .. } => {
            format!("create stream `{name}`{}", difference(&StreamSettings::default(), settings))
        }
        AdminChange::ConfigureStream(name, settings) => {
            format!(
                "replace the settings of stream `{name}`{}",
                difference(&StreamSettings::default(), settings)
            )
        }
        AdminChange::AmendStream(name, it) | AdminChange::AmendRevision(name, it, _) => {
            format!("configure stream `{name}`{}", difference(&it.from, &it.to))
        }
        AdminChange::DeleteStream(name) | AdminChange::DeleteThisStream(name, _) => {
            format!("delete stream `{name}`")
        }
        AdminChange::DeleteRecords(name, _, cuts) => {
            let cuts =
                cuts.iter().filter(|it| it.deletes).map(|it| format!("{}:{}", it.slot, it.slot_offset));
            format!("delete the records of `{name}` before {}", list(cuts))
        }
        AdminChange::Reshard(name, Reshard::Split(id, _)) => format!("split partition {id} of `{name}`"),
        AdminChange::Reshard(name, Reshard::Merge(a, b)) => {
            format!("merge partitions {a} and {b} of `{name}`")
        }
        AdminChange::Reshard(name, Reshard::Roll(id)) => format!("roll partition {id} of `{name}`"),
        AdminChange::ForceSeal(name, id) | AdminChange::ForceSealAsAgreed(name, id, ..) => {
            format!("force the seal of partition {id} of `{name}`")
        }
        AdminChange::AcceptTornTransactions(name) => format!("accept the torn transactions of `{name}`"),
        AdminChange::AdmitGroups(name) => format!("admit new groups to `{name}`"),
        AdminChange::Kinesis(name, change) | AdminChange::KinesisOfThisStream(name, _, change) => {
            match change {
                KinesisChange::RegisterConsumer(it) => {
                    format!("register Kinesis consumer `{it}` of `{name}`")
                }
                KinesisChange::DeregisterConsumer(it) => {
                    format!("deregister Kinesis consumer `{it}` of `{name}`")
                }
                KinesisChange::SetEdge(..) => format!("note where a shard of `{name}` begins"),
            }
        }
        AdminChange::Drain(node) => format!("drain node {node}"),
        AdminChange::Undrain(node) => format!("undrain node {node}"),
        AdminChange::RemoveNode(node) => format!("remove node {node}"),
        AdminChange::Issue(new @ Credential { id, name, replaces, .. }) => {
            let replacing = replaces.map(|it| format!(", replacing {it}")).unwrap_or_default();
            format!("create credential `{name}` {id} with {}{replacing}", list(new.rights().words()))
        }
        AdminChange::ChangeRights(id, RightsChange::Grant(it)) => {
            format!("grant {} to credential {id}", list(it.words()))
        }
        AdminChange::ChangeRights(id, RightsChange::Withdraw(it)) => {
            format!("withdraw {} from credential {id}", list(it.words()))
        }
        AdminChange::Revoke(id) => format!("revoke credential {id}"),
        AdminChange::ChangeQuota(id, change) => {
            let halves = [("write", change.write), ("read", change.read)].into_iter();
            let rate = |rate: Option<_>| rate.map_or("off".into(), |it| format!("{it} B/s"));
            format!(
                "set the quota of credential {id}: {}",
                list(halves.filter_map(|(half, to)| Some(format!("{half} {}", rate(to?)))))
            )
        }
        AdminChange::UseStore(url) => format!("use the object store {}", place_of(url)),
        AdminChange::TakeOverStore => "take over the object store".into(),
        AdminChange::AllowWrites => "allow writes to the drill".into(),
        AdminChange::Upgrade(version) => format!("upgrade to cluster version {}", version.0),
        AdminChange::OldKeysClaimed(topic, ..) => {
            format!("say that the old keys of stream #{topic} are claimed")
        }
        AdminChange::IssueProducerIds(_) => return None,
    })
}

fn of_group(request: &GroupRequest, name_of: impl Fn(StreamId) -> Option<String>) -> Option<Action> {
    let (words, nonce) = match request {
        GroupRequest::Change(key, change) => {
            let (verb, nonce) = match change {
                GroupChange::Reset(nonce, _) | GroupChange::Dated { nonce, start: Some(_), .. } => {
                    ("reset".into(), nonce)
                }
                GroupChange::ResetToEarliest(nonce, _) | GroupChange::DatedToEarliest(_, nonce, _) => {
                    ("reset to the earliest record".into(), nonce)
                }
                GroupChange::Delete(nonce) | GroupChange::Dated { nonce, start: None, .. } => {
                    ("delete".into(), nonce)
                }
                GroupChange::Skip(nonce, record) => (format!("skip offset {} for", record.offset), nonce),
                _ => return None,
            };
            let stream = name_of(key.stream).unwrap_or_else(|| format!("#{}", key.stream));
            (format!("{verb} group `{}` of `{stream}`", key.name), Some(*nonce))
        }
        GroupRequest::Kafka(name, _, action) => match &**action {
            kafka_group::Action::Delete(nonce) => (format!("delete Kafka group `{name}`"), Some(*nonce)),
            kafka_group::Action::DeleteOffsets(nonce, slots) if !slots.is_empty() => (
                format!("delete the offsets of Kafka group `{name}` in {}", topics(slots.keys())),
                Some(*nonce),
            ),
            kafka_group::Action::Commit(None, _, offsets) => {
                let words = format!("set the offsets of Kafka group `{name}` in {}", topics(offsets.keys()));
                return Some(Action { words, weight: Weight::Routine, is_stand_in: false });
            }
            _ => return None,
        },
        GroupRequest::Transaction(it) if matches!(it.action, kafka_transaction::Action::Free(_)) => {
            (format!("free transactional id `{}`", it.name), None)
        }
        _ => return None,
    };
    Some(Action { words, weight: Weight::Grave(nonce), is_stand_in: false })
}

/// What a node's reply to a change says, and why. `None` if the caller is only to ask again.
pub fn outcome_of(reply: &Result<Response, Refusal>) -> Option<(Outcome, Option<String>)> {
    let (outcome, why) = match reply {
        Err(Refusal::Unavailable(_))
        | Ok(Response::Group(GroupResponse::Transaction(Ok(kafka_transaction::Answer::Wait)))) => {
            return None;
        }
        Err(refusal @ Refusal::Denied(_)) => (Outcome::Refused, refusal.to_string()),
        Err(refusal) => (Outcome::Failed, refusal.to_string()),
        Ok(response) if response.is_denial() => {
            (Outcome::Refused, "it is another's, or has a topic on which the caller has no right".into())
        }
        Ok(Response::Group(GroupResponse::Kafka(Err(error)))) => (Outcome::Failed, format!("{error:?}")),
        Ok(Response::Group(GroupResponse::Transaction(Err(error)))) => {
            (Outcome::Failed, format!("{error:?}"))
        }
        Ok(Response::Admin(AdminResponse::Resharded(tidelog_protocol::wire::ReshardOutcome::RolledBack))) => {
            (Outcome::Failed, "it was rolled back".into())
        }
        Ok(
            Response::Admin(AdminResponse::Outdated | AdminResponse::Revision(_))
            | Response::Group(GroupResponse::Outdated(_)),
        ) => {
            return Some((Outcome::Outdated, None));
        }
        Ok(_) => return Some((Outcome::Done, None)),
    };
    Some((outcome, Some(why)))
}

/// The settings that differ, after a colon. Tags are people's own text, so it gives none of that.
fn difference(from: &StreamSettings, to: &StreamSettings) -> String {
    fn walk(name: &str, from: &Value, to: &Value, found: &mut Vec<String>) {
        match to {
            _ if from == to => {}
            _ if name == "tags" => found.push(name.into()),
            Value::Object(fields) if let Some(seconds) = fields.get("secs") => {
                found.push(format!("{name}={seconds}s"))
            }
            Value::Object(fields) => {
                let prefix = if matches!(name, "" | "added") { String::new() } else { format!("{name}.") };
                fields
                    .iter()
                    .for_each(|(field, to)| walk(&format!("{prefix}{field}"), &from[field], to, found));
            }
            Value::Null => found.push(format!("{name}=none")),
            _ => found.push(format!("{name}={to}")),
        }
    }
    let ([from, to], mut found) =
        ([from, to].map(|it| serde_json::to_value(it).unwrap_or_default()), Vec::new());
    walk("", &from, &to, &mut found);
    if found.is_empty() { String::new() } else { format!(": {}", found.join(", ")) }
}

/// A URL without any password or query that somebody has put into it.
fn place_of(url: &str) -> String {
    let (scheme, rest) = url.split_once("://").unwrap_or(("", url));
    let rest = rest.rsplit('@').next().and_then(|it| it.split('?').next()).unwrap_or_default();
    format!("{scheme}://{rest}")
}

fn topics<'a>(names: impl Iterator<Item = &'a String>) -> String {
    list(names.map(|name| format!("`{name}`")))
}

fn list(items: impl Iterator<Item = impl Display>) -> String {
    let items = Vec::from_iter(items.map(|it| it.to_string()));
    if items.is_empty() { "nothing".into() } else { items.join(", ") }
}

#[test]
fn words_have_no_password_and_no_tag() {
    assert_eq!(place_of("s3://key:se/cret@bucket/prefix?token=secret"), "s3://bucket/prefix");
    let mut settings =
        StreamSettings { tags: [("password".into(), "secret".into())].into(), ..Default::default() };
    settings.retention.age = Some(std::time::Duration::from_hours(1));
    assert_eq!(difference(&StreamSettings::default(), &settings), ": retention.age=3600s, tags");
}
