//! Zones that are 80 ms apart, there and back, with no setting changed: `journal/timeouts.md`.

use std::time::Duration;

use tidelog_protocol::wire::{AdminChange, Reshard};
use tidelog_protocol::{Instant, PartitionId};
use tidelog_sim::{Conditions, Producer, WriteId};

use crate::script::*;

const FAR: Conditions = Conditions { between_zones: ms(40), ..Conditions::FAIR };

/// A gateway at every node, each writing all over the stream.
struct Load {
    producers: Vec<Producer>,
    next_van: u32,
    open: Vec<(Instant, WriteId)>,
    longest_wait: Duration,
}

impl Load {
    fn start(s: &mut Stage) -> Self {
        let producers =
            s.nodes().flat_map(|node| s.add_gateway(&[STREAM], Default::default(), Some(node))).collect();
        Self { producers, next_van: 0, open: Vec::new(), longest_wait: Duration::ZERO }
    }

    /// Returns the longest that any write waited meanwhile.
    fn run(&mut self, s: &mut Stage, duration: Duration) -> Duration {
        let end = s.now() + duration;
        while s.now() < end {
            for producer in &self.producers {
                self.next_van += 1;
                self.open.extend(s.write(*producer, Van(self.next_van), None).map(|write| (s.now(), write)));
            }
            s.wait(ms(20));
            self.open.retain(|(_, write)| s.answer(*write).is_none());
            self.longest_wait =
                self.longest_wait.max(self.open.first().map_or(ms(0), |(at, _)| s.now() - *at));
        }
        std::mem::take(&mut self.longest_wait)
    }
}

fn open_partitions(s: &Stage) -> Vec<PartitionId> {
    let mut open: Vec<_> = s.map().routes(s.map().stream_named(STREAM).unwrap().id, 0).unwrap().partitions;
    open.sort_by_key(|(range, _)| range.first());
    open.into_iter().map(|(_, id)| id).collect()
}

#[test]
fn reshards_delay_no_write_by_a_second() {
    for nodes in [9, 24] {
        Scenario::of(nodes, 4).in_zones(3).variant(format!("{nodes} nodes")).play(|s| {
            s.set_conditions(FAR);
            let mut load = Load::start(s);
            load.run(s, secs(3));

            let reshards: [fn(&[PartitionId]) -> Reshard; 3] = [
                |open| Reshard::Split(open[0], None),
                |open| Reshard::Merge(open[1], open[2]),
                |open| Reshard::Roll(open[3]),
            ];
            for reshard in reshards {
                let (before, reshard) = (open_partitions(s), reshard(&open_partitions(s)));
                s.change(AdminChange::Reshard(STREAM.into(), reshard));
                let wait = load.run(s, secs(3));
                s.expect(
                    Promise::Scenario,
                    open_partitions(s) != before,
                    format_args!("{reshard:?} is not done"),
                );
                s.expect(
                    Promise::Majority,
                    wait < secs(1),
                    format_args!("{reshard:?} holds a write for {wait:?}"),
                );
            }
        });
    }
}

#[test]
fn no_node_is_quarantined_because_its_zone_is_far() {
    for partitions in [4, 24] {
        Scenario::of(24, partitions).in_zones(3).variant(format!("{partitions} partitions")).play(|s| {
            s.set_conditions(FAR);
            Load::start(s).run(s, secs(6));
            s.expect(Promise::Sanity, s.map().slow().is_empty(), format_args!("{:?} are", s.map().slow()));
        });
    }
}
