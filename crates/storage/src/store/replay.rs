//! Rebuilding the logs from the write-ahead log, around whatever is missing from it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tidelog_protocol::{LogId, LogPosition, NodeId, marks};

use crate::basics::Basics;
use crate::content::{Content, Image, Outline};
use crate::region::Chunk;
use crate::wal::{Entries, Op, Pin, Scan, Subject, Written};
use crate::{Entry, Fatal, Options};

#[derive(Default)]
pub struct Replay {
    pub basics: Option<Basics>,
    pub logs: BTreeMap<LogId, Content>,
    /// For each subject, the write that last checkpointed it and how far into the replay that was.
    pub pins: BTreeMap<Subject, (u64, u64)>,
    pub travelled_bytes: u64,
    /// Each node that some write has named, and the last write that did.
    pub owners: BTreeMap<NodeId, u64>,
    /// Some write has ended with its node's id.
    pub has_named_writes: bool,
    /// The last write that was needed and could not be read.
    pub last_lost: Option<u64>,
    /// Notes that outlived the basics that they belong with.
    pub stray_notes: BTreeMap<String, Bytes>,
    /// The chunks that were placed and not settled, which is where the out-of-line entries are.
    pub placed: BTreeMap<LogId, Vec<Chunk>>,
    /// The last entry that each log had while it knew of no later term, as of its latest change of term.
    pub had_in_its_term: BTreeMap<LogId, LogPosition>,
    /// Logs whose list of chunks has a gap. To go on would mean reading every later chunk into memory.
    cut_off: BTreeSet<LogId>,
    /// Entries that followed on from nothing that was known, by index. A later outline may take them up.
    loose: BTreeMap<LogId, BTreeMap<u64, Entry>>,
    /// Each write so far, and how far into the replay it was.
    starts: Vec<(u64, u64)>,
}

impl Replay {
    pub fn run(scan: &Scan, options: &Options) -> Result<Self, Fatal> {
        let (mut replay, mut located) = (Self::default(), Vec::new());
        for write in scan.needed().into_iter().flatten() {
            match scan.read(write)? {
                Some((batch, Written { disk_bytes, entries })) => {
                    replay.starts.push((write, replay.travelled_bytes));
                    located.extend(entries);
                    for op in batch.ops {
                        // A log that is made again may have other entries at the same positions.
                        if let Op::Remove(removed) = op {
                            located.retain(|(log, ..)| *log != removed);
                        }
                        replay.apply(write, op, options);
                    }
                    replay.travelled_bytes += disk_bytes;
                }
                None => {
                    marks::reached("storage: write lost from the middle of the log");
                    replay.last_lost = Some(write);
                }
            }
        }
        for (log, position, location) in located {
            replay.logs.entry(log).and_modify(|content| content.tail.locate(position, location));
        }
        (replay.loose, replay.starts) = Default::default();
        Ok(replay)
    }

    /// Whether a lost write may have changed the log since it was last checkpointed.
    pub fn is_touched(&self, log: LogId) -> bool {
        let checkpointed = self.pins.get(&Subject::Log(log)).map_or(0, |(write, _)| *write);
        self.last_lost.is_some_and(|lost| lost > checkpointed)
    }

    fn apply(&mut self, write: u64, op: Op, options: &Options) {
        let owner = op.owner();
        self.owners.extend(owner.map(|node| (node, write)));
        match op {
            Op::Basics(basics) => {
                self.pins.insert(Subject::Basics, (write, self.travelled_bytes));
                self.basics = Some(basics);
            }
            Op::Owner(_) => self.has_named_writes = true,
            Op::Note(..) if owner.is_some() => {}
            Op::Note(key, value) => {
                self.basics
                    .as_mut()
                    .map_or(&mut self.stray_notes, |basics| &mut basics.notes)
                    .insert(key, value);
            }
            Op::References(partition, references) => {
                self.basics.iter_mut().for_each(|basics| basics.set_references(partition, references))
            }
            Op::Log(log, image) => {
                self.pins.insert(Subject::Log(log), (write, self.travelled_bytes));
                self.forget(log);
                self.logs.insert(log, (*image).into());
            }
            Op::Outline { log, outline, last_index, since } => {
                let start = self.starts.get(self.starts.partition_point(|(write, _)| *write < since));
                self.pins.insert(Subject::Log(log), (since, start.map_or(0, |(_, bytes)| *bytes)));
                self.take_outline(log, *outline, last_index);
            }
            Op::Remove(log) => {
                self.pins.remove(&Subject::Log(log));
                self.forget(log);
            }
            Op::Placed(log, chunks) => self.on_placed(log, chunks),
            Op::Settled { log, first, last_term, chunks } => self.settle(log, first, last_term, chunks),
            Op::Append { log, previous_term, committed, entries } => {
                self.append(write, log, previous_term, committed, entries)
            }
            Op::HardState(log, hard_state) => {
                self.had_in_its_term
                    .extend(self.logs.get(&log).and_then(|it| Some((log, it.last_of_its_term()?))));
                self.change(log, |content| content.outline.hard_state = hard_state)
            }
            Op::Demoted(log, demoted) => self.change(log, |content| content.outline.demoted = demoted),
            Op::Snapshot(log, snapshot) => self.change(log, |content| {
                let trims = !matches!(log, LogId::Partition(_));
                if content.has(snapshot.position) {
                    content.adopt(snapshot, trims.then_some(options));
                } else if trims {
                    content.reset(Some(snapshot));
                }
            }),
        }
    }

    /// Some of its entries are missing if a write is lost, or if a later checkpoint has made their writes needless.
    fn take_outline(&mut self, log: LogId, outline: Outline, last_index: u64) {
        let (earlier, mut loose) = (self.logs.remove(&log), self.loose.remove(&log).unwrap_or_default());
        self.forget(log);
        let mut loose = loose.split_off(&(outline.settled() + 1));
        let is_current = |entry: &&Entry| outline.term(entry.index) == Some(entry.term);
        for Content { tail, .. } in earlier.iter() {
            let known = tail.between(tail.before(), tail.last_index()).filter(is_current);
            loose.extend(known.filter(|it| it.index > outline.settled()).map(|it| (it.index, it.clone())));
        }
        let find = |index| loose.remove(&index).filter(|entry| is_current(&entry));
        let entries = (outline.settled() + 1..=last_index).map_while(find).collect();
        let last = LogPosition { term: outline.term(last_index).unwrap_or(0), index: last_index };
        let mut content = Content::from(Image { outline, entries });
        if content.tail.last_index() < last_index {
            marks::reached("storage: a checkpoint's entries were missing");
            content.outline.lost.note(last, content.outline.committed);
            content.outline.demoted = true;
            content.cut_short(content.tail.last_index());
            self.loose.insert(log, loose);
        } else {
            marks::reached("storage: a checkpoint's entries were found in earlier writes");
        }
        self.logs.insert(log, content);
    }

    /// Entries that follow a gap are not added, but the log remembers that it had them.
    fn append(&mut self, write: u64, log: LogId, previous_term: u64, committed: u64, mut entries: Entries) {
        let (is_cut_off, here) =
            (self.cut_off.contains(&log), Pin { write, travelled_bytes: self.travelled_bytes });
        self.change(log, |content| {
            let term_before = entries.first().and_then(|first| content.term_before(first.index));
            if !is_cut_off && term_before == Some(previous_term) {
                let first_index = entries[0].index;
                entries.drain(..).for_each(|entry| content.append(entry));
                content.tail.on_appended(first_index, here);
                content.commit_to(committed);
            } else if let Some(last) = entries.last() {
                content.outline.lost.note(LogPosition { term: last.term, index: last.index }, committed);
            } else if content.has(LogPosition { term: previous_term, index: committed }) {
                content.commit_to(committed);
            }
        });
        if matches!(log, LogId::Partition(_)) && !entries.is_empty() {
            self.loose.entry(log).or_default().extend(entries.into_iter().map(|entry| (entry.index, entry)));
        }
    }

    fn settle(&mut self, log: LogId, first: usize, last_term: u64, chunks: Vec<Chunk>) {
        let (Some(content), Some(last)) = (self.logs.get_mut(&log), chunks.last()) else { return };
        let end = LogPosition { term: last_term, index: last.last_index };
        if content.outline.chunks.len() != first
            || end.index <= content.outline.settled()
            || !content.has(end)
        {
            self.cut_off.insert(log);
            return;
        }
        content.settle(chunks);
        self.placed.entry(log).or_default().retain(|chunk| chunk.last_index > end.index);
    }

    /// If the log has been cut off, only the chunks that begin within it can be of use.
    fn on_placed(&mut self, log: LogId, chunks: Vec<Chunk>) {
        let (Some(content), placed) = (self.logs.get(&log), self.placed.entry(log).or_default()) else {
            return;
        };
        let is_covered = placed.last().is_some_and(|chunk| chunk.last_index >= content.tail.last_index());
        if !(is_covered && self.cut_off.contains(&log)) {
            placed.extend(chunks);
        }
    }

    fn forget(&mut self, log: LogId) {
        self.logs.remove(&log);
        self.loose.remove(&log);
        self.placed.remove(&log);
        self.cut_off.remove(&log);
        self.had_in_its_term.remove(&log);
    }

    /// An op for an unknown log is from before its checkpoint, unless that was in a lost write.
    fn change(&mut self, log: LogId, change: impl FnOnce(&mut Content)) {
        if self.last_lost.is_some() {
            self.logs.entry(log).or_insert_with(|| Image::default().into());
        }
        self.logs.get_mut(&log).map(change);
    }
}
