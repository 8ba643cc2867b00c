//! Applying changes. It is total and deterministic: a change that no longer fits does nothing.

use tidelog_protocol::wire::{AdminResponse, Bootstrap, Nonce, Refusal};
use tidelog_protocol::{
    Digest, KinesisState, LogId, NodeId, Partition, PartitionId, Stream, StreamId, StreamSettings, Timestamp,
};

use super::{Entry, Lineage, Map};
use crate::{Applied, Change, Edit, NewStream, Registration};

/// How many Raft groups share the consumer groups' state.
pub const COORDINATOR_SHARDS: u32 = 4;

impl Map {
    /// Applies a change, whose `index` is [that of its entry](Self::index_of_entry).
    pub fn apply(&mut self, index: u64, change: &Change) -> Applied {
        let parent = std::mem::replace(&mut self.index, index);
        let mut applied = Applied::default();
        match change {
            Change::Bootstrap(bootstrap) => self.apply_bootstrap(bootstrap),
            Change::Register(claim) if claim.versions.check(self.version).is_err() => {}
            Change::Register(claim) => self.roster.register(index, claim),
            Change::Forget(node) if self.needs(*node) => {}
            Change::Forget(node) => self.roster.forget(index, *node),
            Change::Asked(nonce, _, Some(by)) if self.is_revoked(*by) => {
                self.grant(*nonce, &Err(Refusal::revoked()), &mut applied)
            }
            Change::Asked(nonce, Ok(edit), Some(by))
                if let Err(refusal) = self.keyring.may_still(*by, edit) =>
            {
                self.grant(*nonce, &Err(refusal), &mut applied)
            }
            Change::Asked(nonce, edit, _) => self.grant(*nonce, edit, &mut applied),
            // If it no longer fits, the controller will think again.
            Change::Reshard(plan) => _ = self.begin(plan, None, &mut applied),
            // Its partitions' logs will say what it came to.
            Change::Publish { intent, .. }
                if self.intent(*intent).is_some_and(|it| self.is_condemned(it.coordinator)) => {}
            Change::Publish { intent, decision, at } => self.publish(*intent, decision, *at, &mut applied),
            Change::MoveFiles { add, drop } => {
                add.iter().for_each(|&(id, node)| self.add_holder(id, node, &mut applied));
                drop.iter().for_each(|&(id, node)| self.drop_holder(id, node, &mut applied));
            }
            Change::Elapsed(now) => self.elapse(*now),
            Change::Recount(counts) => {
                counts.iter().for_each(|&(id, copies)| self.recount(id, copies, &mut applied))
            }
            // It was judged before the switch, which may have changed the order of seals.
            Change::ExpireUnder { .. } if self.version >= tidelog_protocol::Version::FIFTH => {}
            Change::ExpireAsJudged(it) if self.is_as_judged(it) => {
                self.expire(it.stream, it.through, &mut applied)
            }
            Change::ExpireAsJudged(_) => {}
            Change::Expire { stream, through } => self.expire(*stream, *through, &mut applied),
            Change::ExpireUnder { stream, through, retention } => {
                if self.stream(*stream).is_some_and(|it| it.settings.retention == *retention) {
                    self.expire(*stream, *through, &mut applied);
                }
            }
            Change::SetVoters(group, voters) => self.set_voters(*group, voters),
            Change::ForcedSeal(seal) => self.seal_by_force(seal, &[], Some(&[]), &mut applied),
            Change::ForcedSealWithTerms(seal, terms) => {
                self.seal_by_force(seal, terms, Some(&[]), &mut applied)
            }
            Change::ForcedSealOfAMove(seal, terms) => self.seal_by_force(seal, terms, None, &mut applied),
            Change::ForcedSealWithGaps(seal, terms, gaps) => {
                self.seal_by_force(seal, terms, Some(gaps), &mut applied)
            }
            Change::Slow(nodes) => self.set_slow(nodes),
            Change::Silent(nodes) => self.set_silent(nodes),
            Change::Archive(archival) => self.archive(archival, &mut applied),
            Change::Restore(restored) => self.restore(restored, &mut applied),
            Change::Inherited => self.inheritance.commits = Default::default(),
            Change::WantedNodes(count) => self.wanted_nodes = Some(*count),
            Change::Elected(_) | Change::Branch(_) if !self.has_safeguards() => {}
            Change::Elected(stamp) => self.note_leader(parent, *stamp),
            Change::Branch(branch) => self.branch(parent, branch),
            Change::Migrate(version, opening) => self.migrate(parent, *version, opening),
            Change::MigrateWhole(version, opening, leaders) => {
                self.migrate_whole(parent, *version, opening, leaders)
            }
            Change::Compact(step) => self.compact(step, &mut applied),
            Change::LateCommits(transactions) => self.note_late_commits(transactions),
            Change::Transacting(topic) => self.note_transactions(*topic),
            Change::SettingsHeard { stream, index, at } => self.note_settings_heard(*stream, *index, *at),
            Change::Measured(sizes) => self.note_sizes(sizes),
            Change::DeletionHeard(stream) => _ = self.deletions.remove(stream),
        }
        self.forget_kept_terms();
        if self.version < tidelog_protocol::Version::FOURTH {
            // No snapshot of such a version has these, and a replay must come to the same map as a snapshot.
            (self.used_names, self.given_up_objects, self.compactions, self.vacancies, self.transacted) =
                Default::default();
        }
        applied
    }

    /// Whether registering `claim` would change anything.
    pub(crate) fn is_news(&self, claim: &Registration) -> bool {
        self.roster.is_news(claim)
    }

    pub(super) fn apply_bootstrap(&mut self, bootstrap: &Bootstrap) {
        if self.bootstrap.is_some() {
            return;
        }
        self.bootstrap = Some(bootstrap.clone());
        self.raise_version(bootstrap.version);
        self.voters = bootstrap
            .voters
            .iter()
            .map(|bootstrap_node| self.roster.admit(bootstrap_node).member.id)
            .collect();
        let mut voters = self.voters.clone();
        for _ in 0..COORDINATOR_SHARDS {
            // Each shard prefers another leader.
            voters.rotate_left(self.voters.len().min(1));
            self.coordinator_shards.push(voters.clone());
        }
    }

    fn set_voters(&mut self, group: LogId, voters: &[NodeId]) {
        let memberships = match group {
            LogId::Metadata => Some(&mut self.voters),
            LogId::CoordinatorShard(shard) => self.coordinator_shards.get_mut(shard as usize),
            LogId::Map | LogId::Partition(_) => None,
        };
        if let Some(memberships) = memberships.filter(|_| self.roster.is_group(voters)) {
            *memberships = voters.to_vec();
        }
    }

    fn grant(&mut self, nonce: Nonce, edit: &Result<Edit, Refusal>, applied: &mut Applied) {
        if self.answers.get(nonce).is_some() {
            return;
        }
        let mut response = AdminResponse::Done;
        let result = match edit {
            Ok(Edit::CreateStream(new)) => self.create_stream(new, applied),
            Ok(Edit::ConfigureStream(id, settings)) => self.configure_stream(*id, settings),
            Ok(Edit::ConfigureStreamAt(id, settings, at)) => {
                self.date_change(*id, *at);
                self.configure_stream(*id, settings)
            }
            Ok(Edit::AmendRevision(it, revision) | Edit::AmendAt(it, Some(revision), _))
                if let Some(now) = self.revisions.get(&it.stream).filter(|now| *now != revision) =>
            {
                response = AdminResponse::Revision(*now);
                Ok(())
            }
            Ok(Edit::AmendStream(it) | Edit::AmendRevision(it, _) | Edit::AmendAt(it, ..))
                if self.stream(it.stream).is_some_and(|now| now.settings != it.from) =>
            {
                response = AdminResponse::Outdated;
                Ok(())
            }
            Ok(Edit::AmendStream(it) | Edit::AmendRevision(it, _)) => {
                self.configure_stream(it.stream, &it.to)
            }
            Ok(Edit::AmendAt(it, _, at)) => {
                self.date_change(it.stream, *at);
                self.configure_stream(it.stream, &it.to)
            }
            Ok(Edit::ReplaceSettings(id, settings, read)) => self.replace_settings(*id, settings, *read),
            Ok(Edit::DeleteStream(id)) => self.delete_stream(*id, applied),
            Ok(Edit::Reshard(plan)) => self.begin(plan, Some(nonce), applied),
            Ok(Edit::SetDraining(id, draining)) => {
                self.roster.get_mut(*id).ok_or_else(nodes_changed).map(|node| node.draining = *draining)
            }
            Ok(Edit::RemoveNode(id)) => {
                (!self.needs(*id)).then(|| self.roster.forget(self.index, *id)).ok_or_else(nodes_changed)
            }
            Ok(Edit::Issue(credential)) => self.keyring.issue(credential, self.version),
            Ok(Edit::ChangeQuota(id, change)) => self.keyring.change_quota(*id, *change),
            Ok(Edit::ChangeRights(id, change)) => self.keyring.change_rights(*id, change, self.index),
            Ok(Edit::Revoke(id)) => self.keyring.revoke(*id, self.index),
            Ok(Edit::UseStore(url)) => self.use_store(url),
            Ok(Edit::TakeOverStore) => self.ask_for_takeover(),
            Ok(Edit::AllowWrites) => self.allow_writes(),
            Ok(Edit::AdmitGroups(stream)) => self.admit_groups(*stream),
            Ok(Edit::OldKeysClaimed(topic, epoch, writers)) => {
                self.note_read(*topic, *epoch, *writers);
                Ok(())
            }
            Ok(Edit::DeleteRecords(id, cuts)) => self.delete_records(*id, cuts),
            Ok(Edit::AcceptTornTransactions(id)) => {
                self.accept_tears(*id);
                Ok(())
            }
            Ok(Edit::Upgrade(version)) => self.upgrade(*version),
            Ok(Edit::Kinesis(id, change, at)) => self.change_kinesis(*id, change, *at),
            Ok(Edit::Condemn(id)) => self.condemn(*id, nonce, applied),
            Ok(Edit::GiveUpHistory(id, holders)) => {
                response = AdminResponse::Resharded(tidelog_protocol::wire::ReshardOutcome::Done(Vec::new()));
                self.give_up_history(*id, holders, applied)
            }
            Ok(Edit::GiveUpObject(partition)) => {
                response = AdminResponse::Resharded(tidelog_protocol::wire::ReshardOutcome::Done(Vec::new()));
                self.give_up_object(partition, applied)
            }
            Ok(Edit::KeepStart(cut)) => {
                response = AdminResponse::Resharded(tidelog_protocol::wire::ReshardOutcome::Done(Vec::new()));
                self.keep_start(cut, applied)
            }
            Ok(Edit::KeepDraft(cut, checksum)) => {
                response = AdminResponse::Resharded(tidelog_protocol::wire::ReshardOutcome::Done(Vec::new()));
                self.keep_draft(cut, *checksum, applied)
            }
            Ok(Edit::ReplaceObject(replacement)) => {
                response = AdminResponse::Resharded(tidelog_protocol::wire::ReshardOutcome::Done(Vec::new()));
                self.replace_object(replacement, applied)
            }
            Ok(Edit::Waive(waits)) => {
                response = AdminResponse::Resharded(tidelog_protocol::wire::ReshardOutcome::Done(Vec::new()));
                self.waive(waits, applied);
                Ok(())
            }
            Ok(Edit::IssueProducerIds(count)) => {
                response = self.issue_producer_ids(*count);
                Ok(())
            }
            Err(refusal) => Err(refusal.clone()),
        };
        if result.is_ok() && matches!(edit, Ok(Edit::Reshard(_) | Edit::Condemn(_))) {
            self.answers.promise(nonce);
        } else {
            self.answers.give(nonce, result.map(|()| response));
            applied.answered.push(nonce);
        }
    }

    fn create_stream(&mut self, new: &NewStream, applied: &mut Applied) -> Result<(), Refusal> {
        let NewStream { name, hash, mut settings, at, replicas } = new.clone();
        if self.names.contains_key(&name) {
            return Err(Refusal::StreamExists(name));
        }
        if replicas.is_empty() || !replicas.iter().all(|group| self.roster.is_group(group)) {
            return Err(nodes_changed());
        }
        let start = if hash.slots().is_some() { self.take_first_offset(&name, at) } else { 0 };
        settings.added.first_offset = start;
        settings.added.slot_starts.clear();
        self.last_stream = self.next_stream_id();
        let stream = self.last_stream;
        self.names.insert(name.clone(), stream);
        let (first_partition, first_count) = (PartitionId(self.last_partition.0 + 1), replicas.len() as u32);
        let kinesis = Box::new(KinesisState { first_partition, first_count, ..KinesisState::default() });
        self.streams.insert(
            stream,
            Lineage::new(
                Stream { id: stream, name, hash, created_at: at, settings, had_key_expiry: false, kinesis },
                self.last_producer_at_deletion,
            ),
        );
        for (range, replicas) in hash.first_ranges(replicas.len() as u32).into_iter().zip(replicas) {
            let id = self.allocate(&replicas, applied);
            let (parents, children) = Default::default();
            let partition = Partition { id, stream, range, parents, children, replicas, start, ending: None };
            self.open(partition, self.index, at);
        }
        Ok(())
    }

    fn configure_stream(&mut self, id: StreamId, settings: &StreamSettings) -> Result<(), Refusal> {
        let Lineage { stream, unheard_settings, .. } = self.streams.get_mut(&id).ok_or_else(just_deleted)?;
        if settings.added.compaction.drops_tombstones_sooner_than(&stream.settings.added.compaction) {
            *unheard_settings = Some(self.index);
        }
        stream.had_key_expiry |= stream.settings.key_expiry.is_some();
        let kept = std::mem::replace(&mut stream.settings, settings.clone()).added;
        stream.settings.added.first_offset = kept.first_offset;
        stream.settings.added.slot_starts = kept.slot_starts;
        if self.version >= tidelog_protocol::Version::FIFTH {
            *self.revisions.entry(id).or_default() += 1;
        }
        Ok(())
    }

    /// Its sender may have made `settings` from old ones. Unless those are known, it may not have anything deleted sooner.
    fn replace_settings(
        &mut self,
        id: StreamId,
        settings: &StreamSettings,
        read: Option<Digest>,
    ) -> Result<(), Refusal> {
        let stream = self.stream(id).ok_or_else(just_deleted)?;
        let why = match read {
            Some(read) if read != stream.settings_digest() => {
                "its settings have changed since they were read"
            }
            None if settings.keeps_less_than(&stream.settings) => {
                "to keep records or keys for less long, read its settings first, through the same node"
            }
            _ => return self.configure_stream(id, settings),
        };
        Err(Refusal::Invalid(format!("stream `{}` is unchanged: {why}. Try again", stream.name)))
    }

    fn delete_stream(&mut self, id: StreamId, applied: &mut Applied) -> Result<(), Refusal> {
        self.note_deletion(id);
        self.remember_name(id);
        let lineage = self.streams.remove(&id).ok_or_else(just_deleted)?;
        self.names.remove(&lineage.stream.name);
        self.last_producer_at_deletion = self.last_producer;
        let intents: Vec<_> = self.intents().filter(|intent| intent.stream == id).map(|it| it.id).collect();
        for intent in intents {
            self.end(intent, Err(Refusal::UnknownStream(lineage.stream.name.clone())), applied);
        }
        lineage.pages.iter().for_each(|page| self.forcing.forget_page(page));
        self.kept_endings.retain(|_, (stream, _)| *stream != id);
        self.last_copies.retain(|_, it| it.stream != id);
        self.revisions.remove(&id);
        self.groups_admitted.remove(&id);
        self.discontinuities.forget_stream(id);
        self.replaced_objects.forget_stream(id);
        self.old_topics.remove(&id);
        self.compactions.forget_stream(id);
        self.vacancies.remove(&id);
        self.forget_transactions(id);
        self.forget_traces(id);
        for id in lineage.all() {
            self.remove(id, applied);
        }
        Ok(())
    }

    /// Names a new partition, and places it.
    pub(super) fn allocate(&mut self, replicas: &[NodeId], applied: &mut Applied) -> PartitionId {
        self.last_partition.0 += 1;
        self.roster.place(self.last_partition, replicas);
        applied.touched.push(self.last_partition);
        self.last_partition
    }

    pub(super) fn open(&mut self, partition: Partition, planned_at: u64, opened_at: Timestamp) {
        let Some(lineage) = self.streams.get_mut(&partition.stream) else { return };
        lineage.add(&partition);
        let (epoch, copies, sealed_at) = (lineage.epoch, partition.replicas.len() as u8, Timestamp(0));
        let (holders_since, object, is_archived) = (planned_at, None, false);
        let entry = Entry {
            partition,
            planned_at,
            holders_since,
            epoch,
            opened_at,
            sealed_at,
            copies,
            object,
            is_archived,
            stored_size: None,
        };
        let earlier = self.partitions.insert(entry.partition.id, Box::new(entry));
        assert!(earlier.is_none(), "a partition opens once");
    }

    pub(super) fn remove(&mut self, id: PartitionId, applied: &mut Applied) -> Option<Partition> {
        let entry = self.partitions.remove(&id)?;
        self.archive.forget(&entry);
        let partition = entry.partition;
        self.roster.unplace(id, &partition.replicas);
        self.moving.remove(&id);
        self.compactions.forget(id);
        self.replaced_objects.forget(id);
        self.forget_forcing(id, applied);
        applied.touched.push(id);
        Some(partition)
    }
}

pub(super) fn just_deleted() -> Refusal {
    Refusal::NotFound("the stream has just been deleted".into())
}

pub(super) fn nodes_changed() -> Refusal {
    Refusal::nodes_changed()
}
