//! All that can be done to the machines and the network, and the undoing of it.

mod disks;
mod network;
mod processes;

use std::time::Duration;

pub use self::disks::{Damage, Restoration};
use super::World;
use crate::{Checked, Host, Service};

impl World {
    /// Ends every fault, and starts every node.
    pub fn heal(&mut self) -> Checked {
        self.calm();
        self.nodes().try_for_each(|node| self.start(node))
    }

    /// Ends every fault, but starts no node.
    pub fn calm(&mut self) {
        self.reconnect_all();
        self.net.lift_all();
        self.net.calm();
        self.checker.worst_sending_handicap = Duration::ZERO;
        self.set_store(Service::GOOD);
        self.consumers.iter_mut().for_each(|consumer| consumer.slowness = Duration::ZERO);
        self.nodes().map(Host::Node).chain(self.clients()).for_each(|host| self.resume(host));
        for node in self.nodes() {
            self.servers[node].costs = Default::default();
            self.repair_disk(node);
            if self.is_stopping(node) {
                self.kill(node);
            }
        }
    }
}
