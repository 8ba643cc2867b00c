//! How other threads reach the node's loop.

use std::io;
use std::sync::{Arc, mpsc};

use mio::{Registry, Token, Waker};

/// The token of the events that say only that there is mail.
pub(crate) const MAIL: Token = Token(usize::MAX);

/// Posts to the loop, and wakes it.
///
/// The channel itself has no bound, because no sender can flood it: each message answers something that
/// the loop asked for, or comes from an HTTP connection that waits for its answer.
#[derive(Debug)]
pub(crate) struct Mailbox<T> {
    sender: mpsc::Sender<T>,
    waker: Arc<Waker>,
}

impl<T> Mailbox<T> {
    pub fn new(registry: &Registry) -> io::Result<(Self, mpsc::Receiver<T>)> {
        let (sender, receiver) = mpsc::channel();
        Ok((Self { sender, waker: Arc::new(Waker::new(registry, MAIL)?) }, receiver))
    }

    /// A mailbox for another kind of message, which wakes the same loop.
    pub fn sibling<U>(&self) -> (Mailbox<U>, mpsc::Receiver<U>) {
        let (sender, receiver) = mpsc::channel();
        (Mailbox { sender, waker: self.waker.clone() }, receiver)
    }

    /// For a thread that has its own way to hand things over.
    pub fn waker(&self) -> Arc<Waker> {
        self.waker.clone()
    }

    /// Does nothing once the loop has ended.
    pub fn post(&self, message: T) {
        if self.sender.send(message).is_ok() {
            wake(&self.waker);
        }
    }
}

pub(crate) fn wake(waker: &Waker) {
    waker.wake().expect("an open eventfd can always be written");
}

impl<T> Clone for Mailbox<T> {
    fn clone(&self) -> Self {
        Self { sender: self.sender.clone(), waker: self.waker.clone() }
    }
}
