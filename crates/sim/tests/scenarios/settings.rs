//! Settings at their extremes, and operators who change them at once.

use tidelog_protocol::StreamSettings;
use tidelog_protocol::wire::{AdminChange, AdminResponse, Amendment, Response};

use crate::script::*;

#[test]
fn keys_that_expire_after_more_milliseconds_than_can_be_counted_are_kept() {
    let for_ever = std::time::Duration::from_secs(1 << 63);
    Scenario::of(3, 1).with_stream(|stream| stream.key_expiry = Some(for_ever)).play(|s| {
        let numbered = Reading { key_seq: Some(1), ..Van(1).into() };
        s.save(numbered);
        // Each new leader sweeps at once. The first sweep dates the key, and the second judges its age.
        for _ in 0..3 {
            s.wait(secs(3));
            let leader = s.leader(P1);
            s.kill(leader);
            s.successor(P1, leader);
            s.start(leader);
        }
        s.save(numbered);
    });
}

#[test]
fn of_two_changes_made_from_the_same_settings_only_one_is_taken() {
    Scenario::of(3, 1).with_stream(|stream| stream.retention.age = Some(secs(3600))).play(|s| {
        let read = s.map().stream_named(STREAM).expect("it has been made").clone();
        let wanted = [
            StreamSettings { retention: Default::default(), ..read.settings.clone() },
            StreamSettings { roll_bytes: 1 << 20, ..read.settings.clone() },
        ];
        let calls = wanted.clone().map(|to| {
            let amendment = Amendment { stream: read.id, from: read.settings.clone(), to };
            s.change(AdminChange::AmendStream(STREAM.into(), Box::new(amendment)))
        });
        s.until("both are answered", |world| calls.iter().all(|call| world.reply(*call).is_some()));
        s.wait(secs(1));
        for (call, to) in calls.into_iter().zip(wanted) {
            let is_done = s.reply(call) == Some(&Ok(Response::Admin(AdminResponse::Done)));
            let is_kept = s.map().stream_named(STREAM).is_some_and(|it| it.settings == to);
            s.expect(Promise::Saved, is_done == is_kept, "a change of settings was answered, and undone");
        }
    });
}
