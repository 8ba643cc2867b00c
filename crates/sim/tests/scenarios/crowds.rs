//! Many gateways, each with a connection of its own, on nodes that are short of time: `journal/bugs/a-flood-left-the-cluster-collapsed.md`.

use std::time::Duration;

use tidelog_sim::{Producer, WriteId};

use crate::script::*;

const GATEWAYS: usize = 600;
const CALM_PER_S: usize = 200;

struct Crowd {
    producers: Vec<Producer>,
    sent: usize,
}

impl Crowd {
    /// The nodes can take about three times the calm load.
    fn on_starved_nodes(s: &mut Stage) -> Self {
        let producers =
            (0..GATEWAYS).flat_map(|_| s.add_gateway(&[STREAM], Default::default(), None)).collect();
        s.wait(secs(5));
        for node in s.nodes() {
            s.starve(node, Duration::from_micros(15));
            s.starve_of_system_calls(node, Duration::from_micros(200));
        }
        Self { producers, sent: 0 }
    }

    fn send(&mut self, s: &mut Stage, per_s: usize, seconds: usize) -> Vec<WriteId> {
        let mut writes = Vec::new();
        for _ in 0..seconds * 100 {
            for _ in 0..per_s / 100 {
                writes.extend(s.write(self.producers[self.sent * 7 % GATEWAYS], Van(self.sent as u32), None));
                self.sent += 1;
            }
            s.wait(ms(10));
        }
        writes
    }

    fn dials(&self, s: &Stage) -> usize {
        self.producers.iter().map(|it| s.dials_of(Host::Gateway(it.gateway))).sum()
    }
}

fn longest_wait(s: &Stage, writes: &[WriteId]) -> Duration {
    writes.iter().map(|write| s.wait_of(*write).unwrap_or(Duration::MAX)).max().unwrap_or_default()
}

#[test]
fn a_cluster_recovers_from_a_short_flood_by_many_gateways() {
    Scenario::of(3, 16).reaches("node told a client that it was busy").play(|s| {
        let mut crowd = Crowd::on_starved_nodes(s);
        let calm = crowd.send(s, CALM_PER_S, 2);
        let dials = crowd.dials(s);
        crowd.send(s, 20 * CALM_PER_S, 2);
        s.expect(
            Promise::Scenario,
            longest_wait(s, &calm[..CALM_PER_S]) < ms(250),
            "the calm load is too much",
        );
        crowd.send(s, CALM_PER_S, 30);
        let (left, dials) = (s.unanswered().count(), crowd.dials(s) - dials);
        let probes: u64 = s.pool_stats().map(|it| it.timeouts).sum();
        let figures = format_args!("{left} records are left, after {dials} dials and {probes} probes");
        s.expect(Promise::Overload, left < CALM_PER_S / 4 && dials == 0 && probes < GATEWAYS as u64, figures);
    });
}

/// The gateways are cut off for 11 s. Gives the seconds that their backlog then takes, if at most 60, and their probes.
fn outage(s: &mut Stage) -> (Option<u32>, u64) {
    let mut crowd = Crowd::on_starved_nodes(s);
    crowd.send(s, CALM_PER_S, 1);
    let gateways = Vec::from_iter(crowd.producers.iter().map(|it| Host::Gateway(it.gateway)));
    let nodes = Vec::from_iter(s.nodes().map(Host::Node));
    s.cut(&gateways, &nodes);
    // Each gateway has these in doubt, in several partitions.
    let mut backlog = crowd.send(s, 20 * CALM_PER_S, 1);
    backlog.extend(crowd.send(s, CALM_PER_S, 10));
    let probes = |s: &Stage| s.pool_stats().map(|it| it.timeouts).sum::<u64>();
    let before = probes(s);
    s.reconnect_all();
    let seconds = (1..=60).find(|_| {
        crowd.send(s, CALM_PER_S, 1);
        backlog.iter().all(|write| s.answer(*write).is_some())
    });
    (seconds, probes(s) - before)
}

#[test]
fn a_backlog_from_an_outage_is_saved_with_few_probes() {
    Scenario::of(3, 16).reaches("node told a client that it was busy").play(|s| {
        let (seconds, probes) = outage(s);
        let (figures, in_doubt) =
            (format!("it takes {seconds:?} s and {probes} probes"), 20 * CALM_PER_S as u64);
        s.expect(Promise::Overload, seconds.is_some() && probes < 10 * in_doubt, figures);
    });
}

/// Control connections are read ahead of the dials, so no node loses its leaders.
#[test]
fn dials_after_an_outage_do_not_hold_up_the_backlog() {
    Scenario::of(3, 16).play(|s| {
        let (seconds, _) = outage(s);
        s.expect(
            Promise::Overload,
            seconds.is_some_and(|it| it <= 40),
            format!("the backlog takes {seconds:?} s"),
        );
    });
}

/// Its last word has asked its clients for patience.
#[test]
fn a_node_dies_just_after_it_has_said_that_it_is_busy() {
    Scenario::of(3, 16).reaches("node told a client that it was busy").play(|s| {
        let mut crowd = Crowd::on_starved_nodes(s);
        let writes = crowd.send(s, 20 * CALM_PER_S, 1);
        s.kill_silently(0);
        for node in s.nodes() {
            s.starve(node, Duration::ZERO);
            s.starve_of_system_calls(node, Duration::ZERO);
        }
        s.wait(ms(1500));
        let left = writes.iter().filter(|write| s.answer(**write).is_none()).count();
        s.expect(Promise::Majority, left == 0, format_args!("{left} records still wait"));
    });
}

#[test]
fn a_write_that_was_lost_with_its_leader_does_not_wait_for_a_timeout() {
    Scenario::of(4, 1).reaches("entry node found an ack overdue").play(|s| {
        let ([leader, ..], entry_node) = (s.members::<3>(P1), s.outsider(P1));
        s.write_through(entry_node);
        (1..4).for_each(|van| _ = s.save(Van(van)));
        let trap = s.hold(requests(P1).to(leader));
        let write = s.send(Van(4));
        s.catch(trap);
        s.kill(leader);
        s.saved(write);
        let wait = longest_wait(s, &[write]);
        s.expect(Promise::Majority, wait < ms(200), format_args!("it waits for {wait:?}"));
    });
}
