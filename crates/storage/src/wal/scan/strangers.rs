//! Telling another node's write-ahead file from ours, where its writes do not say whose they are.

use std::ops::Range;

use tidelog_protocol::{NodeId, Version};

use super::{Extent, Scan};
use crate::Fatal;
use crate::basics::Basics;
use crate::wal::{Batch, Op, WalFile};

/// What a write says of whose it is. The writes themselves may take megabytes, and two are looked at in each file.
struct Names {
    /// Its last op, if that names a node.
    last: Option<Op>,
    is_nameless: bool,
}

impl From<Batch> for Names {
    fn from(Batch { mut ops, .. }: Batch) -> Self {
        let is_nameless = ops.iter().all(|op| op.owner().is_none());
        Self { last: ops.pop().filter(|op| op.owner().is_some()), is_nameless }
    }
}

impl Scan {
    /// The files that end in a write which names nobody, though `node` had by then begun to name itself in each.
    pub fn nameless(&self, node: NodeId) -> Result<Vec<WalFile>, Fatal> {
        let (oldest, newest) =
            (self.first_in_each_file(self.writes())?, self.first_in_each_file(self.writes().rev())?);
        let named = oldest.iter().chain(&newest).filter(|(.., it)| it.last == Some(Op::Owner(node)));
        let Some(named_from) = named.map(|(_, write, _)| *write).min() else { return Ok(Vec::new()) };
        let nameless = newest.iter().filter(|(_, write, it)| *write >= named_from && it.is_nameless);
        Ok(nameless.map(|(file, ..)| *file).collect())
    }

    /// A file that names nobody and is not `node`'s, before version 3.
    pub fn stray(&self, node: NodeId) -> Result<Option<WalFile>, Fatal> {
        self.out_of_place(node)?
            .map_or_else(|| self.nameless_in_a_named_run(node, false), |file| Ok(Some(file)))
    }

    /// One that is not `node`'s, unless a write that is lost was the start of a build that names nobody.
    pub fn unproven(&self, node: NodeId) -> Result<Option<WalFile>, Fatal> {
        self.nameless_in_a_named_run(node, true)
    }

    /// Whether the last whole write names nobody.
    pub fn ends_nameless(&self) -> Result<bool, Fatal> {
        Ok(self
            .find(self.found())?
            .is_some_and(|(it, _)| it.ops.last().is_none_or(|op| op.owner().is_none())))
    }

    /// The node may have gone back to a build that names nobody, but not without a start. So a nameless write is another's if
    /// its number is from a run that named `node`.
    fn nameless_in_a_named_run(&self, node: NodeId, past_gaps: bool) -> Result<Option<WalFile>, Fatal> {
        let mut ends = self.first_in_each_file(self.writes())?;
        ends.extend(self.first_in_each_file(self.writes().rev())?);
        let naming = Op::naming(node, Version::NONE);
        let named = Vec::from_iter(ends.iter().filter(|(.., it)| it.last.as_ref() == Some(&naming)));
        let nameless = Vec::from_iter(ends.iter().filter(|(.., it)| it.is_nameless));
        if named.is_empty() || nameless.is_empty() {
            return Ok(None);
        }
        let Some((noted_at, basics)) = self.newest_basics(node)? else { return Ok(None) };
        for (file, write, _) in nameless {
            for (_, other, _) in &named {
                let (first, last) = (*write.min(other), *write.max(other));
                // A start after the last basics would be in a write that is lost, and zeros leave no sign of damage.
                if basics.is_one_run(first, last)
                    && (past_gaps && write > other || self.has_all(first.max(noted_at)..last)?)
                    && !self.names(*file, node)?
                {
                    return Ok(Some(*file));
                }
            }
        }
        Ok(None)
    }

    /// Whether each of these writes is whole.
    fn has_all(&self, writes: Range<u64>) -> Result<bool, Fatal> {
        for write in writes {
            if self.find(write)?.is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The last basics of `node`, and their write.
    fn newest_basics(&self, node: NodeId) -> Result<Option<(u64, Basics)>, Fatal> {
        for (write, extent) in self.writes().rev() {
            for op in self.recover(write, &extent)?.into_iter().flat_map(|batch| batch.ops).rev() {
                if let Op::Basics(basics) = op
                    && basics.node == node
                {
                    return Ok(Some((write, basics)));
                }
            }
        }
        Ok(None)
    }

    /// For each file, the first of `writes` that is whole in it.
    fn first_in_each_file(
        &self,
        writes: impl Iterator<Item = (u64, Extent)>,
    ) -> Result<Vec<(WalFile, u64, Names)>, Fatal> {
        let mut found: Vec<(WalFile, u64, Names)> = Vec::new();
        for (write, extent) in writes {
            if found.iter().all(|(file, ..)| *file != extent.file) {
                found.extend(self.recover(write, &extent)?.map(|batch| (extent.file, write, batch.into())));
            }
        }
        Ok(found)
    }

    /// A file with writes that are needed, which never names `node` and has no place among the others: each of ours
    /// begins where another ends. No damage explains that, if it has the numbers of another's writes, or needs earlier
    /// ones of which there is no trace.
    fn out_of_place(&self, node: NodeId) -> Result<Option<WalFile>, Fatal> {
        let Some(needed) = self.needed() else { return Ok(None) };
        let firsts = self.first_in_each_file(self.writes().rev().filter(|(_, extent)| extent.at == 0))?;
        let lasts = self.first_in_each_file(self.writes().rev())?;
        for (file, last, _) in lasts.iter().filter(|(_, last, _)| needed.contains(last)) {
            let Some((_, first, _)) = firsts.iter().find(|(other, ..)| other == file) else { continue };
            let follows = lasts.iter().any(|(_, write, _)| write + 1 == *first);
            if follows || firsts.iter().any(|(_, write, _)| *write == last + 1) {
                continue;
            }
            let others = || self.writes().filter(|(_, extent)| extent.file != *file);
            // Zeros in place of a start leave no trace either. An operator is then asked.
            let may_follow_a_start =
                lasts.iter().any(|(_, write, _)| write + 2 == *first) && self.unproven(node)? == Some(*file);
            let is_alone = needed.start() < first
                && !may_follow_a_start
                && others().all(|(write, _)| write < *needed.start())
                && self.blemished.iter().all(|it| it == file);
            let twins = others().filter(|(write, _)| (first..=last).contains(&write));
            if (is_alone || !self.first_in_each_file(twins)?.is_empty()) && !self.names(*file, node)? {
                return Ok(Some(*file));
            }
        }
        Ok(None)
    }

    fn names(&self, file: WalFile, node: NodeId) -> Result<bool, Fatal> {
        for (write, extent) in self.writes().rev().filter(|(_, extent)| extent.file == file) {
            if self
                .recover(write, &extent)?
                .is_some_and(|it| it.ops.iter().any(|op| op.owner() == Some(node)))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn writes(&self) -> impl DoubleEndedIterator<Item = (u64, Extent)> {
        self.extents.iter().flat_map(|(write, all)| all.iter().map(move |it| (*write, *it)))
    }
}
