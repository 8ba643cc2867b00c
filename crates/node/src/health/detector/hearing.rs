//! What the detector hears from peers, and what it tells them.

use tidelog_protocol::timing::{PING_AFTER, POLL, RECENT};
use tidelog_protocol::{NodeId, marks};

use super::Detector;
use crate::health::Interest;
use crate::message::{Channel, DiskTimes, Heartbeat};

impl Detector {
    pub fn on_connected(&mut self, node: NodeId) {
        let Some(peer) = self.peers.get_mut(&node) else { return };
        // If the peer gave a stalled connection up, word of that is stuck in it.
        let has_stalled = peer.note_if_stalled(self.now, self.strain);
        peer.has_connection = true;
        peer.latency.on_connected();
        peer.padding.on_connected();
        let is_on_trial = (peer.liveness.is_down || has_stalled) && self.now < peer.distrusted_until;
        peer.on_trial_since = is_on_trial.then_some(self.now);
        if is_on_trial {
            marks::reached("a connection that followed a silent one was put on trial");
            peer.note_if_limping(self.now);
            peer.padding.insist(self.now);
            peer.liveness.restart_wait(self.now);
            peer.liveness.ping_now(self.now);
            return self.set_down(node, true);
        }
        self.on_heartbeat(
            node,
            Channel::Main,
            &Heartbeat { hears_you: true, ping: true, ..Heartbeat::default() },
        );
    }

    /// The last main connection to `node` has closed, or a dial has failed. Returns whether it is down now.
    pub fn on_disconnected(&mut self, node: NodeId) -> bool {
        self.peers.entry(node).and_modify(|peer| {
            peer.note_if_stalled(self.now, self.strain);
            (peer.has_connection, peer.pings) = Default::default();
        });
        if self.is_wanted(node) {
            self.set_down(node, true);
        }
        !self.is_reachable(node)
    }

    /// Either connection shows that a peer is alive. Only the main one brings it back up, since work needs that.
    pub fn on_heartbeat(&mut self, node: NodeId, channel: Channel, heartbeat: &Heartbeat) {
        let Some(peer) = self.peers.get_mut(&node) else { return };
        peer.owes_pong[channel as usize] |= heartbeat.ping;
        peer.lag.on_heartbeat(self.now, heartbeat.finds_you_lagging);
        heartbeat.timing.iter().for_each(|timing| peer.latency.on_timing(self.now, timing));
        if peer.pings.is_accused {
            self.verdicts_doubted_until = self.now + RECENT;
            self.said_to_be_down.clear();
        }
        if heartbeat.hears_you {
            peer.pings.on_answer(self.now);
            peer.note_if_limping(self.now);
        }
        if channel == Channel::Control {
            return;
        }
        let echo = heartbeat.timing.and_then(|timing| timing.echo);
        match heartbeat.timing {
            None => peer.latency.on_untimed_frame(self.now),
            // What this node sends only trickles in there, and the echo that would show so must wait for it.
            Some(_) if heartbeat.finds_you_lagging && echo.is_none() => {
                peer.latency.on_missing_echo(self.now)
            }
            Some(_) => {}
        }
        // Such an echo shows that this node's padding has arrived, and comes behind the peer's.
        peer.on_trial_since.take_if(|since| echo.is_some_and(|(sent_at_us, _)| sent_at_us >= since.0));
        // This node's pings are behind its padding, so a late pong says that that is trickling in.
        peer.on_trial_since.take_if(|since| heartbeat.pong && self.now - *since >= PING_AFTER);
        let hears_us = heartbeat.hears_you && peer.on_trial_since.is_none();
        peer.liveness.on_heard(self.now, hears_us);
        peer.inflow.on_frame();
        if hears_us {
            self.zones.on_heard(node);
        }
        if hears_us && peer.liveness.is_down {
            self.set_down(node, false);
        }
    }

    /// Part of a frame has come from `node`. Its heartbeats and pings wait behind that, so the bytes stand in for both.
    /// Returns whether it is due an answer.
    pub fn on_bytes(&mut self, node: NodeId, channel: Channel) -> bool {
        let Some(peer) = self.peers.get_mut(&node) else { return false };
        peer.pings.on_answer(self.now);
        peer.note_if_limping(self.now);
        if channel == Channel::Main {
            peer.liveness.on_heard(self.now, true);
            peer.owes_pong[channel as usize] |= peer.inflow.on_bytes(self.now);
        }
        let owes_pong = peer.owes_pong[channel as usize];
        // Such a link is narrow, and not cut. To take it for cut would have producers without an id send their records twice.
        let is_trickling = peer.inflow.frame_time(self.now) >= PING_AFTER;
        if peer.on_trial_since.take_if(|_| is_trickling).is_some() {
            self.set_down(node, false);
        }
        owes_pong
    }

    /// `node` has sent [padding](crate::health::padding). Returns whether it is due some in return.
    pub fn on_padding(&mut self, node: NodeId) -> bool {
        self.peers.get_mut(&node).is_some_and(|peer| peer.padding.on_received(self.now))
            && self.want(node, Interest::Raft)
    }

    /// Whether padding would share a packet with this node's hello. If that were lost, the peer would take the link for cut.
    pub fn is_too_soon_to_pad(&self, node: NodeId) -> bool {
        self.peers
            .get(&node)
            .and_then(|peer| peer.on_trial_since)
            .is_some_and(|since| self.now - since < POLL)
    }

    /// Whether the next envelope on its main connection is to have some. One on trial may have taken the place of the one that `is_padded`.
    pub fn take_padding(&mut self, node: NodeId, is_padded: impl Fn() -> bool) -> bool {
        self.peers
            .get_mut(&node)
            .is_some_and(|peer| peer.padding.take() || peer.on_trial_since.is_some() && !is_padded())
    }

    /// The [deputy](crate::Deputy) of `node` has spoken. It does so only where this node's bytes have arrived, so the link works both ways.
    pub fn on_deputy(&mut self, node: NodeId) {
        let Some(peer) = self.peers.get_mut(&node) else { return };
        peer.liveness.on_heard(self.now, true);
        peer.pings.on_deputy(self.now);
        peer.busy_at = self.now;
    }

    /// A peer has found `node` down. Only its link may be at fault, so no group goes by that. If this node has a link of its own, it
    /// pings at once, and returns true.
    /// Otherwise it avoids `node` for a while, and so need not dial it to find out.
    pub fn on_verdict(&mut self, node: NodeId) -> bool {
        let is_connected = self.is_connected(node);
        if is_connected {
            self.want(node, Interest::Message);
            self.peers.entry(node).and_modify(|peer| {
                peer.liveness.ping_now(self.now);
                peer.pings.is_accused = true;
            });
        } else if node != self.me && self.now >= self.verdicts_doubted_until {
            marks::reached("a node was avoided on a peer's word");
            self.said_to_be_down.insert(node, self.now + RECENT);
        }
        is_connected
    }

    /// The peers that have just fallen silent, and the peers at work with this node that should be told so.
    pub fn take_verdicts(&mut self) -> Option<(Vec<NodeId>, Vec<NodeId>)> {
        let lost = Some(std::mem::take(&mut self.verdicts)).filter(|lost| !lost.is_empty())?;
        Some((lost, self.connected().filter(|node| self.is_wanted(*node)).collect()))
    }

    /// The heartbeat to send `node` on `channel` now, if one is due or there `is_mail` for it to ride on. Call it for the
    /// control connection first, if there is one.
    pub fn heartbeat(
        &mut self,
        node: NodeId,
        channel: Channel,
        is_mail: bool,
        disk: DiskTimes,
    ) -> Option<Heartbeat> {
        let (peer, is_main) = (self.peers.get_mut(&node)?, channel == Channel::Main);
        let is_first_ping = is_main && peer.liveness.take_ping(self.now);
        if is_first_ping {
            peer.pings.on_sent(self.now);
            self.ping_due_at = self.ping_due_at.min(peer.ping_timeout_at(self.now, self.strain));
        }
        let ping = is_first_ping | std::mem::take(&mut peer.owes_repeat);
        let is_pong = std::mem::take(&mut peer.owes_pong[channel as usize]);
        (ping | is_pong | is_mail).then(|| Heartbeat {
            hears_you: peer.liveness.is_heard(self.now) || is_pong,
            finds_you_lagging: peer.lag.is_lagging(),
            ping,
            pong: is_pong,
            // Slowness is judged by the way that records take.
            timing: if is_main { peer.latency.timing_to_send(self.now, disk) } else { None },
        })
    }
}
