//! Rebuilding a partition's state from its sealed file, so that the partition can end at an earlier entry.

use bytes::Bytes;
use tidelog_block::{Block, is_packed};
use tidelog_consensus::{Committed, owners_entry};
use tidelog_protocol::{Ending, LogPosition, ProducerId, codec};
use tidelog_storage::{Entry, Replayer};

use crate::Spec;
use crate::state::{Command, Phase, State};

/// The state that the start of a sealed file builds.
pub struct FileReplay {
    state: State,
    position: LogPosition,
    has_heirs: bool,
}

impl FileReplay {
    /// The state before the first entry. If the partition `has_heirs`, its file has its slots' table too.
    pub fn new(spec: &Spec, has_heirs: bool) -> Self {
        Self { state: State::new(spec), position: LogPosition::default(), has_heirs }
    }

    /// The file may be another cluster's, and the state asserts that its entries follow each other.
    fn fits(&self, command: &[u8], block: &[u8]) -> bool {
        let State { phase, next_offset, .. } = &self.state;
        let parsed = Block::parse(block).ok().filter(|it| it.verify().is_ok());
        match codec::decode(command) {
            _ if parsed.is_none() && is_packed(block) => false,
            Ok(Command::Open(..)) => *phase == Phase::Reserved,
            Ok(command) if command.is_append() => {
                *phase == Phase::Open && parsed.is_none_or(|it| it.first_offset() == *next_offset)
            }
            decoded => decoded.is_ok(),
        }
    }
}

impl Replayer for FileReplay {
    fn apply(&mut self, entry: &Entry) -> bool {
        if let Some(committed @ Committed::Entry { command, block, .. }) = owners_entry(entry) {
            if !self.fits(command, block) {
                return false;
            }
            self.state.take_in(committed);
        }
        self.position = LogPosition { term: entry.term, index: entry.index };
        true
    }

    fn ending(&self) -> Ending {
        self.state.ending(self.position)
    }

    fn into_tables(mut self) -> (Vec<(ProducerId, u64)>, Bytes) {
        let producers = self.state.producers.iter().collect();
        (producers, if self.has_heirs { self.state.into_inheritance() } else { self.state.take_tables() })
    }
}
