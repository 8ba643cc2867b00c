//! Finding out whether another process is running from a copy of this node's folder, or at the address that it advertises.
//!
//! A node dials the addresses at which such a process could be: at a start its own and the one that the folder
//! last ran at, and later wherever a peer has heard from a boot that this disk knows nothing of. It does nothing
//! else meanwhile. If its own id answers from another boot, it stops, so the process that was there first goes on.
//!
//! It also stops if some other node answers at its own address, or it would be taken for that node's replacement. Until it
//! has heard itself there, it asks again now and then.
//!
//! No answer proves nothing, since the other may be paused or cut off. So safety does not rest on this check,
//! but on [`suspicion`](crate::recovery::suspicion).

use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::timing::{CONNECT_TIMEOUT, RECENT};
use tidelog_protocol::wire::{Greeting, Role};
use tidelog_protocol::{Address, Instant, codec, marks};
use tidelog_storage::{Store, Watermark};

use crate::message::{Hello, Sighting};

/// The address at which the folder last passed the check.
const ADDRESS_NOTE: &str = "address";

/// Why a node must stop.
#[derive(Clone, Debug, thiserror::Error)]
pub enum DuplicateNode {
    /// Another process has its identity, at this address.
    #[error(
        "another process is running as this node at {0}, so one of the two data folders is a copy. To add a node, \
         start it with an empty folder. To move this one, stop the other first"
    )]
    Folder(Address),
    /// Another node answers at the address that it advertises.
    #[error(
        "another node is running at {0}, which this one advertises. To add a node, give it an address of its own. To \
         replace the other, stop it first"
    )]
    Address(Address),
}

pub(crate) struct IdentityCheck {
    own_address: Address,
    to_dial: Vec<Address>,
    probes: Vec<(ConnId, Address)>,
    deadline: Instant,
    /// When to dial its own address again. It goes about its work meanwhile.
    recheck_at: Instant,
    recheck: Option<ConnId>,
    /// The furthest that a boot from another folder was known to have got when it was last looked for.
    looked_for: Option<Watermark>,
    is_address_saved: bool,
    duplicate: Option<DuplicateNode>,
}

impl IdentityCheck {
    pub fn at_start(own_address: Address, store: &Store) -> Self {
        // A cloned machine advertises the address of its original.
        let mut to_dial: Vec<_> = last_address(store).into_iter().chain([own_address.clone()]).collect();
        to_dial.dedup();
        let (probes, deadline, recheck_at, recheck, looked_for, is_address_saved, duplicate) =
            Default::default();
        Self {
            own_address,
            to_dial,
            probes,
            deadline,
            recheck_at,
            recheck,
            looked_for,
            is_address_saved,
            duplicate,
        }
    }

    /// A peer has heard from this node's id in a state that this disk was never in.
    pub fn look_for(&mut self, Sighting { watermark, address }: &Sighting) {
        if self.looked_for.is_none_or(|last| last.boot != watermark.boot || last.write < watermark.write) {
            self.looked_for = Some(*watermark);
            if !self.to_dial.iter().chain(self.probes.iter().map(|(_, it)| it)).any(|it| it == address) {
                self.to_dial.push(address.clone());
            }
        }
    }

    /// Whether the node may go about its work.
    pub fn has_passed(&self) -> bool {
        self.to_dial.is_empty() && self.probes.is_empty() && self.duplicate.is_none()
    }

    pub fn duplicate(&self) -> Option<&DuplicateNode> {
        self.duplicate.as_ref()
    }

    /// Dials, and gives up on dials. Unless the check has passed, returns how long the node has to wait.
    pub fn turn(
        &mut self,
        now: Instant,
        hello: impl Fn() -> Hello,
        store: &mut Store,
        net: &mut dyn Network,
    ) -> Option<Instant> {
        let mut dial = |address: &Address| {
            let conn = net.dial_urgently(address);
            net.send(conn, &Greeting::from(Role::Node));
            net.send(conn, &hello());
            conn
        };
        for address in self.to_dial.drain(..) {
            self.probes.push((dial(&address), address));
            self.deadline = now + CONNECT_TIMEOUT;
        }
        if now >= self.recheck_at.max(self.deadline + RECENT) {
            self.recheck_at = now + RECENT;
            self.recheck
                .replace(dial(&self.own_address))
                .into_iter()
                .for_each(|unanswered| net.close(unanswered));
        }
        if now >= self.deadline {
            for (conn, address) in self.probes.drain(..) {
                marks::reached("identity check got no answer");
                tracing::warn!(%address, "got no answer when checking that no copy of this node runs there");
                net.close(conn);
            }
        }
        if !self.has_passed() {
            return Some(if self.probes.is_empty() { Instant::NEVER } else { self.deadline });
        }
        if !std::mem::replace(&mut self.is_address_saved, true) {
            store.set_note(ADDRESS_NOTE, codec::encode(&self.own_address).into());
        }
        None
    }

    pub fn owns(&self, conn: ConnId) -> bool {
        self.recheck == Some(conn) || self.probes.iter().any(|(probe, _)| *probe == conn)
    }

    /// Whoever is at a dialled address has answered.
    pub fn on_frame(&mut self, conn: ConnId, body: &[u8], store: &Store, net: &mut dyn Network) {
        net.close(conn);
        let (Some(address), Ok(theirs)) = (self.on_closed(conn), codec::decode::<Hello>(body)) else {
            return;
        };
        // Two that look for each other at once must not both stop.
        let will_yield = theirs.is_checking_identity && theirs.boot < store.boot();
        if theirs.member.id == store.node() && theirs.boot != store.boot() && !will_yield {
            marks::reached("found another process with this identity");
            self.duplicate = Some(DuplicateNode::Folder(address));
        } else if address == self.own_address && theirs.member.id != store.node() {
            marks::reached("found another node at this address");
            self.duplicate = Some(DuplicateNode::Address(address));
        } else if address == self.own_address && theirs.boot == store.boot() {
            self.recheck_at = Instant::NEVER;
        }
    }

    /// Returns the address that `conn` was dialled to, if this check dialled it.
    pub fn on_closed(&mut self, conn: ConnId) -> Option<Address> {
        if self.recheck.take_if(|recheck| *recheck == conn).is_some() {
            return Some(self.own_address.clone());
        }
        let at = self.probes.iter().position(|(probe, _)| *probe == conn)?;
        Some(self.probes.swap_remove(at).1)
    }
}

/// Whether the folder last ran at some other address.
pub(crate) fn has_moved(own_address: &Address, store: &Store) -> bool {
    last_address(store).is_some_and(|last| last != *own_address)
}

fn last_address(store: &Store) -> Option<Address> {
    codec::decode(&store.note(ADDRESS_NOTE)?).ok()
}
