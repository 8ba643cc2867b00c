//! Each system call of a store's life fails in turn, on the real file system. Once the error is gone, nothing
//! that was durable is missing, and nothing has been taken for damage.

#![cfg(target_os = "linux")]

#[path = "../common/mod.rs"]
mod common;
mod intercept;
mod life;

use std::collections::BTreeSet;
use std::iter::from_fn;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc;
use std::{io, thread};

use intercept::{Kind, Outcome, intercept};
use life::Life;
use tidelog_protocol::marks;
use tidelog_storage::{Disk, FileName, RealDisk, WriteError};

/// Fails the first call of one of these `kinds`, then in a new folder the second, and so on to the last.
/// A life mostly waits, for the disk or for the thread that answers its calls, so several run at once.
#[allow(clippy::disallowed_methods, reason = "it needs real threads")]
fn fail_each_in_turn(error: i32, kinds: &'static [Kind]) {
    let victims = AtomicUsize::new(0);
    let work = || Vec::from_iter(from_fn(|| fail_one(error, kinds, victims.fetch_add(1, Relaxed))));
    let failed_kinds: BTreeSet<_> = thread::scope(|scope| {
        let cores = thread::available_parallelism().unwrap().get();
        let workers: Vec<_> = (0..cores.div_ceil(4)).map(|_| scope.spawn(work)).collect();
        workers.into_iter().flat_map(|worker| worker.join().unwrap()).collect()
    });
    assert_eq!(failed_kinds, kinds.iter().copied().collect(), "the life does not make every kind of call");
}

/// Gives the kind of the call that was failed, or `None` if the life does not make so many.
fn fail_one(error: i32, kinds: &'static [Kind], victim: usize) -> Option<Kind> {
    let folder = tempfile::tempdir().unwrap();
    let (mut life, (failing, failed), mut calls) = (Life::new(folder.path()), mpsc::channel(), 0..);
    let decide = move |kind| {
        if kinds.contains(&kind) && calls.next() == Some(victim) {
            failing.send(kind).unwrap();
            return Outcome::Fail(error);
        }
        // The power stays on, so these would only take time.
        if kind == Kind::Sync { Outcome::Skip } else { Outcome::Proceed }
    };
    intercept(folder.path().into(), decide, move || {
        let result = life.run();
        let kind = failed.try_recv().ok();
        println!("call {victim}, {kind:?}: {result:?}");
        if let Err(message) = result {
            assert!(![libc::EINTR, libc::EAGAIN].contains(&error), "it should have tried again");
            let names_cause = message.contains(&io::Error::from_raw_os_error(error).to_string())
                && message.contains(life.folder().to_str().unwrap());
            assert!(names_cause || error == libc::ENOSPC && message.contains("the disk is full"));
            life.run().expect("the error is gone");
        }
        kind
    })
}

#[test]
fn the_life_does_all_that_it_should() {
    let folder = tempfile::tempdir().unwrap();
    let (result, reached) = marks::watch(|| Life::new(folder.path()).run());
    result.unwrap();
    for step in ["chunk left in shared files", "stub replaced by its chunk"] {
        assert!(reached.contains_key(&*format!("storage: {step}")), "there was no {step}: {reached:?}");
    }
}

#[test]
fn permission_is_denied() {
    fail_each_in_turn(libc::EACCES, &[Kind::Open, Kind::Examine, Kind::Rename, Kind::Remove]);
}

#[test]
fn descriptors_run_out() {
    fail_each_in_turn(libc::EMFILE, &[Kind::Open]);
}

#[test]
fn a_file_waits_while_the_whole_machine_is_out_of_descriptors() {
    let folder = tempfile::tempdir().unwrap();
    let (disk, mut opens) = (RealDisk::open(folder.path()).unwrap(), 0..);
    let decide = move |kind| match kind == Kind::Open && opens.next().is_some_and(|n| n % 3 < 2) {
        true => Outcome::Fail(libc::ENFILE),
        false => Outcome::Proceed,
    };
    intercept(folder.path().into(), decide, || {
        disk.write(FileName::Spare, 0, b"van").unwrap();
        assert_eq!(disk.read(FileName::Spare, 0, 3).unwrap(), b"van");
        assert!(disk.list().unwrap().contains(&FileName::Spare));
    });
}

#[test]
fn a_signal_interrupts_a_call() {
    use Kind::*;
    // The standard library sees to the other kinds.
    fail_each_in_turn(libc::EINTR, &[Examine, List, Lock, Measure, Allocate, Rename, Remove, Stamp]);
}

#[test]
fn the_file_system_says_to_try_again() {
    use Kind::*;
    fail_each_in_turn(libc::EAGAIN, &[Open, Read, Write, Truncate]);
}

#[test]
fn a_sync_that_says_to_try_again_has_failed_all_the_same() {
    let folder = tempfile::tempdir().unwrap();
    let (disk, mut syncs) = (RealDisk::open(folder.path()).unwrap(), 0..);
    let decide = move |kind| match kind == Kind::Sync && syncs.next().is_some_and(|n| n % 2 == 0) {
        true => Outcome::Fail(libc::EAGAIN),
        false => Outcome::Proceed,
    };
    intercept(folder.path().into(), decide, || {
        disk.write(FileName::Spare, 0, b"van").unwrap();
        assert!(
            disk.sync(FileName::Spare).is_err() && disk.sync_folder().is_ok() && disk.sync_folder().is_err()
        );
    });
}

#[test]
fn the_device_fails_in_reading() {
    use Kind::*;
    fail_each_in_turn(libc::EIO, &[Open, Examine, List, Lock, Read, Measure]);
}

#[test]
fn the_device_fails_in_writing() {
    use Kind::*;
    fail_each_in_turn(libc::EIO, &[Write, Allocate, Truncate, Sync, Rename, Remove, Stamp]);
}

#[test]
fn room_runs_out_part_of_the_way() {
    use Kind::*;
    fail_each_in_turn(libc::ENOSPC, &[Open, Write, Allocate, Truncate, Sync, Rename]);
}

#[test]
fn a_file_that_cannot_grow_gives_back_what_it_got() {
    let folder = tempfile::tempdir().unwrap();
    let disk = RealDisk::open(folder.path()).unwrap();
    disk.resize(FileName::Spare, 4096).unwrap();
    let decide = |kind| if kind == Kind::Allocate { Outcome::Fail(libc::ENOSPC) } else { Outcome::Proceed };
    let result = intercept(folder.path().into(), decide, || disk.resize(FileName::Spare, 1 << 20));
    assert!(matches!(result, Err(WriteError::Full)));
    assert_eq!(disk.size(FileName::Spare).unwrap(), 4096);
}

/// A segment is synced even if its first write found no room, and there may be none for its name either.
#[test]
fn a_file_that_there_is_no_room_to_create_has_nothing_to_sync() {
    let folder = tempfile::tempdir().unwrap();
    let disk = RealDisk::open(folder.path()).unwrap();
    let decide = |kind| if kind == Kind::Open { Outcome::Fail(libc::ENOSPC) } else { Outcome::Proceed };
    assert!(intercept(folder.path().into(), decide, || disk.sync(FileName::Spare)).is_ok());
}
