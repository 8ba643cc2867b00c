//! Speaking for a node whose turn is taking long.
//!
//! A node says nothing while a turn lasts, and a third of a second of silence is taken for a fault. So whoever runs the node has a
//! *deputy* outside its loop, which tells each peer and client whose bytes lie unread that the process is alive. The deputy reads
//! nothing and decides nothing else. It stops with the process, and gives up on a loop that is stuck.

use std::ops::Range;
use std::time::Duration;

use tidelog_protocol::net::ConnId;
use tidelog_protocol::timing::{BUSY_FOR, DOWN_AFTER};
use tidelog_protocol::wire::NodeFrame;
use tidelog_protocol::{FastMap, Instant, frame, marks};

use super::LONG_TURN;

/// A peer that has had a word waits its longest. More words would keep two busy nodes' deputies answering each other.
const PEERS_EVERY: Duration = DOWN_AFTER.checked_div(2).unwrap();
/// With this much silence for each client that waits, a thousand of them cost 500 words a second.
const SILENCE_A_CLIENT: Duration = Duration::from_millis(2);

/// Who is at the other end of a connection on which the deputy may speak.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Audience {
    /// It is sent an empty frame.
    Peer,
    /// It is sent [`NodeFrame::Busy`].
    Client,
}

/// Decides whom to tell what.
#[derive(Debug, Default)]
pub struct Deputy {
    /// Until when each connection that has been told needs no other word.
    told: FastMap<ConnId, Instant>,
}

impl Deputy {
    /// It speaks while the loop has been away from its sockets for so long.
    pub const SPEAKS: Range<Duration> = LONG_TURN..Duration::from_secs(2);
    /// How often it should look at them meanwhile.
    pub const EVERY: Duration = Duration::from_millis(25);

    /// The frames to send, peers' first, now that the loop has been `away` so long and these connections are `unread`.
    pub fn words(
        &mut self,
        now: Instant,
        away: Duration,
        unread: &[(ConnId, Audience)],
    ) -> Vec<(ConnId, Vec<u8>)> {
        if !Self::SPEAKS.contains(&away) {
            return Vec::new();
        }
        self.told.retain(|_, until| now < *until);
        let (peers, clients): (Vec<_>, Vec<_>) = unread.iter().partition(|(_, it)| *it == Audience::Peer);
        let silence = (SILENCE_A_CLIENT * clients.len() as u32).clamp(*BUSY_FOR.start(), *BUSY_FOR.end());
        let mut words = Vec::new();
        for (conn, audience) in peers.into_iter().chain(clients) {
            self.told.entry(conn).or_insert_with(|| {
                marks::reached("a deputy spoke for a busy node");
                let (_, word) = words.push_mut((conn, Vec::new()));
                match audience {
                    Audience::Peer => frame::write_with(word, |_| {}),
                    Audience::Client => frame::write(&NodeFrame::Busy(silence), word),
                }
                now + if audience == Audience::Peer { PEERS_EVERY } else { silence }
            });
        }
        words
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{at, ms};

    #[test]
    fn a_long_turn_is_covered_and_a_stuck_loop_is_not() {
        let first_and_last_word = |audience| {
            let (mut deputy, unread) = (Deputy::default(), [(ConnId(1), audience)]);
            let told =
                Vec::from_iter((0..5000).filter(|it| !deputy.words(at(*it), ms(*it), &unread).is_empty()));
            (told[0], told[told.len() - 1])
        };
        assert_eq!([Audience::Peer, Audience::Client].map(first_and_last_word), [(50, 1800), (50, 1850)]);
    }
}
