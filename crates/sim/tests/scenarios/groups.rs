//! Members of a group that die, are paused or lose hashes while their application has records in hand.

use tidelog_client::GroupOptions;
use tidelog_protocol::RangeMap;
use tidelog_protocol::wire::{GroupChange, GroupKey, GroupRequest, GroupResponse, Nonce, Request, Response};
use tidelog_sim::{Application, Host, Promise, ms, secs};

use crate::script::{STREAM, Scenario, Stage};

const SLOW: Application = Application { write_delay: secs(2), is_exact: false, discards: false };
const EXACT: Application = Application { is_exact: true, ..SLOW };

fn manual() -> GroupOptions {
    GroupOptions { auto_commit: false, ..Default::default() }
}

/// Starts a member, and runs until it holds records that it has not written.
fn start_and_feed(s: &mut Stage, options: GroupOptions, application: Application) -> usize {
    s.save_everywhere();
    let worker = s.add_application(STREAM, options, application);
    s.until("it has records in hand", |world| world.has_records_in_hand(worker));
    worker
}

#[test]
fn a_member_dies_with_records_in_hand() {
    for options in [GroupOptions::default(), manual()] {
        Scenario::of(3, 2).play(|s| {
            let worker = start_and_feed(s, options.clone(), SLOW);
            s.wait(secs(1));
            s.restart_worker(worker);
        });
    }
}

#[test]
fn a_member_with_manual_commits_discards_what_it_loses() {
    Scenario::of(3, 2).play(|s| {
        start_and_feed(s, manual(), Application { discards: true, ..SLOW });
        s.add_worker(STREAM, Default::default());
    });
}

#[test]
fn a_member_with_manual_commits_leaves_without_committing() {
    Scenario::of(3, 2).play(|s| {
        let worker = start_and_feed(s, manual(), Application { discards: true, ..SLOW });
        s.dismiss_worker(worker);
        s.wait(ms(500));
        s.add_worker(STREAM, Default::default());
    });
}

/// It has heard that it was replaced by the time that it writes, and nobody has claimed its hashes.
#[test]
fn an_exact_member_is_expelled_with_records_in_hand() {
    Scenario::of(3, 1).reaches("member was expelled").play(|s| {
        let worker = start_and_feed(s, Default::default(), Application { write_delay: secs(9), ..EXACT });
        s.pause(Host::Worker(worker));
        s.wait(secs(7));
        s.resume(Host::Worker(worker));
        s.wait(secs(22));
    });
}

#[test]
fn an_exact_member_wakes_with_records_that_its_successor_has_counted() {
    Scenario::of(3, 1).reaches("a replaced member's output was fenced off").play(|s| {
        let worker = start_and_feed(s, Default::default(), EXACT);
        s.pause(Host::Worker(worker));
        s.add_application(STREAM, Default::default(), Application { write_delay: ms(1), ..EXACT });
        s.wait(secs(8));
        s.resume(Host::Worker(worker));
        s.wait(secs(3));
    });
}

/// The row for all hashes is newer than the row for a half, whichever of them is read last.
#[test]
fn an_exact_member_finds_places_that_overlap() {
    Scenario::of(3, 1).play(|s| {
        let application = Application { write_delay: ms(1), ..EXACT };
        let [stayer, leaver] = [(); 2].map(|()| s.add_application(STREAM, Default::default(), application));
        let write = |s: &mut Stage| {
            s.wait(secs(1));
            s.save_everywhere();
            s.until("the group has written all", |world| world.consumer_lag().is_none());
        };
        write(s);
        s.dismiss_worker(leaver);
        write(s);
        s.restart_worker(stayer);
        s.wait(secs(8));
    });
}

/// The second copy has lain in a paused node, while the operator was told of the first one's refusal.
#[test]
fn a_reset_or_a_deletion_that_was_refused_is_not_made_by_a_late_copy() {
    Scenario::of(3, 2).play(|s| {
        let worker = start_and_feed(s, GroupOptions::default(), SLOW);
        let stream = s.map().stream_named(STREAM).unwrap().id;
        let key = GroupKey { stream, name: "billing".into() };
        let changes =
            [GroupChange::Reset(Nonce(1), RangeMap::filled(1 << 20)), GroupChange::Delete(Nonce(2))];
        let expect_refusals = |s: &mut Stage| {
            for change in changes.clone() {
                let answer = s.ask(Request::Group(GroupRequest::Change(key.clone(), change)));
                s.expect(Promise::Saved, matches!(answer, Ok(Err(_))), "a refused change was made");
            }
        };
        expect_refusals(s);
        s.pause(Host::Worker(worker));
        s.wait(secs(10));
        let state = s.ask(Request::Group(GroupRequest::Describe(key.clone())));
        s.assume(
            matches!(state, Ok(Ok(Response::Group(GroupResponse::Description(it)))) if it.members.is_empty()),
        );
        expect_refusals(s);
        s.resume(Host::Worker(worker));
    });
}
