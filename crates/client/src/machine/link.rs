//! One connection to one node, watched for silence.
//!
//! A paused or cut-off node closes nothing, so only silence gives it away. An idle link costs
//! nothing: it is pinged only while its owner waits for something.

use std::time::Duration;

use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::wire::{ClientFrame, Greeting, Role};
use tidelog_protocol::{Address, Instant};

const QUIET_BEFORE_PING: Duration = Duration::from_millis(200);
const PONG_WITHIN: Duration = Duration::from_millis(450);

/// The node did not answer a ping.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Silent;

/// A connection that has been dialled and greeted.
#[derive(Debug)]
pub struct Link {
    conn: ConnId,
    address: Address,
    pong_within: Duration,
    watch: Watch,
}

#[derive(Clone, Copy, Debug)]
enum Watch {
    Idle,
    /// It is to be pinged without waiting for it to be quiet.
    Doubted,
    QuietSince(Instant),
    PingedAt(Instant),
}

impl Link {
    /// Dials `address`. The link can be written to at once.
    pub fn dial(address: &Address, net: &mut dyn Network) -> Self {
        Self::greet(net.dial(address), address, net)
    }

    /// The same for an entry node, whose loss would cost a group's member its place.
    pub fn dial_urgently(address: &Address, net: &mut dyn Network) -> Self {
        Self::greet(net.dial_urgently(address), address, net)
    }

    fn greet(conn: ConnId, address: &Address, net: &mut dyn Network) -> Self {
        net.send(conn, &Greeting::from(Role::Client));
        Self { conn, address: address.clone(), pong_within: PONG_WITHIN, watch: Watch::Idle }
    }

    /// Allows more time after `failures` links in a row were lost, since the network may just be slow.
    #[must_use]
    pub fn after_failures(self, failures: u8) -> Self {
        Self { pong_within: PONG_WITHIN + PONG_WITHIN * u32::from(failures.min(4)) / 2, ..self }
    }

    /// Pings it at once. Where one node has just been lost, others often have.
    pub fn doubt(&mut self) {
        self.watch = Watch::Doubted;
    }

    /// The connection.
    pub fn conn(&self) -> ConnId {
        self.conn
    }

    /// Where it leads.
    pub fn address(&self) -> &Address {
        &self.address
    }

    /// Call this for every frame that arrives.
    pub fn heard(&mut self) {
        self.watch = Watch::Idle;
    }

    /// Call this every turn. While `waiting`, it pings a quiet node, and says when to call it next.
    pub fn watch(&mut self, now: Instant, waiting: bool, net: &mut dyn Network) -> Result<Instant, Silent> {
        self.watch = match self.watch {
            _ if !waiting => Watch::Idle,
            Watch::Idle => Watch::QuietSince(now),
            Watch::QuietSince(since) if now - since < QUIET_BEFORE_PING => self.watch,
            Watch::QuietSince(_) | Watch::Doubted => {
                net.send(self.conn, &ClientFrame::Ping);
                Watch::PingedAt(now)
            }
            Watch::PingedAt(at) if now - at >= self.pong_within => return Err(Silent),
            unchanged => unchanged,
        };
        Ok(match self.watch {
            Watch::Idle | Watch::Doubted => Instant::NEVER,
            Watch::QuietSince(since) => since + QUIET_BEFORE_PING,
            Watch::PingedAt(at) => at + self.pong_within,
        })
    }
}
