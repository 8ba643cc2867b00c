//! Host names are looked up off the loop, since a name server may take seconds.

use std::collections::hash_map::Entry;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::mpsc::Receiver;

use tidelog_protocol::net::ConnId;
use tidelog_protocol::{Address, FastMap};
use tokio::runtime::Handle;

use crate::mailbox::Mailbox;

type Answer = (Address, io::Result<SocketAddr>);

/// At most one look-up is under way for each name, however often it is dialled.
pub(crate) struct Resolver {
    runtime: Handle,
    mailbox: Mailbox<Answer>,
    answers: Receiver<Answer>,
    /// The latest dial of each name that is being looked up.
    waiting: FastMap<Address, ConnId>,
    superseded: Vec<ConnId>,
}

impl Resolver {
    pub fn new<T>(runtime: Handle, wakes: &Mailbox<T>) -> Self {
        let (mailbox, answers) = wakes.sibling();
        Self { runtime, mailbox, answers, waiting: FastMap::default(), superseded: Vec::new() }
    }

    pub(super) fn look_up(&mut self, conn: ConnId, address: &Address) {
        match self.waiting.entry(address.clone()) {
            Entry::Occupied(mut earlier) => self.superseded.push(earlier.insert(conn)),
            Entry::Vacant(slot) => {
                slot.insert(conn);
                let (mailbox, address) = (self.mailbox.clone(), address.clone());
                self.runtime
                    .spawn_blocking(move || mailbox.post((address.clone(), resolve(address.as_str()))));
            }
        }
    }

    pub(super) fn next_answer(&mut self) -> Option<(ConnId, io::Result<SocketAddr>)> {
        if let Some(conn) = self.superseded.pop() {
            return Some((conn, Err(io::Error::other("its name was dialled again"))));
        }
        let (address, found) = self.answers.try_recv().ok()?;
        Some((self.waiting.remove(&address)?, found))
    }
}

/// Blocks. IPv4 comes first, so that a node that listens on `localhost` and one that dials it agree.
pub(crate) fn resolve(address: &str) -> io::Result<SocketAddr> {
    let found = address.to_socket_addrs()?.min_by_key(SocketAddr::is_ipv6);
    found.ok_or_else(|| io::Error::other("the name has no address"))
}
