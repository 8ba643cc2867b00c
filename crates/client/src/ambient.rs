//! All that async code takes from the machine it runs on, apart from tokio's clock: the wall clock, randomness and dialling.
//!
//! The gateways and this library's async half use nothing else, so the simulator runs them unchanged and a seed replays.
//! Only the `simulation` feature lets anything stand in for the real machine.

#![allow(clippy::disallowed_methods, reason = "this is the one way to the real machine")]

use std::io;
use std::pin::Pin;
use std::sync::LazyLock;
use std::time::SystemTime;

use rand::distr::{Distribution, StandardUniform};
use rand::{Rng, SeedableRng};
use tidelog_protocol::pipe::Pipe;
use tidelog_protocol::{Address, Random};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::Instant;

/// A simulated machine, with one process on it.
pub trait Simulation {
    /// When the process began, by its runtime's clock.
    fn start(&self) -> Instant;
    /// See [`wall_clock`].
    fn wall_clock(&self) -> SystemTime;
    /// See [`generator`].
    fn generator(&self) -> Random;
    /// A connection to a node's own port, which is hung up on if the dial fails.
    fn dial(&self, node: &Address) -> Pipe;
    /// See [`call_and_hang_up`].
    fn call_and_hang_up(&self, node: &Address) -> Pin<Box<dyn Future<Output = io::Result<()>> + Send>>;
}

#[cfg(feature = "simulation")]
thread_local! {
    static SIMULATION: std::cell::RefCell<Option<std::rc::Rc<dyn Simulation>>> = const { std::cell::RefCell::new(None) };
}

/// From now on this thread runs on that machine, or with none on the real one.
#[cfg(feature = "simulation")]
pub fn use_on_this_thread(simulation: Option<std::rc::Rc<dyn Simulation>>) {
    SIMULATION.set(simulation);
}

#[cfg(feature = "simulation")]
fn simulated<T>(ask: impl FnOnce(&dyn Simulation) -> T) -> Option<T> {
    SIMULATION.with_borrow(|simulation| simulation.as_deref().map(ask))
}

#[cfg(not(feature = "simulation"))]
fn simulated<T>(_: impl FnOnce(&dyn Simulation) -> T) -> Option<T> {
    None
}

/// The time of day, which may jump.
pub fn wall_clock() -> SystemTime {
    simulated(|it| it.wall_clock()).unwrap_or_else(SystemTime::now)
}

/// A new generator, whose numbers no other gives, even after a fork.
pub fn generator() -> Random {
    simulated(|it| it.generator()).unwrap_or_else(Random::from_os_rng)
}

/// One random value.
pub fn random<T>() -> T
where
    StandardUniform: Distribution<T>,
{
    generator().random()
}

/// Dials a node's own port, says nothing, and waits until the node hangs up too.
pub async fn call_and_hang_up(node: &Address) -> io::Result<()> {
    if let Some(calling) = simulated(|it| it.call_and_hang_up(node)) {
        return calling.await;
    }
    let mut socket = TcpStream::connect(node.as_str()).await?;
    _ = socket.shutdown().await;
    socket.read(&mut [0]).await.map(drop)
}

/// The time from which this process's state machines count theirs.
pub(crate) fn start() -> Instant {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    simulated(|it| it.start()).unwrap_or_else(|| *START)
}

/// What takes the place of a socket in a simulation.
pub(crate) fn simulated_dial(node: &Address) -> Option<Pipe> {
    simulated(|it| it.dial(node))
}
