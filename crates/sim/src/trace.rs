//! Shows what happened: the machines' own log lines and the simulator's, by simulated time and host.

use std::cell::Cell;
use std::fmt;

use tidelog_protocol::Instant;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;

use crate::Host;

thread_local!(static SCENE: Cell<(Instant, Option<Host>)> = const { Cell::new((Instant(0), None)) });

/// Says when the next lines are logged, and by whom.
pub(crate) fn set_scene(now: Instant, host: Option<Host>) {
    SCENE.set((now, host));
}

/// The simulated time on this thread.
pub(crate) fn now() -> Instant {
    SCENE.get().0
}

/// Prints the lines that pass `filter`, such as `debug` or `info,tidelog_replica=trace`.
pub fn print(filter: &str) {
    let lines = tracing_subscriber::fmt().with_env_filter(EnvFilter::new(filter)).with_timer(Scene);
    // A test's second call finds the first one's subscriber in place, which is what it wanted.
    let _ = lines.with_ansi(false).with_level(false).with_target(false).with_test_writer().try_init();
}

struct Scene;

impl FormatTime for Scene {
    fn format_time(&self, line: &mut Writer<'_>) -> fmt::Result {
        let (now, host) = SCENE.get();
        let host = host.map_or("***".into(), |host| host.to_string());
        write!(line, "{:10.6} {host:10}", now.0 as f64 / 1e6)
    }
}
