//! Makes system calls on files fail, from outside the code under test.
//!
//! A seccomp filter stops each such call, and another thread decides what becomes of it. The filter is inherited,
//! so it works as well on a whole process, and it sees calls that bypass the C library.

#![allow(unsafe_code, reason = "seccomp has no safe interface")]
#![allow(clippy::disallowed_methods, reason = "it needs real threads")]
#![allow(dead_code, reason = "each test uses its own part of this")]

use std::ffi::{CStr, OsStr};
use std::fs::{self, File};
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::mpsc;
use std::{io, thread};

use libc::{c_long, seccomp_notif, seccomp_notif_resp, sock_filter};

/// What a call does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Open,
    Examine,
    List,
    Lock,
    Read,
    Write,
    Allocate,
    Truncate,
    Sync,
    Rename,
    Remove,
    Measure,
    Stamp,
}

/// What becomes of a call.
pub enum Outcome {
    Proceed,
    /// It reports success and does nothing.
    Skip,
    /// It fails with this error. If that is a lack of room, the first half of it has been done.
    Fail(i32),
    /// It never returns. Other calls go on.
    Hang,
}

/// Which argument of a call says what file it is about.
#[derive(Clone, Copy)]
enum Target {
    Descriptor,
    Path(usize),
}

const CALLS: &[(c_long, Kind, Target)] = &[
    (libc::SYS_openat, Kind::Open, Target::Path(1)),
    (libc::SYS_statx, Kind::Examine, Target::Path(1)),
    (libc::SYS_getdents64, Kind::List, Target::Descriptor),
    (libc::SYS_flock, Kind::Lock, Target::Descriptor),
    (libc::SYS_pread64, Kind::Read, Target::Descriptor),
    (libc::SYS_pwrite64, Kind::Write, Target::Descriptor),
    (libc::SYS_fallocate, Kind::Allocate, Target::Descriptor),
    (libc::SYS_ftruncate, Kind::Truncate, Target::Descriptor),
    (libc::SYS_fsync, Kind::Sync, Target::Descriptor),
    (libc::SYS_fdatasync, Kind::Sync, Target::Descriptor),
    (libc::SYS_fstatfs, Kind::Measure, Target::Descriptor),
    (libc::SYS_fchmod, Kind::Stamp, Target::Descriptor),
    (libc::SYS_utimensat, Kind::Stamp, Target::Descriptor),
    (libc::SYS_renameat, Kind::Rename, Target::Path(1)),
    (libc::SYS_unlinkat, Kind::Remove, Target::Path(1)),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_open, Kind::Open, Target::Path(0)),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_rename, Kind::Rename, Target::Path(0)),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_unlink, Kind::Remove, Target::Path(0)),
];

/// Runs `work`. Every call that it, or a process that it starts, makes on a file in `folder` is put to `decide`.
pub fn intercept<T: Send>(
    folder: PathBuf,
    mut decide: impl FnMut(Kind) -> Outcome + Send + 'static,
    work: impl FnOnce() -> T + Send,
) -> T {
    let (installed, listener) = mpsc::channel();
    let folder = folder.canonicalize().unwrap();
    thread::spawn(move || {
        let listener = listener.recv().unwrap();
        while let Some(call) = next_call(&listener) {
            let ours = describe(&call).filter(|(_, path)| path.starts_with(&folder));
            answer(&listener, &call, ours.map_or(Outcome::Proceed, |(kind, _)| decide(kind)));
        }
    });
    // A filter cannot be removed, so it gets a thread of its own.
    let filtered = || {
        installed.send(install_filter()).unwrap();
        work()
    };
    thread::scope(|scope| scope.spawn(filtered).join()).unwrap_or_else(|it| std::panic::resume_unwind(it))
}

fn install_filter() -> OwnedFd {
    let op = |code: u32, k: u32, jf| sock_filter { code: code as u16, jt: 0, jf, k };
    let mut filter = vec![op(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, 0)];
    for (number, ..) in CALLS {
        filter.push(op(libc::BPF_JMP | libc::BPF_JEQ, *number as u32, 1));
        filter.push(op(libc::BPF_RET, libc::SECCOMP_RET_USER_NOTIF, 0));
    }
    filter.push(op(libc::BPF_RET, libc::SECCOMP_RET_ALLOW, 0));
    let program = libc::sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr() };
    // SAFETY: the program outlives the call, which returns a descriptor that nobody else owns.
    unsafe {
        libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
        let (mode, flags) = (libc::SECCOMP_SET_MODE_FILTER, libc::SECCOMP_FILTER_FLAG_NEW_LISTENER);
        let listener = libc::syscall(libc::SYS_seccomp, mode, flags, &program);
        assert!(listener >= 0, "this test needs seccomp: {}", io::Error::last_os_error());
        OwnedFd::from_raw_fd(listener as i32)
    }
}

/// `None` once everything that had the filter has ended.
fn next_call(listener: &OwnedFd) -> Option<seccomp_notif> {
    let mut ready = libc::pollfd { fd: listener.as_raw_fd(), events: libc::POLLIN, revents: 0 };
    while ready.revents & libc::POLLHUP == 0 {
        // SAFETY: both calls get the structures that they expect, and all zeros is a valid notification.
        unsafe {
            let mut call: seccomp_notif = std::mem::zeroed();
            if libc::poll(&mut ready, 1, -1) == 1
                && ready.revents & libc::POLLIN != 0
                && libc::ioctl(ready.fd, libc::SECCOMP_IOCTL_NOTIF_RECV, &mut call) == 0
            {
                return Some(call);
            }
        }
    }
    None
}

fn answer(listener: &OwnedFd, call: &seccomp_notif, outcome: Outcome) {
    let (error, flags) = match outcome {
        Outcome::Proceed => (0, libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32),
        Outcome::Skip => (0, 0),
        Outcome::Hang => return,
        Outcome::Fail(error) => (-error, 0),
    };
    if error == -libc::ENOSPC {
        do_first_half(call).unwrap();
    }
    let response = seccomp_notif_resp { id: call.id, val: 0, error, flags };
    // SAFETY: it is the structure that this request expects. The request fails only if the caller has been killed.
    unsafe { libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_SEND, &response) };
}

fn describe(call: &seccomp_notif) -> Option<(Kind, PathBuf)> {
    let (_, kind, target) = CALLS.iter().find(|(number, ..)| *number == c_long::from(call.data.nr))?;
    if let Target::Path(argument) = target {
        let text = read_memory(call, call.data.args[*argument], 512).ok()?;
        let path = CStr::from_bytes_until_nul(&text).ok()?.to_bytes();
        if !path.is_empty() {
            return Some((*kind, OsStr::from_bytes(path).into()));
        }
    }
    Some((*kind, fs::read_link(descriptor_of(call)).ok()?))
}

fn do_first_half(call: &seccomp_notif) -> io::Result<()> {
    let file = || File::options().write(true).open(descriptor_of(call));
    match (c_long::from(call.data.nr), call.data.args) {
        (libc::SYS_pwrite64, [_, bytes, length, at, ..]) => {
            file()?.write_all_at(&read_memory(call, bytes, length as usize / 2 / 512 * 512)?, at)
        }
        (libc::SYS_fallocate, [_, _, _, length, ..]) => {
            let file = file()?;
            let half_way = file.metadata()?.len().midpoint(length);
            Ok(rustix::fs::fallocate(&file, rustix::fs::FallocateFlags::empty(), 0, half_way)?)
        }
        _ => Ok(()),
    }
}

fn descriptor_of(call: &seccomp_notif) -> String {
    format!("/proc/{}/fd/{}", call.pid, call.data.args[0] as i32)
}

fn read_memory(call: &seccomp_notif, at: u64, bytes: usize) -> io::Result<Vec<u8>> {
    let mut read = vec![0; bytes];
    let count = File::open(format!("/proc/{}/mem", call.pid))?.read_at(&mut read, at)?;
    read.truncate(count);
    Ok(read)
}
