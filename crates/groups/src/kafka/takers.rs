//! How many of a group's members have each protocol, so that a join need not look at every member.

use std::collections::{BTreeMap, BTreeSet};

use tidelog_protocol::wire::kafka_group::Profile;

/// It follows from the members, so it is not saved and takes no part in comparisons.
#[derive(Clone, Debug, Default)]
pub(super) struct Takers(Option<BTreeMap<String, usize>>);

impl Takers {
    /// Counts them, unless that has been done. Until then, changes are ignored.
    pub fn count<'a>(&mut self, members: impl Iterator<Item = &'a Profile>) {
        if self.0.is_none() {
            self.0 = Some(BTreeMap::new());
            members.for_each(|profile| self.add(profile));
        }
    }

    pub fn add(&mut self, profile: &Profile) {
        if let Some(counts) = &mut self.0 {
            names_in(profile).into_iter().for_each(|name| *counts.entry(name.clone()).or_default() += 1);
        }
    }

    pub fn remove(&mut self, profile: &Profile) {
        let Some(counts) = &mut self.0 else { return };
        for name in names_in(profile) {
            match counts.get_mut(name) {
                Some(count @ 2..) => *count -= 1,
                _ => _ = counts.remove(name),
            }
        }
    }

    pub fn of(&self, protocol: &str) -> usize {
        self.0.as_ref().expect("they have been counted").get(protocol).copied().unwrap_or(0)
    }
}

fn names_in(profile: &Profile) -> BTreeSet<&String> {
    profile.protocols.iter().map(|(name, _)| name).collect()
}

impl PartialEq for Takers {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for Takers {}
