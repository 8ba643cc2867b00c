//! Proof that rare branches run.
//!
//! A mark does nothing unless the `simulation` feature is on and a simulation is watching the thread.

/// Notes that a rare branch ran. The simulator reports how often each did, and a scenario can insist.
#[inline]
pub fn reached(name: &'static str) {
    #[cfg(feature = "simulation")]
    watch::count(name);
    let _ = name;
}

#[cfg(feature = "simulation")]
pub use watch::watch;

#[cfg(feature = "simulation")]
mod watch {
    use std::cell::RefCell;
    use std::collections::BTreeMap;

    type Counts = BTreeMap<&'static str, u64>;

    thread_local!(static REACHED: RefCell<Option<Counts>> = const { RefCell::new(None) });

    pub(super) fn count(name: &'static str) {
        REACHED.with_borrow_mut(|counts| counts.as_mut().map(|counts| *counts.entry(name).or_default() += 1));
    }

    /// Runs `simulation`, and counts the marks that it reaches.
    pub fn watch<T>(simulation: impl FnOnce() -> T) -> (T, Counts) {
        REACHED.set(Some(Counts::new()));
        let result = simulation();
        (result, REACHED.take().unwrap_or_default())
    }
}
