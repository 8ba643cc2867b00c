//! Holds what the list comes to against the facts that each cause used to write by itself.

use std::collections::BTreeSet;

use tidelog_protocol::{HashRange, codec};

use super::Discontinuities;
use crate::map::Map;

impl Map {
    pub(in crate::map) fn compare_with_former_facts(&self) {
        if !cfg!(debug_assertions) {
            return;
        }
        let (effects, transacted) = (self.effects(), self.transacted.clone().unwrap_or_default());
        if effects.count > 0 {
            let stored: Discontinuities =
                codec::decode(&codec::encode(&self.discontinuities)).expect("it decodes");
            assert_eq!(stored, self.discontinuities);
        }
        assert_eq!(effects.keys.undercounted, self.heirs.lossy);
        assert_eq!(effects.keys.overcounted_through, self.heirs.gaps);
        assert_eq!(effects.compaction.markers_lost_through, self.heirs.gaps);
        assert_eq!(effects.producers.last_loss, self.heirs.last_loss);
        assert!(effects.checkpoints.with_lossy_jumps.iter().eq(self.heirs.lossy.keys()));
        assert_eq!(BTreeSet::from_iter(self.torn_topics()), transacted.torn);
        assert!(transacted.accepted.keys().eq(&transacted.topics));
        assert_eq!(effects.transactions.gaps, transacted.gaps);
        assert_eq!(effects.transactions.last_heir, transacted.last_heir);
        assert_eq!(effects.transactions.fence, self.fence_after_tears);
        assert_eq!(effects.groups.lost_at, self.time_of_last_loss());
        for (topic, keys) in &self.old_topics {
            assert_eq!(self.claims_lost_in(*topic), keys.lost_in);
        }
        for (id, lineage) in &self.streams {
            let is_doubted = self.is_from_before_a_loss(*id) && !self.admitting.contains(id);
            assert_eq!(self.may_have_lost_groups(*id), is_doubted);
            let below = self.markers_lost_below(*id, [].into_iter());
            for (hashes, loss) in self.last_loss(*id, HashRange::ALL).iter() {
                assert!(below.within(hashes).all(|(_, it)| *it == loss.start));
            }
            let (former, listed) = (&lineage.forgotten_producers, effects.producers.forgotten.get(id));
            let at_creation = former.lowest(HashRange::ALL);
            for (hashes, producer) in former.iter() {
                let listed = listed.cloned().unwrap_or_default();
                assert!(listed.within(hashes).all(|(_, it)| at_creation.max(*it) == *producer));
            }
        }
    }
}
