//! What a process's tasks get in place of the real wall clock, randomness and dialling.

use std::cell::{Cell, RefCell};
use std::io;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use futures_util::future::BoxFuture;
use tidelog_client::ambient::Simulation;
use tidelog_protocol::pipe::{Pipe, PipeListener};
use tidelog_protocol::{Address, Random, Timestamp};
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::{Stream, StreamEnd, lock};
use crate::dice::Dice;

pub(super) struct Machine {
    pub start: Instant,
    pub wall: Cell<Timestamp>,
    pub dialler: Dialler,
    random: RefCell<Random>,
}

/// Where tasks leave their dials for the end of the turn.
#[derive(Clone, Default)]
pub(crate) struct Dialler(Arc<Mutex<(Vec<Dial>, Vec<Probe>)>>);

pub(super) enum Dial {
    Pipe(Address, Pipe),
    Stream(Address, StreamEnd),
}

/// A dial that only asks whether a node is there.
pub(crate) struct Probe {
    pub node: Address,
    reply: oneshot::Sender<io::Result<()>>,
}

impl Dialler {
    /// It can be written to at once, and is reset if the dial fails.
    pub fn dial(&self, address: &Address) -> Stream {
        let (stream, end) = Stream::new();
        lock(&self.0).0.push(Dial::Stream(address.clone(), end));
        stream
    }

    pub(super) fn take_dials(&self) -> Vec<Dial> {
        std::mem::take(&mut lock(&self.0).0)
    }

    pub(super) fn answer_probes(&self, answer: impl Fn(&Probe) -> Option<io::Result<()>>) {
        let probes = &mut lock(&self.0).1;
        for probe in std::mem::take(probes).into_iter().filter(|it| !it.reply.is_closed()) {
            match answer(&probe) {
                Some(outcome) => _ = probe.reply.send(outcome),
                None => probes.push(probe),
            }
        }
    }
}

impl Machine {
    pub fn new(start: Instant, random: Random) -> Self {
        Self { start, wall: Cell::new(Timestamp(0)), dialler: Dialler::default(), random: random.into() }
    }
}

impl Simulation for Machine {
    fn start(&self) -> Instant {
        self.start
    }

    fn wall_clock(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_millis(self.wall.get().0)
    }

    fn generator(&self) -> Random {
        self.random.borrow_mut().fork()
    }

    fn dial(&self, node: &Address) -> Pipe {
        let listener = PipeListener::default();
        let pipe = listener.dial().expect("a new listener is open");
        lock(&self.dialler.0).0.extend(listener.accept().into_iter().map(|it| Dial::Pipe(node.clone(), it)));
        pipe
    }

    fn call_and_hang_up(&self, node: &Address) -> BoxFuture<'static, io::Result<()>> {
        let (reply, outcome) = oneshot::channel();
        lock(&self.dialler.0).1.push(Probe { node: node.clone(), reply });
        Box::pin(async { outcome.await.map_err(io::Error::other)? })
    }
}
