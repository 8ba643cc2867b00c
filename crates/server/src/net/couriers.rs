//! Threads that make a beat's writes, so that the loop can get on with the next records.
//!
//! A send costs about as much as all the other work on a record, and a beat has one for every active client.
//! Couriers are lent a socket and some bytes for one system call. All else stays with the loop.

use std::io::{self, Write};
use std::sync::{Arc, mpsc};

use mio::net::TcpStream;
use tidelog_protocol::net::ConnId;

use crate::mailbox::Mailbox;

/// More would mostly wait for the loop, which makes what they send.
const MAX_COURIERS: usize = 4;
/// Fewer parcels than this are not worth waking a thread for.
pub(super) const MIN_ROUND: usize = 32;

pub(super) struct Parcel {
    pub conn: ConnId,
    pub socket: Arc<TcpStream>,
    /// On its return, what the socket did not take. If that was for an error, the loop will meet it too.
    pub bytes: Vec<u8>,
}

pub(crate) struct Couriers {
    mailbox: Mailbox<Vec<Parcel>>,
    returned: mpsc::Receiver<Vec<Parcel>>,
    /// Started when first needed. A connection has at most one parcel out, which bounds these queues.
    rounds: Vec<mpsc::Sender<Vec<Parcel>>>,
    limit: usize,
}

impl Couriers {
    /// Up to half the machine's cores.
    pub fn new<T>(wakes: &Mailbox<T>) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let (mailbox, returned) = wakes.sibling();
        Self { mailbox, returned, rounds: Vec::new(), limit: (cores / 2).min(MAX_COURIERS) }
    }

    pub(super) fn are_available(&self) -> bool {
        self.limit > 0
    }

    pub(super) fn dispatch(&mut self, mut parcels: Vec<Parcel>) -> io::Result<()> {
        let couriers = parcels.len().div_ceil(MIN_ROUND * 2).min(self.limit);
        while self.rounds.len() < couriers {
            self.rounds.push(start(self.mailbox.clone())?);
        }
        for (left, courier) in self.rounds[..couriers].iter().enumerate().rev() {
            let round = parcels.split_off(parcels.len() * left / (left + 1));
            courier.send(round).expect("a courier runs for as long as it can be sent to");
        }
        Ok(())
    }

    pub(super) fn returns(&self) -> Vec<Parcel> {
        self.returned.try_iter().flatten().collect()
    }
}

fn start(mailbox: Mailbox<Vec<Parcel>>) -> io::Result<mpsc::Sender<Vec<Parcel>>> {
    let (sender, rounds) = mpsc::channel::<Vec<Parcel>>();
    std::thread::Builder::new().name("courier".into()).spawn(move || {
        for mut round in rounds {
            for Parcel { socket, bytes, .. } in &mut round {
                bytes.drain(..(&**socket).write(bytes).unwrap_or(0));
            }
            mailbox.post(round);
        }
    })?;
    Ok(sender)
}
