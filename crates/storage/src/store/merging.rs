//! Adding lines to a `set-aside` or `unchecked` file, which may have some or all of them from an earlier try.
//!
//! The lines are kept in the order of their offsets, each once, and no record is ever taken out. The file is replaced whole,
//! so a crash leaves the old one or the new. Nothing is written unless a line is new.

use std::sync::Arc;

use tidelog_protocol::{Offset, PartitionId};

use crate::lines::{is_earlier_form, offset_of};
use crate::{Disk, Fatal, FileName, WriteError};

pub(super) const READ_BYTES: usize = 1 << 20;

pub(super) struct Merging {
    disk: Arc<dyn Disk>,
    file: FileName,
    draft: FileName,
    file_bytes: u64,
    /// Some of the file, and where that begins.
    window: (u64, Vec<u8>),
    /// How much of the file comes before the next line that may be added.
    passed: u64,
    /// How much of that is in the draft.
    copied: u64,
    /// What follows it there, and is not written yet.
    pending: Vec<u8>,
    written: u64,
    /// How many lines it has been given, new or not.
    records: u64,
}

impl Merging {
    pub fn set_aside(disk: Arc<dyn Disk>, partition: PartitionId) -> Result<Self, Fatal> {
        Self::begin(disk, FileName::SetAside(partition), FileName::SettingAside(partition))
    }

    pub fn unchecked(disk: Arc<dyn Disk>, partition: PartitionId) -> Result<Self, Fatal> {
        Self::begin(disk, FileName::Unchecked(partition), FileName::UncheckedDraft(partition))
    }

    fn begin(disk: Arc<dyn Disk>, file: FileName, draft: FileName) -> Result<Self, Fatal> {
        let (file_bytes, window, pending) = (disk.size(file)?, Default::default(), Vec::new());
        Ok(Self {
            disk,
            file,
            draft,
            file_bytes,
            window,
            passed: 0,
            copied: 0,
            pending,
            written: 0,
            records: 0,
        })
    }

    /// Their offsets must rise, from one call to the next too.
    pub fn add(&mut self, lines: &[u8]) -> Result<(), WriteError> {
        for line in lines.split_inclusive(|byte| *byte == b'\n') {
            self.records += 1;
            if !self.pass(offset_of(line), line)? {
                self.copy_up_to(self.passed)?;
                self.pending.extend(line);
            }
        }
        self.flush()
    }

    /// Leaves the file as it was.
    pub fn abandon(self) -> Result<(), WriteError> {
        if self.written > 0 { self.disk.remove(self.draft) } else { Ok(()) }
    }

    /// Says how many lines it was given.
    pub fn finish(mut self) -> Result<u64, WriteError> {
        if self.written + self.copied > 0 {
            self.copy_up_to(self.file_bytes)?;
            self.disk.sync(self.draft)?;
            self.disk.rename(self.draft, self.file).or_else(|error| self.give_up(error))?;
        }
        // An earlier try may have been killed just before this.
        if self.written + self.file_bytes > 0 {
            self.disk.sync_folder()?;
        }
        Ok(self.records)
    }

    /// Passes the file's lines up to and at `offset`, and says whether `line` is one of them. It replaces an earlier form of itself.
    fn pass(&mut self, offset: Option<Offset>, line: &[u8]) -> Result<bool, WriteError> {
        let mut is_there = false;
        while let Some(next) = self.next_line()?.filter(|next| offset_of(next) <= offset) {
            is_there |= next == line || is_earlier_form(line, next);
            let (is_replaced, bytes) = (is_earlier_form(next, line), next.len() as u64);
            if is_replaced {
                self.copy_up_to(self.passed)?;
                self.copied += bytes;
            }
            self.passed += bytes;
        }
        Ok(is_there)
    }

    fn next_line(&mut self) -> Result<Option<&[u8]>, Fatal> {
        let (at, window) = &mut self.window;
        loop {
            let (start, end) = ((self.passed - *at) as usize, *at + window.len() as u64);
            if let Some(last) = window[start..].iter().position(|byte| *byte == b'\n') {
                return Ok(Some(&window[start..=start + last]));
            }
            let more =
                if end < self.file_bytes { self.disk.read(self.file, end, READ_BYTES)? } else { Vec::new() };
            if more.is_empty() {
                return Ok(None);
            }
            window.drain(..start);
            window.extend(more);
            *at = self.passed;
        }
    }

    fn copy_up_to(&mut self, end: u64) -> Result<(), WriteError> {
        for at in (self.copied..end).step_by(READ_BYTES) {
            self.pending.extend(self.disk.read(self.file, at, READ_BYTES.min((end - at) as usize))?);
            self.flush()?;
        }
        self.copied = self.copied.max(end);
        Ok(())
    }

    fn flush(&mut self) -> Result<(), WriteError> {
        if !self.pending.is_empty() {
            // An earlier try may have left a longer one.
            if self.written == 0 && self.disk.size(self.draft)? > 0 {
                self.disk.remove(self.draft)?;
            }
            self.disk.write(self.draft, self.written, &self.pending).or_else(|error| self.give_up(error))?;
            self.written += std::mem::take(&mut self.pending).len() as u64;
        }
        Ok(())
    }

    /// Gives the draft's room back.
    fn give_up(&self, error: WriteError) -> Result<(), WriteError> {
        self.disk.remove(self.draft).and(Err(error))
    }
}

#[test]
fn a_record_is_there_once_whichever_builds_have_set_it_aside() {
    let (disk, id) = (Arc::new(crate::MemoryDisk::new()), PartitionId(1));
    let line = |offset, more| format!("{{\"partition\":1,\"offset\":{offset},\"key_seq\":7{more}}}\n");
    let lines = |offsets: std::ops::Range<u64>, more| offsets.map(|it| line(it, more)).collect::<String>();
    let mark = r#","key_seq_may_repeat":true"#;
    for added in [lines(0..4, ""), lines(0..1, mark), lines(2..3, mark), lines(0..4, "")] {
        let mut merging = Merging::set_aside(disk.clone(), id).unwrap();
        merging.add(added.as_bytes()).unwrap();
        merging.finish().unwrap();
    }
    let file = String::from_utf8(disk.read(FileName::SetAside(id), 0, usize::MAX).unwrap()).unwrap();
    assert_eq!(file, line(0, mark) + &line(1, "") + &line(2, mark) + &line(3, ""));
}
