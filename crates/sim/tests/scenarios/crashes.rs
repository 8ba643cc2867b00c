//! Each party crashes at each step of a split and of a merge, under load.
//!
//! The victim stays down. The reshard must finish or roll back, and writes resume, within five seconds.

use crate::script::*;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Victim {
    CoordinatorsLeader,
    CoordinatorsFollower,
    ParticipantsLeader,
    ChildsLeader,
    Controller,
    ProducersEntryNode,
    /// They all come back a second later.
    Everyone,
}

#[derive(Clone, Copy, Debug)]
pub enum Crash {
    /// Peers know at once, and the disk keeps what it was given.
    Kill,
    /// Peers hear nothing, and the disk keeps only what it had synced.
    PowerLoss,
    /// Peers hear nothing, and it wakes at the end believing all that it believed.
    Pause,
    /// Peers hear nothing, and it goes on answering its clients.
    Cut,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Split,
    Merge,
}

impl Kind {
    pub fn steps(self) -> impl Iterator<Item = Step> {
        let has = move |step: &Step| self == Self::Merge || !matches!(step, Step::Freezing | Step::Frozen);
        Step::ALL.into_iter().filter(has)
    }
}

fn crash_at_every_step(kind: Kind, victim: Victim) {
    for step in kind.steps() {
        for crash in [Crash::Kill, Crash::PowerLoss, Crash::Pause, Crash::Cut] {
            Scenario::of(5, 2)
                .with_nodes(|node| node.tuning.piece_bytes = 512)
                .variant(format!("{crash:?} of {victim:?} at {step:?} of a {kind:?}"))
                .play(|s| crash_at(s, kind, step, victim, crash));
        }
    }
}

fn crash_at(s: &mut Stage, kind: Kind, step: Step, victim: Victim, crash: Crash) {
    let parties = Parties::of(s);
    s.start_traffic();
    let reshard = parties.crash_during(s, (kind, step), (victim, Stage::entry_node_of_traffic), crash);

    let crashed_at = s.now();
    let has_opened = s.ends(&reshard);
    s.save_everywhere();
    s.expect(Promise::Majority, s.now() - crashed_at < secs(5), "writes take over 5 s to resume");
    s.expect(Promise::Sealed, has_opened || step < Step::Sealed, "a committed seal was rolled back");
}

/// Who plays which part, before the reshard.
pub struct Parties {
    coordinator: usize,
    follower: usize,
    participant: usize,
    controller: usize,
}

impl Parties {
    pub fn of(s: &mut Stage) -> Self {
        let ([coordinator, follower, _], participant) = (s.members(P1), s.leader(P2));
        Self { coordinator, follower, participant, controller: s.leader(METADATA) }
    }

    pub fn crash_during(
        self,
        s: &mut Stage,
        (kind, step): (Kind, Step),
        (victim, entry_node): (Victim, impl Fn(&Stage) -> usize),
        crash: Crash,
    ) -> Reshard {
        let Self { coordinator, follower, participant, controller } = self;
        let reshard = if kind == Kind::Split { s.split(P1) } else { s.merge(P1, P2) };
        s.reach(&reshard, step);
        let preferred = s.nodes_of(&reshard.0.children[0].replicas)[0];
        let victims = match victim {
            Victim::CoordinatorsLeader => vec![coordinator],
            Victim::CoordinatorsFollower => vec![follower],
            Victim::ParticipantsLeader => vec![participant],
            Victim::ChildsLeader => vec![s.leader_of(reshard.child().into()).unwrap_or(preferred)],
            Victim::Controller => vec![controller],
            Victim::ProducersEntryNode => vec![entry_node(s)],
            Victim::Everyone => s.nodes().collect(),
        };
        for node in &victims {
            match crash {
                Crash::Kill => s.kill(*node),
                Crash::PowerLoss => s.cut_power(*node),
                Crash::Pause => s.pause(Host::Node(*node)),
                Crash::Cut => s.isolate(*node),
            }
        }
        if victim == Victim::Everyone {
            s.wait(secs(1));
            s.calm();
            victims.into_iter().for_each(|node| s.start(node));
        }
        reshard
    }
}

macro_rules! tests {
    ($($name:ident: $kind:ident, $victim:ident;)+) => {$(
        #[test]
        fn $name() {
            crash_at_every_step(Kind::$kind, Victim::$victim);
        }
    )+};
}

tests! {
    a_split_loses_the_parents_leader: Split, CoordinatorsLeader;
    a_split_loses_a_follower_of_the_parent: Split, CoordinatorsFollower;
    a_split_loses_a_childs_leader: Split, ChildsLeader;
    a_split_loses_the_controller: Split, Controller;
    a_split_loses_a_producers_entry_node: Split, ProducersEntryNode;
    a_split_loses_every_node: Split, Everyone;
    a_merge_loses_the_coordinators_leader: Merge, CoordinatorsLeader;
    a_merge_loses_a_follower_of_the_coordinator: Merge, CoordinatorsFollower;
    a_merge_loses_the_participants_leader: Merge, ParticipantsLeader;
    a_merge_loses_the_childs_leader: Merge, ChildsLeader;
    a_merge_loses_the_controller: Merge, Controller;
    a_merge_loses_a_producers_entry_node: Merge, ProducersEntryNode;
    a_merge_loses_every_node: Merge, Everyone;
}
