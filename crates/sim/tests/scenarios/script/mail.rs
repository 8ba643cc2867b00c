//! Choosing messages between nodes, and losing, delaying or repeating them.

use std::cell::Cell;
use std::rc::Rc;

use tidelog_node::{Gist, Purpose};
use tidelog_protocol::{LogId, PartitionId};
use tidelog_sim::{Catch, Letter, Trap};

use super::Stage;

/// Some of the messages between nodes.
pub struct Mail(Box<dyn Fn(&Letter) -> bool>);

impl Mail {
    pub fn about(picks: impl Fn(&Gist) -> bool + 'static) -> Self {
        Self(Box::new(move |letter| picks(&letter.gist)))
    }

    pub fn from(self, node: usize) -> Self {
        Self(Box::new(move |letter| letter.from == node && self.0(letter)))
    }

    pub fn to(self, node: usize) -> Self {
        Self(Box::new(move |letter| letter.to == node && self.0(letter)))
    }

    pub fn or(self, other: Self) -> Self {
        Self(Box::new(move |letter| self.0(letter) || other.0(letter)))
    }

    pub fn except(self, other: Self) -> Self {
        Self(Box::new(move |letter| self.0(letter) && !other.0(letter)))
    }
}

/// The reshard signals of the named kinds: `signals!(Freeze | Decided)`.
macro_rules! signals {
    ($($kind:ident)|+) => {
        Mail::about(|gist| matches!(gist, tidelog_node::Gist::Signal(_, $(tidelog_node::Signal::$kind { .. })|+)))
    };
}
pub(crate) use signals;

/// All that the replicas of a group say to each other.
pub fn raft(group: impl Into<LogId>) -> Mail {
    let log = group.into();
    Mail::about(move |gist| matches!(gist, Gist::Raft(it, _) if *it == log))
}

/// What they say for one purpose.
pub fn raft_to(purpose: Purpose, group: impl Into<LogId>) -> Mail {
    let log = group.into();
    Mail::about(move |gist| matches!(gist, Gist::Raft(it, its) if (*it, *its) == (log, purpose)))
}

/// Requests for votes, in any group.
pub fn votes() -> Mail {
    Mail::about(|gist| matches!(gist, Gist::Raft(_, Purpose::Campaign)))
}

/// A leader's entries and heartbeats.
pub fn appends(group: impl Into<LogId>) -> Mail {
    raft_to(Purpose::Lead, group)
}

/// Its followers' answers.
pub fn acks(group: impl Into<LogId>) -> Mail {
    raft_to(Purpose::Follow, group)
}

/// Clients' writes and questions, and coordinators' notices, that are being relayed to a partition.
pub fn requests(partition: PartitionId) -> Mail {
    clients_requests(partition)
        .or(Mail::about(move |gist| matches!(gist, Gist::Notice(it) if *it == partition)))
}

/// Those without the notices.
pub fn clients_requests(partition: PartitionId) -> Mail {
    Mail::about(move |gist| matches!(gist, Gist::PartitionRequest(it) if *it == partition))
}

/// Calls that are being relayed to a coordinator of consumer groups.
pub fn group_calls() -> Mail {
    Mail::about(|gist| matches!(gist, Gist::GroupCall))
}

/// The answers that are being relayed back.
pub fn answers() -> Mail {
    Mail::about(|gist| matches!(gist, Gist::Answer))
}

/// Coordinators' reports to the controller. Without them, nothing is published.
pub fn outcomes() -> Mail {
    Mail::about(|gist| matches!(gist, Gist::Outcome))
}

/// Every way in which a node's map can move on.
pub fn map_news() -> Mail {
    Mail::about(|gist| matches!(gist, Gist::Map)).or(appends(LogId::Metadata))
}

impl Stage {
    /// Stops `mail` until the trap is lifted. It is lost, unless the script has it delivered.
    pub fn hold(&mut self, mail: Mail) -> Trap {
        self.set_trap(Catch::Originals, mail.0)
    }

    /// Lets `mail` pass, and keeps copies to be delivered again.
    pub fn copy(&mut self, mail: Mail) -> Trap {
        self.set_trap(Catch::Copies, mail.0)
    }

    /// Counts `mail` from now on, and lets it pass.
    pub fn count(&mut self, mail: Mail) -> Rc<Cell<usize>> {
        let count = Rc::new(Cell::new(0));
        let counter = count.clone();
        self.set_trap(Catch::Copies, move |letter| {
            counter.update(|count| count + usize::from(mail.0(letter)));
            false
        });
        count
    }

    /// Runs until a trap has caught something.
    #[track_caller]
    pub fn catch(&mut self, trap: Trap) {
        self.until(format_args!("{trap:?} catches something"), |world| world.has_caught(trap));
    }

    /// Lifts a trap, and delivers what it caught.
    #[track_caller]
    pub fn release(&mut self, trap: Trap) {
        self.expect(tidelog_sim::Promise::Scenario, self.has_caught(trap), format_args!("{trap:?} is empty"));
        self.lift(trap);
        self.deliver(trap);
    }
}
