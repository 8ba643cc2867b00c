//! The tickets under which one connection asks for changes of transactions.
//!
//! A ticket makes a request later than all that other connections have asked before it was taken. So a request goes under one
//! only if it was read after an answer that followed the ticket: its client was still there then.

use std::collections::VecDeque;
use std::hash::{DefaultHasher, Hash, Hasher};

use tidelog_protocol::wire::kafka_group::{Stamp, Ticket};

use crate::late::Date;

/// A producer has one id and a few groups. A tool that goes through more is refused once if it comes back to one.
const MOST_TICKETS: usize = 256;

/// For a connection without a ticket. It is heeded only where nothing has been asked since `ticket` was taken.
pub(super) fn first_stamp(ticket: Ticket) -> Stamp {
    Stamp { ticket, seq: 1 }
}

/// What a ticket is for.
#[derive(Clone, Copy, Hash)]
pub(super) enum Subject<'a> {
    TransactionalId(&'a str),
    /// The offsets that transactions commit to a group.
    Group(&'a str),
}

#[derive(Default)]
pub(crate) struct Tickets {
    /// The oldest first.
    held: VecDeque<Held>,
    last_seq: u64,
    /// Names may be long, so only their digests are kept. No client can choose two that have the same.
    digests: Digests,
}

/// SipHash of a secret and a subject.
struct Digests(u128);

impl Default for Digests {
    fn default() -> Self {
        Self(tidelog_client::ambient::random())
    }
}

impl Digests {
    fn of(&self, subject: Subject) -> u64 {
        let mut hasher = DefaultHasher::new();
        (self.0, subject).hash(&mut hasher);
        hasher.finish()
    }
}

struct Held {
    subject: u64,
    ticket: Ticket,
    taken: Date,
}

/// Under what a request may be made.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Footing {
    Stamp(Stamp),
    NoTicket,
    /// It had been read before the client could know that the ticket was taken.
    OlderThanTicket,
}

impl<'a> Subject<'a> {
    pub fn name(self) -> &'a str {
        let (Self::TransactionalId(name) | Self::Group(name)) = self;
        name
    }
}

impl Tickets {
    pub(super) fn footing(&mut self, subject: Subject, request: Date) -> Footing {
        let subject = self.digests.of(subject);
        match self.held.iter().find(|it| it.subject == subject) {
            Some(&Held { ticket, taken, .. }) if request.answers > taken.answers => {
                Footing::Stamp(self.stamp(ticket))
            }
            Some(_) => Footing::OlderThanTicket,
            None => Footing::NoTicket,
        }
    }

    /// Keeps a ticket that has been `taken` just now, and gives its first stamp.
    pub(super) fn keep(&mut self, subject: Subject, ticket: Ticket, taken: Date) -> Stamp {
        let subject = self.digests.of(subject);
        self.held.retain(|it| it.subject != subject);
        if self.held.len() >= MOST_TICKETS {
            self.held.pop_front();
        }
        self.held.push_back(Held { subject, ticket, taken });
        self.stamp(ticket)
    }

    fn stamp(&mut self, ticket: Ticket) -> Stamp {
        self.last_seq += 1;
        Stamp { ticket, seq: first_stamp(ticket).seq + self.last_seq }
    }
}
