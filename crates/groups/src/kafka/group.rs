//! One Kafka group, and who may use it.

mod legacy;

use std::collections::BTreeSet;

use tidelog_protocol::Numbered;
use tidelog_protocol::wire::kafka_consumers::{Beat, JOINING};
use tidelog_protocol::wire::kafka_group::{self, Answer, Offsets, Rights, Speaker, Summary};

use super::consumers::Consumers;
use super::membership::Membership;
use super::offsets::GroupOffsets;
use super::{ITEM_BYTES, Tenant, tenant_of};
use crate::shard::Rules;

#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
#[legacy(legacy)]
pub(super) struct Group {
    pub maker: Tenant,
    pub members: Membership,
    pub consumers: Consumers,
    pub offsets: GroupOffsets,
    /// The streams that its maker could read, if those were few, and it was made by a join under the safeguards.
    /// Or else the topics of its last offsets, if those have been deleted. Less any that a member has been found to lack.
    pub makers_streams: Option<Vec<String>>,
}

impl Group {
    pub fn is_empty(&self) -> bool {
        !self.has_members() && self.offsets.is_empty()
    }

    pub fn has_members(&self) -> bool {
        !self.members.is_empty() || !self.consumers.is_empty()
    }

    pub fn members_bytes(&self) -> usize {
        self.members.bytes() + self.consumers.bytes()
    }

    pub fn may_commit(&self, speaker: Option<&Speaker>, offsets: &Offsets) -> Result<(), kafka_group::Error> {
        if self.consumers.is_empty() {
            self.members.may_commit(speaker)
        } else {
            self.consumers.may_commit(speaker, offsets)
        }
    }

    /// A static member of the classic protocol stays when it stops. So each gives way to its own instance, which waits for the rest.
    pub fn make_way_for_consumer(&mut self, beat: &Beat, rules: Rules) -> Result<(), kafka_group::Error> {
        if self.members.is_empty() {
            return Ok(());
        } else if rules < Rules::Shares
            || beat.speaker.generation != JOINING
            || !self.members.are_all_static()
        {
            return Err(kafka_group::Error::GroupNotFound);
        }
        self.members.expel_earlier_run(&beat.speaker.name, beat.stamp.ticket);
        if self.members.is_empty() { Ok(()) } else { Err(kafka_group::Error::Superseded) }
    }

    /// One of the consumer protocol says when it stops, unless it is killed.
    pub fn make_way_for_classic_member(&mut self, rules: Rules) -> Result<(), kafka_group::Error> {
        if self.consumers.is_empty() {
            return Ok(());
        } else if rules < Rules::Shares || !self.consumers.are_all_static() {
            return Err(kafka_group::Error::InconsistentProtocol);
        }
        self.consumers.expel_if_all_are_away();
        if self.consumers.is_empty() { Ok(()) } else { Err(kafka_group::Error::Superseded) }
    }

    pub fn summary(&self) -> Summary {
        let is_classic = !self.members.is_empty() || self.consumers == Consumers::default();
        if is_classic { self.members.summary() } else { self.consumers.summary() }
    }

    pub fn describe(&self) -> Answer {
        match self.consumers.is_empty() {
            true if self.members.is_empty() => Answer::Description(self.summary(), Vec::new()),
            true => self.members.describe(),
            false => self.consumers.describe(),
        }
    }

    pub fn bytes(&self) -> usize {
        let rights: usize =
            self.makers_streams.iter().flatten().map(|it| size_of::<String>() + it.len()).sum();
        if self.is_empty() { 0 } else { ITEM_BYTES + rights + self.members_bytes() + self.offsets.bytes() }
    }

    /// What it asks for once it is known that its maker or a member has these `streams`, unless that is nothing.
    pub fn narrowed_to(&self, streams: &[String]) -> Option<Vec<String>> {
        let theirs = BTreeSet::from_iter(streams);
        let asked = self.makers_streams.as_deref().unwrap_or(streams);
        Some(Vec::from_iter(asked.iter().filter(|it| theirs.contains(it)).cloned()))
            .filter(|it| !it.is_empty())
    }

    /// Whether all that it knows of its maker is a checksum, which these rights have. Others can be chosen to have the same.
    pub fn has_only_the_checksum_of(&self, rights: &Rights) -> bool {
        self.makers_streams.is_none() && self.maker == tenant_of(rights)
    }

    /// If that leaves it no offsets, it stays open to those who could use it. Its members got in by those topics, whoever made it.
    pub fn drop_offsets(&mut self, keeps_rights: bool, drop: impl FnOnce(&mut GroupOffsets)) {
        let topics = Vec::from_iter(self.offsets.topics().map(|(topic, _)| topic.into()));
        drop(&mut self.offsets);
        if keeps_rights && self.offsets.is_empty() && !topics.is_empty() {
            self.makers_streams = Some(topics);
        }
    }

    /// Until it has offsets, nothing says which topics it reads but its maker's rights. Whoever else got in could expel
    /// its members, and shut them out with an offset of a topic that they may not read.
    pub fn is_open_to(&self, rights: &Rights, rules: Rules) -> bool {
        let covers_maker = || {
            self.has_only_the_checksum_of(rights)
                || rules < Rules::Shares && self.maker == tenant_of(rights)
                || self.makers_streams.as_ref().is_some_and(|all| all.iter().all(|it| rights.cover(it)))
        };
        match rights {
            Rights::All => true,
            _ if self.offsets.is_empty() && rules >= Rules::Safeguards => covers_maker(),
            _ => self.offsets.topics().all(|(topic, _)| rights.cover(topic)),
        }
    }
}
