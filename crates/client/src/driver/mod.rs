//! Runs a state machine for real: one tokio task, its sockets and one timer.
//!
//! The machine sits behind a lock. Callers change it directly and wake the task, which then gives it
//! one turn for all that has happened since the last. No system call is made under the lock.

pub(crate) mod dial;
mod piped;
mod sockets;

use std::fmt;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Poll, Waker};
use std::time::Duration;

use tidelog_protocol::net::Endpoint;
use tidelog_protocol::{Instant, Now, prefetch_all};
use tokio::sync::Notify;

use crate::{Client, ambient};
use sockets::Sockets;

/// A handle on a running state machine. Once the last clone is dropped, the machine gets a last turn
/// and its connections are closed.
pub struct Driver<E> {
    shared: Arc<Shared<E>>,
    owner: Arc<Owner<E>>,
}

/// Counts the handles, apart from the task's own reference.
struct Owner<E>(Arc<Shared<E>>);

struct Shared<E> {
    state: Mutex<State<E>>,
    turned: Notify,
}

struct State<E> {
    machine: E,
    /// Set while the task sleeps and nobody has woken it.
    sleeper: Option<Waker>,
    abandoned: bool,
}

impl<E: Endpoint + Send + 'static> Driver<E> {
    /// Starts running `machine`, which dials with `client`'s credentials.
    ///
    /// # Panics
    /// Outside a tokio runtime.
    pub fn spawn(client: &Client, machine: E) -> Self {
        Self::spawn_with_ending(client, machine, |_| {})
    }

    /// The same, where `end` is called once the machine will get no more turns, as when its runtime stops.
    pub(crate) fn spawn_with_ending(client: &Client, machine: E, end: fn(&mut E)) -> Self {
        let state = Mutex::new(State { machine, sleeper: None, abandoned: false });
        let shared = Arc::new(Shared { state, turned: Notify::new() });
        tokio::spawn(run(Task { shared: shared.clone(), end }, Sockets::new(client)));
        Self { owner: Arc::new(Owner(shared.clone())), shared }
    }
}

impl<E> Driver<E> {
    /// Changes the machine, which gets a turn soon after.
    pub fn with<T>(&self, change: impl FnOnce(&mut E, Now) -> T) -> T {
        let (mut state, now) = (self.shared.lock(), now());
        let result = change(&mut state.machine, now);
        wake(state);
        result
    }

    /// The same, but the machine gets a turn only if `change` says that it needs one before the time that it has asked for.
    pub(crate) fn with_turn_if(&self, change: impl FnOnce(&mut E, Now) -> bool) {
        let (now, mut state) = (now(), self.shared.lock());
        if change(&mut state.machine, now) {
            wake(state);
        }
    }

    /// Looks at the machine without waking it.
    pub fn peek<T>(&self, look: impl FnOnce(&E) -> T) -> T {
        look(&self.shared.lock().machine)
    }

    /// Tries `take` now and after every turn, until it gives something. The machine then gets a turn.
    ///
    /// Cancelling this loses nothing.
    pub async fn wait<T>(&self, mut take: impl FnMut(&mut E, Now) -> Option<T>) -> T {
        loop {
            let turned = self.shared.turned.notified();
            {
                let mut state = self.shared.lock();
                if let Some(taken) = take(&mut state.machine, now()) {
                    wake(state);
                    return taken;
                }
            }
            turned.await;
        }
    }

    /// As [`wait`](Self::wait), but the machine gets a turn whenever `wants_turn` says so, and only then.
    pub async fn poll<T>(
        &self,
        mut poll: impl FnMut(&mut E, Now) -> Poll<T>,
        wants_turn: impl Fn(&E, Now) -> bool,
    ) -> T {
        loop {
            let turned = self.shared.turned.notified();
            {
                let (mut state, now) = (self.shared.lock(), now());
                let polled = poll(&mut state.machine, now);
                if wants_turn(&state.machine, now) {
                    wake(state);
                }
                if let Poll::Ready(taken) = polled {
                    return taken;
                }
            }
            turned.await;
        }
    }
}

impl<E> Shared<E> {
    fn lock(&self) -> MutexGuard<'_, State<E>> {
        self.state.lock().expect("a client state machine has panicked")
    }
}

fn wake<E>(mut state: MutexGuard<'_, State<E>>) {
    let sleeper = state.sleeper.take();
    drop(state);
    if let Some(sleeper) = sleeper {
        sleeper.wake();
    }
}

pub(crate) fn now() -> Now {
    Now { instant: Instant(0) + ambient::start().elapsed(), wall: ambient::wall_clock().into() }
}

async fn run<E: Endpoint>(task: Task<E>, mut sockets: Sockets) {
    let shared = &task.shared;
    let mut timer = pin!(tokio::time::sleep(Duration::ZERO));
    poll_fn(|cx| {
        // Among many clients it has left the cache since its last turn. It comes back while the sockets are read.
        prefetch_all(&**shared);
        sockets.receive(cx, shared);
        let mut state = shared.lock();
        let due = state.machine.turn(now(), &mut sockets);
        let abandoned = state.abandoned;
        state.sleeper = Some(cx.waker().clone());
        drop(state);
        sockets.transmit(cx);
        shared.turned.notify_waiters();

        // A timer that is early costs one idle turn. Moving it in every turn would cost more.
        if due != Instant::NEVER {
            let due = ambient::start() + (due - Instant(0));
            if timer.is_elapsed() || due < timer.deadline() {
                timer.as_mut().reset(due);
            }
            if timer.as_mut().poll(cx).is_ready() {
                cx.waker().wake_by_ref();
            }
        }
        if abandoned { Poll::Ready(()) } else { Poll::Pending }
    })
    .await;
}

/// The task's hold on the machine.
struct Task<E> {
    shared: Arc<Shared<E>>,
    end: fn(&mut E),
}

impl<E> Drop for Task<E> {
    fn drop(&mut self) {
        if let Ok(mut state) = self.shared.state.lock() {
            (self.end)(&mut state.machine);
        }
        // If the machine has panicked, waiters wake to a poisoned lock rather than hanging.
        self.shared.turned.notify_waiters();
    }
}

impl<E> Drop for Owner<E> {
    fn drop(&mut self) {
        if let Ok(mut state) = self.0.state.lock() {
            state.abandoned = true;
            wake(state);
        }
    }
}

impl<E> Clone for Driver<E> {
    fn clone(&self) -> Self {
        Self { shared: self.shared.clone(), owner: self.owner.clone() }
    }
}

impl<E> fmt::Debug for Driver<E> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Driver").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::net::{ConnId, Network};
    use tidelog_protocol::{Address, frame};
    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;

    use super::*;

    struct Listener {
        to_dial: Option<Address>,
        heard: Vec<&'static str>,
    }

    impl Endpoint for Listener {
        fn on_bytes(&mut self, _: Now, _: ConnId) {
            self.heard.push("bytes");
        }

        fn on_frame(&mut self, _: Now, _: ConnId, _: &[u8], _: &mut dyn Network) {
            self.heard.push("frame");
        }

        fn on_closed(&mut self, _: Now, _: ConnId, _: &mut dyn Network) {}

        fn turn(&mut self, _: Now, net: &mut dyn Network) -> Instant {
            self.to_dial.take().iter().for_each(|address| _ = net.dial(address));
            Instant::NEVER
        }
    }

    #[tokio::test]
    async fn a_machine_hears_of_a_frame_before_all_of_it_has_arrived() {
        let node = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = node.local_addr().unwrap().to_string();
        let listener = Listener { to_dial: Some(address.as_str().into()), heard: Vec::new() };
        let driver = Driver::spawn(&Client::new(&address).unwrap(), listener);
        let (mut socket, mut bytes) = (node.accept().await.unwrap().0, Vec::new());
        frame::write("a page", &mut bytes);
        for (half, heard) in bytes.chunks(10).zip(["bytes", "frame"]) {
            socket.write_all(half).await.unwrap();
            let next = driver.poll(|it, _| it.heard.pop().map_or(Poll::Pending, Poll::Ready), |_, _| false);
            assert_eq!(tokio::time::timeout(Duration::from_secs(30), next).await, Ok(heard));
        }
    }
}
