//! Running a simulation so that a panic is one more failed check.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;

use tidelog_protocol::{Instant, marks};

use crate::{Checked, Promise, Violation, trace};

/// How often each rare branch ran.
pub type Marks = BTreeMap<&'static str, u64>;

/// What came of a simulation.
#[derive(Debug)]
pub struct Run<T> {
    /// Its result, or the first promise that was broken.
    pub verdict: Checked<T>,
    /// The simulated time at which it ended.
    pub ended_at: Instant,
    /// The rare branches that it reached.
    pub marks: Marks,
}

thread_local! {
    /// Present while a simulation runs on this thread. It is what the last panic said, and where.
    static LAST_PANIC: RefCell<Option<String>> = const { RefCell::new(None) };
}

/// Runs `simulation`, and counts the rare branches that it reaches.
pub fn watched<T>(simulation: impl FnOnce() -> Checked<T>) -> Run<T> {
    record_panics();
    LAST_PANIC.set(Some(String::new()));
    let (result, marks) = marks::watch(|| panic::catch_unwind(AssertUnwindSafe(simulation)));
    let detail = LAST_PANIC.take().unwrap_or_default();
    let verdict = result.unwrap_or(Err(Violation { promise: Promise::Sanity, detail }));
    Run { verdict, ended_at: trace::now(), marks }
}

/// What a panic has said that was caught before it could end the simulation.
pub(crate) fn take_panic() -> Option<String> {
    LAST_PANIC.with_borrow_mut(|last| last.as_mut().map(std::mem::take).filter(|text| !text.is_empty()))
}

/// Panics in simulations are kept quiet, unless the run is traced. All others are left as they are.
fn record_panics() {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            let text = info.to_string().replace('\n', " ");
            let is_recorded =
                LAST_PANIC.with_borrow_mut(|last| last.as_mut().map(|last| *last = text).is_some());
            if tracing::enabled!(tracing::Level::WARN) || !is_recorded {
                usual(info);
            }
        }));
    });
}
