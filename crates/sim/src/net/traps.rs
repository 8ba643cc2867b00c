//! Catching chosen messages between nodes, so that a scenario can lose, delay or repeat them.
//!
//! A frame carries many messages, and a trap takes out only those that it picks. The rest of the frame
//! goes on, so the two nodes still find each other reachable. What is delivered later travels in its
//! old envelope on its old connection, and is lost if that has closed.

use tidelog_node::{Gist, PeerFrame};
use tidelog_protocol::frame;

use super::Net;
use super::pipe::{PipeId, Segment};
use crate::Host;

/// A message on its way from one node to another.
#[derive(Clone, Debug)]
pub struct Letter {
    /// The sender.
    pub from: usize,
    /// The receiver.
    pub to: usize,
    /// What it is about.
    pub gist: Gist,
}

/// What a trap does with the messages that it picks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Catch {
    /// It keeps them.
    Originals,
    /// It lets them pass, and keeps copies.
    Copies,
}

/// Names a trap.
#[derive(Clone, Copy, Debug)]
pub struct Trap(usize);

pub(super) struct Snare {
    picks: Box<dyn Fn(&Letter) -> bool>,
    catch: Catch,
    is_set: bool,
    /// Each message, as a frame of its own.
    caught: Vec<(PipeId, Vec<u8>)>,
}

impl Net {
    pub fn set_trap(&mut self, catch: Catch, picks: Box<dyn Fn(&Letter) -> bool>) -> Trap {
        self.snares.push(Snare { picks, catch, is_set: true, caught: Vec::new() });
        Trap(self.snares.len() - 1)
    }

    pub fn has_caught(&self, trap: Trap) -> bool {
        !self.snares[trap.0].caught.is_empty()
    }

    pub fn lift(&mut self, trap: Trap) {
        self.snares[trap.0].is_set = false;
    }

    pub fn lift_all(&mut self) {
        self.snares.iter_mut().for_each(|snare| snare.is_set = false);
    }

    pub fn deliver_caught(&mut self, trap: Trap) {
        for (pipe, frame) in std::mem::take(&mut self.snares[trap.0].caught) {
            self.send(pipe, Segment::Frame(frame));
        }
    }

    /// What is left of a frame once it has passed the traps.
    pub(super) fn sift(&mut self, pipe: PipeId, frame: Vec<u8>) -> Vec<u8> {
        let (sender, ends) = (&self.pipes[pipe.0], [pipe, pipe.reverse()].map(|it| self.pipes[it.0].from));
        // The dialler begins with a greeting and a hello, and the other side with a hello.
        let is_past_handshake = sender.frames_sent > if pipe.is_the_diallers() { 2 } else { 1 };
        let is_envelope = is_past_handshake && frame.len() > frame::HEADER_BYTES;
        let is_watched = is_envelope && self.snares.iter().any(|snare| snare.is_set);
        let (true, [Host::Node(from), Host::Node(to)]) = (is_watched, ends) else { return frame };

        let parts = PeerFrame::parse(&frame[frame::HEADER_BYTES..]).expect("a node has just written it");
        let mut passed = Vec::new();
        for (gist, message) in parts.messages {
            let (letter, mut is_kept) = (Letter { from, to, gist }, false);
            for snare in self.snares.iter_mut().filter(|snare| snare.is_set && (snare.picks)(&letter)) {
                tracing::trace!("caught {letter:?}");
                snare.caught.push((pipe, framed(parts.envelope, &message)));
                is_kept |= snare.catch == Catch::Originals;
            }
            if !is_kept {
                passed.extend(message);
            }
        }
        framed(parts.envelope, &passed)
    }
}

fn framed(envelope: &[u8], messages: &[u8]) -> Vec<u8> {
    let mut frame = Vec::new();
    frame::write_with(&mut frame, |body| body.extend(envelope.iter().chain(messages)));
    frame
}
