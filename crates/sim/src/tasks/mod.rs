//! A process that runs async code: a tokio runtime whose clock moves only in its turns, and whose sockets are the fake network's.
//!
//! Tokio does not say when its next timer is due. So the process takes a turn every millisecond, which is as fine as those
//! timers are, and less often once it has been quiet for a while. A timer is then a little late, as on a busy machine.

mod machine;
mod stream;

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::rc::Rc;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Poll, Waker};
use std::time::Duration;

use tidelog_client::{Proof, ambient};
use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::pipe::Pipe;
use tidelog_protocol::wire::Greeting;
use tidelog_protocol::{Instant, Now, Random, codec, frame};
use tokio::runtime::{Builder, Runtime};

use self::machine::{Dial, Machine};
pub(crate) use self::machine::{Dialler, Probe};
pub(crate) use self::stream::{Stream, StreamEnd};
use crate::dice::ms;
use crate::net::{Arrival, Sockets};
use crate::{Checked, broken, run};

const SHORTEST_REST: Duration = ms(1);
const LONGEST_REST: Duration = ms(16);
/// A timer for exactly the present tick would end at once, so a task that slept for no time in a loop would never yield the thread.
const OFF_THE_TICK: Duration = Duration::from_nanos(500);

pub(crate) struct Tasks {
    /// It is taken only to be dropped.
    runtime: Option<Runtime>,
    /// Taken and woken when no task can run.
    idler: Arc<Mutex<Option<Waker>>>,
    machine: Rc<Machine>,
    wires: BTreeMap<ConnId, Wire>,
    /// When something last arrived or was sent, by the process's clock.
    busy_at: Instant,
}

/// The process's end of a connection.
enum Wire {
    /// A native client's, which carries whole frames.
    Pipe(Pipe),
    Stream(StreamEnd),
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Tasks {
    /// A process without tasks, whose clock is at zero.
    pub fn new(random: Random) -> Self {
        let idler = Arc::<Mutex<Option<Waker>>>::default();
        let parked = idler.clone();
        let runtime = Builder::new_current_thread()
            .enable_time()
            .start_paused(true)
            .on_thread_park(move || lock(&parked).take().into_iter().for_each(Waker::wake))
            .build()
            .expect("a runtime without I/O needs nothing that can fail");
        let start = runtime.block_on(async {
            tokio::time::advance(OFF_THE_TICK).await;
            tokio::time::Instant::now()
        });
        let machine = Rc::new(Machine::new(start, random));
        Self { runtime: Some(runtime), idler, machine, wires: BTreeMap::new(), busy_at: Instant(0) }
    }

    /// What its tasks call this time of the process's own clock.
    pub fn instant(&self, local: Instant) -> tokio::time::Instant {
        self.machine.start + (local - Instant(0))
    }

    pub fn dialler(&self) -> Dialler {
        self.machine.dialler.clone()
    }

    /// Runs `work` as this process, which may spawn tasks.
    pub fn enter<T>(&self, work: impl FnOnce() -> T) -> T {
        let (_machine, _runtime) = (OnThisThread::of(&self.machine), self.runtime().enter());
        work()
    }

    /// Hands its connections all that has arrived, and gives the new ones.
    pub fn receive(&mut self, now: Instant, sockets: &mut Sockets<'_>) -> Vec<(ConnId, Stream)> {
        let mut accepted = Vec::new();
        while let Some(arrival) = sockets.next_arrival() {
            self.busy_at = now;
            match (self.wires.get(&arrival.conn()), arrival) {
                (_, Arrival::Accepted(conn)) => {
                    let (stream, end) = Stream::new();
                    self.wires.insert(conn, Wire::Stream(end));
                    accepted.push((conn, stream));
                }
                (Some(Wire::Pipe(pipe)), Arrival::Frame(_, frame)) => pipe.put([frame.into()]),
                (Some(Wire::Stream(end)), Arrival::Frame(_, frame)) => {
                    end.on_bytes(&frame[frame::HEADER_BYTES..])
                }
                (_, Arrival::Closed(conn, closing)) => {
                    if let Some(Wire::Stream(end)) = self.wires.remove(&conn) {
                        end.on_closed(closing);
                    }
                }
                (_, Arrival::Bytes(_)) | (None, Arrival::Frame(..)) => {}
            }
        }
        accepted
    }

    /// Moves its clock on to `now`, and runs its tasks until none can go on.
    pub fn run(&mut self, now: Now) -> Checked {
        let _machine = OnThisThread::of(&self.machine);
        self.machine.wall.set(now.wall);
        self.runtime().block_on(async {
            tokio::time::advance(self.instant(now.instant) - tokio::time::Instant::now()).await;
            let mut is_waiting = false;
            poll_fn(|cx| match (&mut *lock(&self.idler), std::mem::replace(&mut is_waiting, true)) {
                (None, true) => Poll::Ready(()),
                (idler, _) => {
                    *idler = Some(cx.waker().clone());
                    Poll::Pending
                }
            })
            .await;
        });
        // The runtime has caught it.
        match run::take_panic() {
            Some(panic) => broken!(Sanity, "{panic}"),
            None => Ok(()),
        }
    }

    /// Sends what its tasks have written, and says when it wants its next turn.
    pub fn transmit(&mut self, now: Instant, sockets: &mut Sockets<'_>) -> Instant {
        for dial in self.machine.dialler.take_dials() {
            let (conn, wire) = match dial {
                Dial::Stream(address, end) => (sockets.dial(&address), Wire::Stream(end)),
                Dial::Pipe(address, pipe) => {
                    (introduce(sockets.dial(&address), &pipe, sockets), Wire::Pipe(pipe))
                }
            };
            self.wires.insert(conn, wire);
        }
        self.wires.retain(|conn, wire| match wire {
            Wire::Pipe(pipe) => transmit_frames(*conn, pipe, sockets),
            Wire::Stream(end) => end.transmit(now, *conn, sockets),
        });
        if sockets.has_written() {
            self.busy_at = now;
        }
        now + ((now - self.busy_at) / 2).clamp(SHORTEST_REST, LONGEST_REST)
    }

    pub fn has_no_tasks(&self) -> bool {
        self.wires.is_empty() && self.runtime().metrics().num_alive_tasks() == 0
    }

    /// Ends the probes that `answer` has an outcome for.
    pub fn answer_probes(&self, answer: impl Fn(&Probe) -> Option<std::io::Result<()>>) {
        self.machine.dialler.answer_probes(answer);
    }

    fn runtime(&self) -> &Runtime {
        self.runtime.as_ref().expect("it has not been dropped")
    }
}

/// Stands in for TLS, which would take the proof that comes before a greeting. A node's own clients show a certificate instead.
fn introduce(conn: ConnId, pipe: &Pipe, sockets: &mut Sockets<'_>) -> ConnId {
    let Ok(Some(first)) = pipe.take(usize::MAX) else { return conn };
    let length = first.first_chunk().map_or(0, |it| u32::from_le_bytes(*it) as usize);
    let body = &first[frame::HEADER_BYTES..][..length];
    match codec::decode::<Proof>(body) {
        Ok(proof) if Greeting::accept(body).is_err() => {
            sockets.set_bearer(conn, (proof.secret.0 != [0; 32]).then_some(proof.id))
        }
        _ => sockets.send_bytes(conn, first),
    }
    conn
}

/// Says whether the pipe is still open.
fn transmit_frames(conn: ConnId, pipe: &Pipe, sockets: &mut Sockets<'_>) -> bool {
    // What the network will not take stays in the pipe, where its writer sees it.
    if !pipe.has_input() || sockets.backlog(conn) > 0 {
        return true;
    }
    loop {
        match pipe.take(usize::MAX) {
            Ok(Some(bytes)) => sockets.send_bytes(conn, bytes),
            Ok(None) => return true,
            Err(_) => {
                sockets.close(conn);
                return false;
            }
        }
    }
}

impl Drop for Tasks {
    fn drop(&mut self) {
        let _machine = OnThisThread::of(&self.machine);
        self.runtime = None;
    }
}

struct OnThisThread;

impl OnThisThread {
    fn of(machine: &Rc<Machine>) -> Self {
        ambient::use_on_this_thread(Some(machine.clone()));
        Self
    }
}

impl Drop for OnThisThread {
    fn drop(&mut self) {
        ambient::use_on_this_thread(None);
    }
}
