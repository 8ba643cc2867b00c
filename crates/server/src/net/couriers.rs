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
/// Fewer loans than this are not worth waking a thread for.
pub(super) const MIN_LOANS: usize = 32;

/// A socket and the bytes for it, while a courier has them.
pub(super) struct Loan {
    pub conn: ConnId,
    pub socket: Arc<TcpStream>,
    /// On its return, what the socket did not take. If that was for an error, the loop will meet it too.
    pub bytes: Vec<u8>,
}

pub(crate) struct Couriers {
    mailbox: Mailbox<Vec<Loan>>,
    returned: mpsc::Receiver<Vec<Loan>>,
    /// Started when first needed. A connection has at most one loan out, which bounds these queues.
    queues: Vec<mpsc::Sender<Vec<Loan>>>,
    limit: usize,
}

impl Couriers {
    /// Up to half the machine's cores.
    pub fn new<T>(wakes: &Mailbox<T>) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let (mailbox, returned) = wakes.sibling();
        Self { mailbox, returned, queues: Vec::new(), limit: (cores / 2).min(MAX_COURIERS) }
    }

    pub(super) fn are_available(&self) -> bool {
        self.limit > 0
    }

    pub(super) fn dispatch(&mut self, mut loans: Vec<Loan>) -> io::Result<()> {
        let couriers = loans.len().div_ceil(MIN_LOANS * 2).min(self.limit);
        while self.queues.len() < couriers {
            self.queues.push(start(self.mailbox.clone())?);
        }
        for (left, courier) in self.queues[..couriers].iter().enumerate().rev() {
            let share = loans.split_off(loans.len() * left / (left + 1));
            courier.send(share).expect("a courier runs for as long as it can be sent to");
        }
        Ok(())
    }

    pub(super) fn returns(&self) -> Vec<Loan> {
        self.returned.try_iter().flatten().collect()
    }
}

fn start(mailbox: Mailbox<Vec<Loan>>) -> io::Result<mpsc::Sender<Vec<Loan>>> {
    let (sender, queue) = mpsc::channel::<Vec<Loan>>();
    std::thread::Builder::new().name("courier".into()).spawn(move || {
        for mut loans in queue {
            for Loan { socket, bytes, .. } in &mut loans {
                bytes.drain(..(&**socket).write(bytes).unwrap_or(0));
            }
            mailbox.post(loans);
        }
    })?;
    Ok(sender)
}
