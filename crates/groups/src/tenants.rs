//! How the credentials of a secured cluster share each of a shard's tables.

use std::collections::{BTreeMap, BTreeSet};

use tidelog_protocol::codec;
use tidelog_protocol::wire::kafka_group::Rights;

/// A table that others have filled still has this part of its room for each tenant.
const PARTS_FOR_LATECOMERS: usize = 32;

/// Stands for the credentials that may use the same few streams. Those that may use all have no limit of their own.
pub(crate) type Tenant = Option<u32>;

pub(crate) fn tenant_of(rights: &Rights) -> Tenant {
    (*rights != Rights::All).then(|| codec::checksum(&codec::encode(rights)))
}

/// The same, whatever the order of the streams, and however often each is named.
pub(crate) fn holder_of(rights: &Rights) -> Tenant {
    tenant_of(&Rights::Only(BTreeSet::from_iter(rights.streams()?).into_iter().cloned().collect()))
}

/// How much more `tenant` may have of a table's `room`. It may have half, and whatever one has beyond that counts only against itself.
pub(crate) fn share_left(
    room: usize,
    used: impl IntoIterator<Item = (Tenant, usize)>,
    tenant: Tenant,
) -> usize {
    let share_of = |tenant: Tenant| if tenant.is_some() { room / 2 } else { room };
    let (mut total, mut own) = (0, 0);
    for (user, bytes) in used {
        total += bytes.min(share_of(user));
        own += if user == tenant { bytes } else { 0 };
    }
    let left = |share: usize, limit: usize| share.saturating_sub(own).min(limit.saturating_sub(total));
    left(share_of(tenant), room).max(left(room / PARTS_FOR_LATECOMERS, room.saturating_add(room / 2)))
}

/// How much each tenant has of something. It follows from a table, so it is not saved, and is counted again after a snapshot.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Tally(BTreeMap<Tenant, usize>);

impl Tally {
    pub fn add(&mut self, tenant: Tenant, amount: usize) {
        self.set(tenant, self.of(tenant) + amount);
    }

    pub fn remove(&mut self, tenant: Tenant, amount: usize) {
        self.set(tenant, self.of(tenant) - amount);
    }

    pub fn of(&self, tenant: Tenant) -> usize {
        self.0.get(&tenant).copied().unwrap_or(0)
    }

    pub fn left(&self, room: usize, tenant: Tenant) -> usize {
        share_left(room, self.0.iter().map(|(tenant, amount)| (*tenant, *amount)), tenant)
    }

    /// Who has the most, if they all have more than `room`.
    pub fn largest_beyond(&self, room: usize) -> Option<Tenant> {
        (self.0.values().sum::<usize>() > room).then_some(())?;
        self.0.iter().max_by_key(|(_, amount)| **amount).map(|(tenant, _)| *tenant)
    }

    fn set(&mut self, tenant: Tenant, amount: usize) {
        match amount {
            0 => self.0.remove(&tenant),
            _ => self.0.insert(tenant, amount),
        };
    }
}
