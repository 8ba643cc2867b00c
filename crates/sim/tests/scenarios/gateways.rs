//! Programs on the real gateways, whose requests are held up until they have been given up.

use tidelog_protocol::StreamSettings;
use tidelog_sim::{Habits, INVOICES, Program, READINGS};

use crate::script::*;

/// `journal/bugs/a-late-first-start-fenced-its-retry.md`.
#[test]
fn a_late_first_start_of_a_new_id_does_not_fence_its_retry() {
    Scenario::of(3, 1).with_gateways().on_seeds(6).play(|s| {
        for topic in [READINGS, INVOICES] {
            s.create_app_topic(topic, (1, 1), StreamSettings::default()).unwrap();
        }
        // Both tries are then under way at once.
        s.slow_all_disks(ms(80));
        for job in 0..24 {
            let program = Program::Transactor { id: format!("job-{job}").leak(), timeout: secs(600) };
            s.add_app(program, Habits { mishaps: 0.3, ..Habits::STEADY });
        }
        s.wait(secs(3));
        s.calm();
        let settled = s.settle_apps(Habits::STEADY);
        settled.unwrap_or_else(|it| s.expect(it.promise, false, it.detail));
    });
}
