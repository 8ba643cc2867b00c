//! Proof that rare branches run, and that the rules in them matter.
//!
//! Both do nothing unless a simulation is watching the thread, and the `simulation` feature is on.

/// Notes that a rare branch ran. The simulator reports how often each did, and a scenario can insist.
#[inline]
pub fn reached(name: &'static str) {
    #[cfg(feature = "simulation")]
    watch::with(|watch| *watch.reached.entry(name).or_default() += 1);
    let _ = name;
}

/// Always true, except in the test that switches this one rule off to see a check fail without it.
#[inline]
pub fn rule(name: &'static str) -> bool {
    #[cfg(feature = "simulation")]
    if watch::with(|watch| watch.broken_rule.as_deref() == Some(name)) == Some(true) {
        return false;
    }
    let _ = name;
    true
}

#[cfg(feature = "simulation")]
pub use watch::watch;

#[cfg(feature = "simulation")]
mod watch {
    use std::cell::RefCell;
    use std::collections::BTreeMap;

    pub(super) struct Watch {
        pub reached: BTreeMap<&'static str, u64>,
        pub broken_rule: Option<String>,
    }

    thread_local!(static WATCH: RefCell<Option<Watch>> = const { RefCell::new(None) });

    pub(super) fn with<T>(act: impl FnOnce(&mut Watch) -> T) -> Option<T> {
        WATCH.with_borrow_mut(|watch| watch.as_mut().map(act))
    }

    /// Runs `simulation` with at most one rule switched off, and counts the marks that it reaches.
    pub fn watch<T>(
        broken_rule: Option<&str>,
        simulation: impl FnOnce() -> T,
    ) -> (T, BTreeMap<&'static str, u64>) {
        WATCH.set(Some(Watch { reached: BTreeMap::new(), broken_rule: broken_rule.map(String::from) }));
        let result = simulation();
        (result, WATCH.take().map(|watch| watch.reached).unwrap_or_default())
    }
}
