//! Lets a test measure what nodes do, apart from the simulator and the clients.

use super::World;

/// Runs a piece of a node's work, and measures it.
type Gauge = fn(&mut dyn FnMut());

/// What every call into a node goes through.
#[derive(Clone, Copy, Default)]
pub(super) struct Meter(Option<Gauge>);

impl Meter {
    pub fn run<T>(self, work: impl FnOnce() -> T) -> T {
        let Some(gauge) = self.0 else { return work() };
        let (mut work, mut result) = (Some(work), None);
        gauge(&mut || result = work.take().map(|work| work()));
        result.expect("a gauge runs its work once")
    }
}

impl World {
    /// For how long a starved node's loop has worked.
    pub fn busy_time(&self, node: usize) -> std::time::Duration {
        self.servers[node].busy_time
    }

    /// From now on, `gauge` runs all that a real node would do in its loop. Disk jobs are left out.
    pub fn meter_nodes(&mut self, gauge: Gauge) {
        self.servers.iter_mut().for_each(|server| server.meter = Meter(Some(gauge)));
    }
}
