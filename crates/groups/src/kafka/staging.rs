//! What a group does with the offsets of a transaction.

use tidelog_protocol::wire::kafka_group::{Action, Error, Offsets, Rights, Speaker, Stamp, TopicOffsets};

use super::{KafkaGroups, Tenant, tenant_of};
use crate::shard::Rules;
use crate::transactions::StagedOffset;

impl KafkaGroups {
    /// As in Kafka, offsets that name no member are taken even if the group has members, and so are those that come in a rebalance.
    /// There must be room now, since a commit cannot be refused.
    pub fn may_stage(
        &self,
        name: &str,
        rights: &Rights,
        speaker: Option<&Speaker>,
        room: usize,
    ) -> Result<(), Error> {
        let group = self.groups.get(name);
        if group.is_some_and(|group| !group.is_open_to(rights, Rules::Safeguards)) {
            return Err(Error::Unauthorized);
        }
        let maker = group.map_or_else(|| tenant_of(rights), |group| group.maker);
        let is_new_and_refused =
            group.is_none() && self.room_within(room, None, maker, &Action::TakeTicket) == 0;
        if is_new_and_refused || self.room(group, maker, Rules::Safeguards) == 0 {
            return Err(Error::TooLarge);
        }
        match speaker.map(|_| group.ok_or(Error::UnknownMember)?.may_commit(speaker)) {
            None | Some(Err(Error::RebalanceInProgress)) => Ok(()),
            Some(verdict) => verdict,
        }
    }

    pub fn stamp_of(&self, name: &str, topic: &str, slot: u32) -> Option<Stamp> {
        self.groups.get(name)?.offsets.stamp_of(topic, slot)
    }

    /// An offset counts from when it was staged, as in Kafka. So it does not undo a plain commit that has come since, nor
    /// another transaction's that was staged later. Only a transaction's stamp has no sequence number.
    pub fn commit_staged(
        &mut self,
        (name, maker): (&str, Tenant),
        (topic, slot): (String, u32),
        offset: StagedOffset,
    ) {
        let stored = self.stamp_of(name, &topic, slot);
        if stored == offset.replaces || stored.is_none_or(|stamp| stamp.seq == 0) {
            let slots = [(slot, offset.committed)].into();
            let offsets = Offsets::from([(topic, TopicOffsets { stream: offset.stream, slots })]);
            _ = self.change(name, maker, |it| {
                it.offsets.commit(offset.at.into(), Stamp::default(), &offsets, usize::MAX)
            });
        }
    }
}
