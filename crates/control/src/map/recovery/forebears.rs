//! The clusters that a restored one descends from.
//!
//! Their checkpoints are valid here. But their clients may come only if this has taken their place, and is no drill.

use tidelog_protocol::wire::Forebear;
use tidelog_protocol::{Address, ClusterId, Version};

use crate::map::Map;

impl Map {
    /// The oldest first. Restores by earlier builds, and below version 3, noted none.
    pub fn forebears(&self) -> &[Forebear] {
        &self.safeguards.stamps.forebears
    }

    /// A founder's address that is also that of a forebear which it has not replaced. That one's clients may come by mistake, and
    /// go on to any other node. So no node takes records. Later nodes do not count, or one could stop a cluster that is in use.
    pub fn borrowed_address(&self) -> Option<&Address> {
        self.founders_addresses().find(|it| self.fifth.forebears_addresses.contains(it))
    }

    /// Where clients dial its nodes. A founder may have left, and still be among their seeds.
    pub(super) fn addresses(&self) -> Vec<Address> {
        self.present().map(|node| &node.member.address).chain(self.founders_addresses()).cloned().collect()
    }

    fn founders_addresses(&self) -> impl Iterator<Item = &Address> {
        self.bootstrap().into_iter().flat_map(|it| &it.voters).map(|it| &it.address)
    }

    /// It has just been restored from `parent`, which had these `addresses`, from its own store or folders unless it `is_copy`.
    pub(super) fn note_parent(&mut self, parent: ClusterId, addresses: Vec<Address>, is_copy: bool) {
        if is_copy && self.version >= Version::FIFTH {
            self.fifth.forebears_addresses.extend(addresses);
        }
        let forebears = &mut self.safeguards.stamps.forebears;
        forebears.push(Forebear { cluster: parent, is_replaced: true });
        forebears.iter_mut().for_each(|it| it.is_replaced &= !is_copy);
    }

    /// An operator has said that this is the real cluster.
    pub(super) fn replace_forebears(&mut self) {
        self.safeguards.stamps.forebears.iter_mut().for_each(|it| it.is_replaced = true);
        self.fifth.forebears_addresses.clear();
    }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::wire::Bootstrap;
    use tidelog_protocol::{Member, NodeId, Timestamp, Version};

    use super::*;

    fn bootstrap(cluster: u64, restore_from: Option<&str>) -> Bootstrap {
        let voters = vec![Member { id: NodeId(cluster), address: "127.0.0.1:1".into() }];
        let restore_from = restore_from.map(Into::into);
        Bootstrap { cluster: ClusterId(cluster), voters, restore_from, version: Version::SAFEGUARDS }
    }

    /// The first cluster's store is `own`.
    fn replaced_after(restores: &[&str]) -> Vec<bool> {
        let mut map = Map::default();
        map.apply_bootstrap(&bootstrap(1, None));
        map.archive.url = Some("own".into());
        for (cluster, url) in (2..).zip(restores) {
            map = map.restored(&bootstrap(cluster, Some(url)), Default::default(), Timestamp(0), false).0;
        }
        map.forebears().iter().map(|it| it.is_replaced).collect()
    }

    #[test]
    fn only_a_founder_borrows_an_address() {
        let at = |cluster, address: &str, url| {
            let voters = vec![Member { id: NodeId(cluster), address: address.into() }];
            Bootstrap { voters, version: Version::FIFTH, ..bootstrap(cluster, url) }
        };
        let mut original = Map::default();
        original.apply_bootstrap(&at(1, "old:1", None));
        original.archive.url = Some("own".into());
        let [there, mut elsewhere] = ["old:1", "new:1"].map(|address| {
            original
                .clone()
                .restored(&at(2, address, Some("copy")), Default::default(), Timestamp(0), false)
                .0
        });
        elsewhere.roster = there.roster.clone();
        assert_eq!([there, elsewhere].map(|it| it.borrowed_address().is_some()), [true, false]);
    }

    #[test]
    fn a_second_drill_in_the_same_copy_replaces_only_the_first() {
        assert_eq!(replaced_after(&["own", "own"]), [true, true]);
        assert_eq!(replaced_after(&["own", "copy"]), [false, false]);
        assert_eq!(replaced_after(&["copy", "copy"]), [false, true]);
    }
}
