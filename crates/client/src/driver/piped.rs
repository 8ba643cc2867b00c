//! A connection to the node whose process this client is in.

use std::io;
use std::task::{Context, Poll};

use bytes::Bytes;
use tidelog_protocol::frame;
use tidelog_protocol::pipe::{Closed, Pipe};
use tidelog_security::Credentials;

use crate::scratch;

pub(super) struct Piped {
    pipe: Pipe,
    has_waker: bool,
    /// What the machine has sent in this turn. Waking the node takes a system call, which must not be made under its lock.
    unsent: Vec<Bytes>,
}

impl Piped {
    /// As over TLS, the proof of a credential goes first.
    pub fn new(pipe: Pipe, credentials: Option<&Credentials>) -> Self {
        let mut proof = Vec::new();
        credentials.inspect(|it| frame::write(it.proof(), &mut proof));
        Self { pipe, has_waker: false, unsent: vec![proof.into()] }
    }

    pub fn backlog(&self) -> usize {
        self.pipe.backlog() + self.unsent.iter().map(Bytes::len).sum::<usize>()
    }

    /// Queues what is in `outbox`, and then `bytes`.
    pub fn push(&mut self, outbox: &mut Vec<u8>, bytes: Option<Bytes>) {
        self.unsent
            .extend((!outbox.is_empty()).then(|| Bytes::copy_from_slice(outbox)).into_iter().chain(bytes));
        scratch::give_back(std::mem::take(outbox));
    }

    pub fn flush(&mut self, outbox: &mut Vec<u8>, cx: &Context<'_>) {
        // One task drives it for all its life. It looks once more, for what came before it could be woken.
        if !std::mem::replace(&mut self.has_waker, true) {
            self.pipe.set_waker(cx.waker().clone());
            cx.waker().wake_by_ref();
        }
        self.push(outbox, None);
        if !self.unsent.is_empty() {
            self.pipe.put(self.unsent.drain(..));
        }
    }

    pub fn read(&mut self) -> Poll<io::Result<Bytes>> {
        let piece = self.pipe.take(usize::MAX).map_err(|Closed| io::ErrorKind::UnexpectedEof.into());
        piece.transpose().map_or(Poll::Pending, Poll::Ready)
    }
}
