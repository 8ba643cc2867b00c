//! Freeing large files a little at a time.
//!
//! A file system that is mounted with `discard` trims a deleted file at once, and the device's writes wait behind
//! that. Retention and archiving remove gigabytes together. So such a file is only renamed, and a thread then cuts it
//! down in steps. None of this bears on safety: whatever fails here leaves a file that the next start tries again.

#![allow(clippy::disallowed_methods, reason = "only the real disk has trash")]

use std::collections::VecDeque;
use std::fs::{self, File, Metadata, OpenOptions};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Instant;
use std::{io, thread};

const PREFIX: &str = "trash-";
const STEP_BYTES: u64 = 4 << 20;
/// After each step it rests for this many times as long, so it keeps up best where freeing is cheap.
const REST: u32 = 15;
/// It does not rest while the trash is more than one part in this many of the free room.
const FREE_ROOM_DIVISOR: u64 = 8;

/// A folder's trash. Its thread ends once this is dropped and no trash is left.
pub struct Trash(Sender<(PathBuf, u64)>);

impl Trash {
    /// Carries on with whatever an earlier run has left in `folder`.
    pub fn open(folder: &Path) -> io::Result<Self> {
        let ((sender, files), handle) = (mpsc::channel(), File::open(folder)?);
        for file in fs::read_dir(folder)?.flatten().filter(is_trash) {
            let _ = sender.send((file.path(), file.metadata().map_or(0, |it| it.len())));
        }
        thread::Builder::new().name("trash".into()).spawn(move || empty(&handle, &files))?;
        Ok(Self(sender))
    }

    /// Removes a file, as far as its name goes.
    pub fn remove(&self, path: &Path) -> io::Result<()> {
        let file = fs::symlink_metadata(path)?;
        if !is_worth_cutting(&file) {
            return fs::remove_file(path);
        }
        let renamed = path.with_file_name(format!("{PREFIX}{}", file.ino()));
        // A new name may need room, which a removal must not.
        match fs::rename(path, &renamed) {
            Ok(()) => self.0.send((renamed, file.len())).or_else(|unsent| fs::remove_file(unsent.0.0)),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Err(error),
            Err(_) => fs::remove_file(path),
        }
    }
}

pub fn is_trash(file: &fs::DirEntry) -> bool {
    file.file_name().to_str().is_some_and(|name| name.starts_with(PREFIX))
}

/// Cutting a file that has another link, such as a backup's, would cut that too.
fn is_worth_cutting(file: &Metadata) -> bool {
    file.is_file() && file.nlink() == 1 && file.blocks() * 512 > STEP_BYTES
}

fn empty(folder: &File, files: &Receiver<(PathBuf, u64)>) {
    let mut waiting = VecDeque::new();
    while let Some((path, _)) = waiting.pop_front().or_else(|| files.recv().ok()) {
        let other_bytes = || {
            waiting.extend(files.try_iter());
            waiting.iter().map(|(_, bytes)| bytes).sum()
        };
        // A crash must not bring it back, cut, under its old name.
        let _ = folder.sync_all().and_then(|()| cut_down(&path, other_bytes));
        let _ = fs::remove_file(path);
    }
}

fn cut_down(path: &Path, mut other_bytes: impl FnMut() -> u64) -> io::Result<()> {
    if !is_worth_cutting(&fs::symlink_metadata(path)?) {
        return Ok(());
    }
    let file = OpenOptions::new().write(true).open(path)?;
    for step in (0..file.metadata()?.len().div_ceil(STEP_BYTES)).rev() {
        let (began, bytes) = (Instant::now(), step * STEP_BYTES);
        file.set_len(bytes)?;
        let (took, room) = (began.elapsed(), rustix::fs::fstatvfs(&file)?);
        if (bytes + other_bytes()) * FREE_ROOM_DIVISOR < room.f_bavail * room.f_frsize {
            thread::sleep(took * REST);
        }
    }
    Ok(())
}
