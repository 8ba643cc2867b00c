//! Messages of any size: a whole map, or the snapshot of a group.
//!
//! As one frame, such a message would hold up all else on its link, and its sender would seem dead until it had
//! arrived. So it goes in fragments, a few at a time and among the other messages, and carries on from where it was
//! after a lost connection.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidelog_protocol::timing::{BACKOFF, IDLE_TIMEOUT, RECENT};
use tidelog_protocol::{Instant, LogId, NodeId, codec, marks};

use crate::message::{Fragment, FragmentBody, PeerMessage};

/// How many fragments may be unacknowledged.
const WINDOW: usize = 4;
/// No transfer begins while others hold this much. Whoever wanted it asks again.
const MAX_HELD_BYTES: usize = 64 << 20;

/// The transfers under way: at most one each way for each peer and subject.
pub(crate) struct Transfers {
    fragment_bytes: usize,
    last_transfer: u64,
    outgoing: BTreeMap<(NodeId, LogId), Outgoing>,
    incoming: BTreeMap<(NodeId, LogId), Incoming>,
    to_post: Vec<(NodeId, Fragment)>,
}

struct Outgoing {
    transfer: u64,
    encoded: Bytes,
    sent: usize,
    acked: usize,
    acked_at: Instant,
}

/// It outlasts its message, in case the last ack is lost.
#[derive(Default)]
struct Incoming {
    transfer: u64,
    encoded: Vec<u8>,
    received: usize,
    received_at: Instant,
}

impl Transfers {
    pub fn new(fragment_bytes: usize) -> Self {
        let (last_transfer, outgoing, incoming, to_post) = Default::default();
        Self { fragment_bytes, last_transfer, outgoing, incoming, to_post }
    }

    /// Takes on a message that is too large to be sent whole, and says whether it is. It may drop it.
    pub fn send_if_large(&mut self, now: Instant, to: NodeId, message: &PeerMessage) -> bool {
        let subject = match message {
            PeerMessage::Map(_) => LogId::Map,
            PeerMessage::Raft(log, message) if message.is_snapshot() => *log,
            _ => return false,
        };
        let is_large = codec::encoded_bytes(message) > self.fragment_bytes;
        if is_large && !self.is_busy(to, subject) {
            marks::reached("message sent in fragments");
            self.last_transfer += 1;
            let (transfer, encoded) = (self.last_transfer, codec::encode(message).into());
            self.outgoing
                .insert((to, subject), Outgoing { transfer, encoded, sent: 0, acked: 0, acked_at: now });
            self.send_more(to, subject, WINDOW);
        }
        is_large
    }

    /// Whether a large message for `to` would be dropped, and so is not worth making.
    pub fn is_busy(&self, to: NodeId, subject: LogId) -> bool {
        let others = self.outgoing.iter().filter(|((_, it), _)| *it == subject);
        self.outgoing.contains_key(&(to, subject))
            || others.map(|(_, outgoing)| outgoing.encoded.len()).sum::<usize>() >= MAX_HELD_BYTES
    }

    /// The peers from which part of a large message has lately come.
    pub fn senders(&self, now: Instant, subject: LogId) -> impl Iterator<Item = NodeId> {
        let is_moving = move |it: &Incoming| !it.encoded.is_empty() && now - it.received_at < RECENT;
        let moving =
            self.incoming.iter().filter(move |((_, it), incoming)| *it == subject && is_moving(incoming));
        moving.map(|((peer, _), _)| *peer)
    }

    /// Gives the encoded message that this fragment completes.
    pub fn on_fragment(&mut self, now: Instant, from: NodeId, fragment: Fragment) -> Option<Vec<u8>> {
        let Fragment { subject, transfer, body } = fragment;
        let (at, bytes, total_bytes) = match body {
            FragmentBody::Data { at, bytes, total_bytes } => (at, bytes, total_bytes),
            FragmentBody::Ack(received) => {
                self.on_ack(now, (from, subject), transfer, received);
                return None;
            }
        };
        let incoming =
            Some(self.incoming.entry((from, subject)).or_default()).filter(|it| it.transfer <= transfer)?;
        if incoming.transfer < transfer {
            *incoming = Incoming { transfer, received_at: now, ..Incoming::default() };
        }
        let is_next = at == incoming.received;
        if is_next {
            incoming.encoded.reserve_exact(total_bytes.saturating_sub(at));
            incoming.encoded.extend_from_slice(&bytes);
            (incoming.received, incoming.received_at) = (at + bytes.len(), now);
        }
        self.to_post.push((from, Fragment { subject, transfer, body: FragmentBody::Ack(incoming.received) }));
        (is_next && incoming.received == total_bytes).then(|| std::mem::take(&mut incoming.encoded))
    }

    fn on_ack(&mut self, now: Instant, key: (NodeId, LogId), transfer: u64, received: usize) {
        let is_news = |it: &&mut Outgoing| it.transfer == transfer && received > it.acked;
        let Some(outgoing) = self.outgoing.get_mut(&key).filter(is_news) else { return };
        (outgoing.acked, outgoing.acked_at, outgoing.sent) = (received, now, outgoing.sent.max(received));
        if received >= outgoing.encoded.len() {
            self.outgoing.remove(&key);
        } else {
            self.send_more(key.0, key.1, WINDOW);
        }
    }

    fn send_more(&mut self, to: NodeId, subject: LogId, window: usize) {
        let Some(Outgoing { transfer, encoded, sent, acked, .. }) = self.outgoing.get_mut(&(to, subject))
        else {
            return;
        };
        while *sent < encoded.len().min(*acked + window * self.fragment_bytes) {
            let at = std::mem::replace(sent, encoded.len().min(*sent + self.fragment_bytes));
            let body = FragmentBody::Data { at, bytes: encoded.slice(at..*sent), total_bytes: encoded.len() };
            self.to_post.push((to, Fragment { subject, transfer: *transfer, body }));
        }
    }

    /// Goes back to the last ack where a transfer has stopped, and gives up where it has long done so.
    pub fn maintain(&mut self, now: Instant) {
        self.incoming.retain(|_, incoming| now - incoming.received_at < IDLE_TIMEOUT);
        let given_up = self.outgoing.extract_if(.., |_, outgoing| now - outgoing.acked_at >= IDLE_TIMEOUT);
        for ((peer, subject), Outgoing { encoded, acked, .. }) in given_up {
            tracing::warn!(%peer, ?subject, bytes = encoded.len(), acked, "gave up sending a snapshot: the peer stopped answering");
        }
        let stopped = self.outgoing.iter_mut().filter(|(_, outgoing)| now - outgoing.acked_at >= BACKOFF);
        let stopped: Vec<_> = stopped
            .map(|(key, outgoing)| {
                outgoing.sent = outgoing.acked;
                *key
            })
            .collect();
        stopped.into_iter().for_each(|(to, subject)| self.send_more(to, subject, 1));
    }

    /// Nothing passes between boots.
    pub fn on_restarted(&mut self, node: NodeId) {
        self.outgoing.retain(|(peer, _), _| *peer != node);
        self.incoming.retain(|(peer, _), _| *peer != node);
    }

    /// What is to be sent, and to whom.
    pub fn take_fragments(&mut self) -> Vec<(NodeId, Fragment)> {
        std::mem::take(&mut self.to_post)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::message::MapUpdate;
    use crate::testing::at;

    proptest! {
        #[test]
        fn a_message_arrives_whole_and_once_whichever_fragments_are_lost(bytes in 11..300usize, losses: Vec<bool>) {
            let message = PeerMessage::Map(MapUpdate::Whole((0..bytes).map(|n| n as u8).collect()));
            let (mut sides, mut losses) = ([Transfers::new(10), Transfers::new(10)], losses.into_iter().take(20));
            prop_assert!(sides[0].send_if_large(at(0), NodeId(1), &message));
            let mut arrived = Vec::new();
            for now in (0..60_000).step_by(100).map(at) {
                for from in [0, 1] {
                    sides[from].maintain(now);
                    for (_, fragment) in sides[from].take_fragments() {
                        if losses.next() != Some(true) {
                            arrived.extend(sides[1 - from].on_fragment(now, NodeId(from as u64), fragment));
                        }
                    }
                }
            }
            prop_assert_eq!(arrived, [codec::encode(&message)]);
            prop_assert!(sides.iter().all(|side| side.outgoing.is_empty() && side.incoming.is_empty()));
        }
    }
}
