//! How far a group of voters depends on one zone, or on one machine.

use std::collections::{BTreeMap, BTreeSet};

use tidelog_protocol::NodeId;

use super::survey::Survey;

/// With fewer zones than this, no choice of voters outlives the loss of each. The same goes for machines.
const FEWEST_PLACES: usize = 3;

/// Names something whose nodes fail together.
type Place<'a> = fn(&Survey<'a>, NodeId) -> &'a str;

/// The kinds of loss that this cluster has enough zones or machines to outlive.
pub(super) struct Exposure<'s, 'a> {
    survey: &'s Survey<'a>,
    places: Vec<Place<'a>>,
    /// How many zones there are. One that is out of reach counts, and one that is being drained does not.
    pub zones: usize,
}

impl<'s, 'a> Exposure<'s, 'a> {
    pub fn new(survey: &'s Survey<'a>) -> Self {
        let zones = survey.map.staying().map(|node| &node.zone).collect::<BTreeSet<_>>().len();
        let by_zone = (zones >= FEWEST_PLACES).then_some::<Place>(Survey::zone);
        let by_machine = survey.has_machines_for(FEWEST_PLACES).then_some::<Place>(Survey::machine);
        Self { survey, places: by_zone.into_iter().chain(by_machine).collect(), zones }
    }

    /// How many votes short of a majority the worst loss of a zone would leave `voters`, plus the same for a
    /// machine. It should be 0.
    pub fn of(&self, voters: &[NodeId]) -> usize {
        let shortfall = |place: &Place<'a>| {
            let lost = voters.iter().map(|voter| self.neighbours(*place, *voter, voters)).max().unwrap_or(0);
            (voters.len() / 2 + 1).saturating_sub(voters.len() - lost)
        };
        self.places.iter().map(shortfall).sum()
    }

    /// Of its zone and its machine, how many would have half of the votes if `node` joined `stayers`.
    pub fn of_newcomer(&self, node: NodeId, stayers: &[NodeId]) -> usize {
        let has_half = |place: &&Place<'a>| 2 * (self.neighbours(**place, node, stayers) + 1) > stayers.len();
        self.places.iter().filter(has_half).count()
    }

    fn neighbours(&self, place: Place<'a>, node: NodeId, among: &[NodeId]) -> usize {
        let name = place(self.survey, node);
        among.iter().filter(|other| place(self.survey, **other) == name).count()
    }
}

/// One for each zone whose loss would leave a partition, or the metadata group, without a majority.
pub(super) fn warnings(survey: &Survey) -> Vec<String> {
    // A smaller group was never meant to outlive any loss.
    let needed_by = |voters: &[NodeId]| -> BTreeSet<&str> {
        let zones = || voters.iter().map(|voter| survey.zone(*voter));
        let has_half = |zone: &&str| 2 * zones().filter(|other| other == zone).count() >= voters.len();
        zones().filter(|zone| voters.len() >= FEWEST_PLACES && !zone.is_empty()).filter(has_half).collect()
    };
    let of_metadata = needed_by(survey.map.voters());
    let mut partitions: BTreeMap<_, _> = of_metadata.iter().map(|zone| (*zone, 0)).collect();
    for zone in survey.map.all_open().flat_map(|open| needed_by(&open.partition.replicas)) {
        *partitions.entry(zone).or_default() += 1;
    }
    let advice = if Exposure::new(survey).zones < FEWEST_PLACES { ": run nodes in three zones" } else { "" };
    let warning = |(zone, partitions): (&str, usize)| {
        let stopped = match (partitions, of_metadata.contains(zone)) {
            (0, _) => "the metadata group".into(),
            (_, true) => format!("writes to {partitions} partition(s), and the metadata group"),
            (_, false) => format!("writes to {partitions} partition(s)"),
        };
        format!("the loss of zone `{zone}` would stop {stopped}{advice}")
    };
    partitions.into_iter().map(warning).collect()
}
