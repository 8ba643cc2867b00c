//! Settings at their extremes, and operators who change them at once.

use tidelog_protocol::wire::{AdminChange, AdminRequest, AdminResponse, Amendment, Request, Response};
use tidelog_protocol::{StreamSettings, Versions};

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

/// A client of release 0.2 reads the settings, `meanwhile` happens, and it writes them back with another size to roll at.
fn write_back(s: &mut Stage, meanwhile: impl Fn(&mut Stage)) {
    s.demand(Request::Admin(AdminRequest::Describe { stream: STREAM.into(), lineage: false }));
    let read = settings(s);
    meanwhile(s);
    let changed = settings(s);
    let call =
        s.change(AdminChange::ConfigureStream(STREAM.into(), StreamSettings { roll_bytes: 1 << 20, ..read }));
    s.until("it is answered", |world| world.reply(call).is_some());
    let is_done = s.reply(call).is_some_and(Result::is_ok);
    let expected =
        StreamSettings { roll_bytes: if is_done { 1 << 20 } else { changed.roll_bytes }, ..changed };
    s.expect(Promise::Saved, settings(s) == expected, "a change of settings was undone");
}

fn settings(s: &Stage) -> StreamSettings {
    s.map().stream_named(STREAM).expect("it has been made").settings.clone()
}

/// As the present client does, at the cluster's version.
fn amend(s: &mut Stage, edit: impl Fn(&mut StreamSettings)) {
    let (stream, from) = (s.map().stream_named(STREAM).expect("it has been made").id, settings(s));
    let mut to = from.clone();
    edit(&mut to);
    s.administer(match s.map().has_safeguards() {
        true => AdminChange::AmendStream(STREAM.into(), Box::new(Amendment { stream, from, to })),
        false => AdminChange::ConfigureStream(STREAM.into(), to),
    });
}

fn with_retention() -> Scenario {
    Scenario::of(3, 1).with_stream(|stream| stream.retention.age = Some(secs(3600)))
}

#[test]
fn an_old_client_does_not_undo_a_change_that_came_after_its_read() {
    with_retention().play(|s| {
        write_back(s, |s| amend(s, |it| it.retention.age = None));
        write_back(s, |s| amend(s, |it| it.roll_age = Some(secs(600))));
        write_back(s, |_| {});
        s.expect(Promise::Saved, settings(s).roll_bytes == 1 << 20, "an old client can change nothing");
    });
}

#[test]
fn an_old_client_that_has_moved_to_another_node_does_not_bring_retention_back() {
    with_retention().play(|s| {
        write_back(s, |s| {
            amend(s, |it| it.retention.age = None);
            s.connect_operator(None);
        });
    });
}

/// Nobody knows what it read. To refuse every such change would stop 0.2's library from replacing settings at all.
#[test]
#[should_panic(expected = "a change of settings was undone")]
fn known_issue_an_old_client_that_has_moved_can_undo_a_change_that_deletes_nothing() {
    with_retention().play(|s| {
        write_back(s, |s| {
            amend(s, |it| it.roll_age = Some(secs(600)));
            s.connect_operator(None);
        });
    });
}

/// The one that writes back is a client of release 0.2, and the metadata leader may be of that release too.
#[test]
#[should_panic(expected = "a change of settings was undone")]
fn known_issue_below_version_3_a_change_of_settings_can_undo_another() {
    with_retention()
        .with_nodes(|node| node.storage.versions = Versions::OF_THE_LAST_RELEASE)
        .play(|s| write_back(s, |s| amend(s, |it| it.retention.age = None)));
}
