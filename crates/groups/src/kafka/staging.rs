//! What a group does with the offsets of a transaction.

use tidelog_protocol::wire::kafka_group::{Committed, Error, Offsets, Rights, Speaker, Stamp, TopicOffsets};

use super::room::Need;
use super::{KafkaGroups, most_bytes_of};
use crate::shard::Rules;
use crate::tenants::{Tenant, tenant_of};
use crate::transactions::StagedOffset;

impl KafkaGroups {
    /// As in Kafka, offsets that name no member are taken even if the group has members, and so are those that come in a rebalance.
    /// Gives the group's room. There must be enough now, since a commit cannot be refused.
    pub fn may_stage(
        &self,
        (name, rights): (&str, &Rights),
        (speaker, offsets): (Option<&Speaker>, &Offsets),
        (rules, shards_room): (Rules, usize),
    ) -> Result<usize, Error> {
        let (group, rules) = (self.groups.get(name), rules.max(Rules::Safeguards));
        if group.is_some_and(|group| !group.is_open_to(rights, rules)) {
            return Err(Error::Unauthorized);
        }
        let maker = group.map_or_else(|| tenant_of(rights), |group| group.maker);
        let shards_room = (group.is_none() || rules >= Rules::Shares).then_some(shards_room);
        let room = self.room((rules, shards_room), group, maker, Need::Offsets);
        if room == 0 && rules < Rules::Shares {
            return Err(Error::TooLarge);
        }
        match speaker.map(|_| group.ok_or(Error::UnknownMember)?.may_commit(speaker, offsets)) {
            None | Some(Err(Error::RebalanceInProgress)) => Ok(room),
            Some(verdict) => verdict.map(|()| room),
        }
    }

    /// By how much these offsets, in the order of their topics, would make the group grow.
    pub fn growth<'a>(
        &self,
        name: &str,
        offsets: impl Iterator<Item = (&'a str, u32, &'a Committed)>,
    ) -> usize {
        match self.groups.get(name) {
            Some(group) => group.offsets.growth(offsets),
            None => most_bytes_of(offsets),
        }
    }

    pub fn stamp_of(&self, name: &str, topic: &str, slot: u32) -> Option<Stamp> {
        self.groups.get(name)?.offsets.stamp_of(topic, slot)
    }

    /// An offset counts from when it was staged, as in Kafka. So it does not undo a plain commit that has come since, nor
    /// another transaction's that was staged later. Only a transaction's stamp has no sequence number.
    pub fn would_commit(&self, name: &str, (topic, slot): (&str, u32), offset: &StagedOffset) -> bool {
        let stored = self.stamp_of(name, topic, slot);
        stored == offset.replaces || stored.is_none_or(|stamp| stamp.seq == 0)
    }

    pub fn commit_staged(
        &mut self,
        (name, maker): (&str, Tenant),
        (topic, slot): (String, u32),
        offset: StagedOffset,
    ) {
        if self.would_commit(name, (&topic, slot), &offset) {
            let slots = [(slot, offset.committed)].into();
            let offsets = Offsets::from([(topic, TopicOffsets { stream: offset.stream, slots })]);
            _ = self.change(name, maker, |it| {
                it.offsets.commit(offset.at.into(), Stamp::default(), &offsets, usize::MAX)
            });
        }
    }
}
