//! Applying committed entries. Each block is parsed once, and the key table and the readers share what is unpacked of it.

use tidelog_consensus::Committed;
use tidelog_protocol::PartitionId;
use tidelog_protocol::thresholds::Threshold;

use super::Replica;
use crate::appender::Appender;
use crate::state::{Command, State, UNREADABLE, committed_block};
use crate::{CommittedBlock, Effect};

/// Replaying a record with a `key_seq` takes a look into a large table, however small the record. Counted as at least
/// this much, one or two records of each key bring a snapshot.
const KEYED_RECORD_WEIGHT_BYTES: u64 = 128;
/// A key's first record counts so many times more, since the table must grow. Half as many keys again bring a snapshot.
const NEW_KEY_WEIGHT: u64 = 2;
/// Its block must be unpacked too. So it counts as at least its unpacked size over this, however well it has compressed.
const UNPACKING_DIVISOR: u64 = 4;
/// The log limits a turn's entries by their stored size. Beyond this, their unpacked frames are not kept for readers.
const MAX_UNPACKED_BYTES: Threshold = Threshold::new("unpacked frames", 256, 4 << 20);

/// One turn's entries, on their way into the state.
pub(super) struct Applying<'a> {
    partition: PartitionId,
    state: &'a mut State,
    appender: Option<&'a mut Appender>,
    effects: &'a mut Vec<Effect>,
    unpacked_bytes: usize,
    pub phase_may_have_changed: bool,
    /// What replaying them would cost beyond their stored size.
    pub key_work: u64,
    /// The size of those that hand on a parent's tables. They cost no more to replay than a snapshot does to load.
    pub inherited_bytes: u64,
}

impl<'a> Applying<'a> {
    pub fn new(
        (partition, state): (PartitionId, &'a mut State),
        appender: Option<&'a mut Appender>,
        effects: &'a mut Vec<Effect>,
    ) -> Self {
        Self {
            partition,
            state,
            appender,
            effects,
            unpacked_bytes: 0,
            phase_may_have_changed: false,
            key_work: 0,
            inherited_bytes: 0,
        }
    }

    /// Says how many bytes of it are unpacked.
    pub fn take_in(&mut self, committed: Committed<'_>) -> usize {
        let Committed::Entry { position, command, block: stored } = committed else {
            self.state.take_in(committed);
            return 0;
        };
        let unpacked_before = self.unpacked_bytes;
        let (command_bytes, command) = (command.len(), Command::decode(command).expect(UNREADABLE));
        if matches!(command, Command::Inherit(_)) {
            self.inherited_bytes += command_bytes as u64;
        }
        self.phase_may_have_changed |= !command.is_append();
        let own = self.appender.as_mut().and_then(|appender| appender.take_block(position));
        let block = own.or_else(|| committed_block(stored));
        let (saved_before, keys_before) = (self.state.keys.saved_count(), self.state.keys.len());
        self.state.apply(position, command, block.as_deref());
        let keyed_records = self.state.keys.saved_count().saturating_sub(saved_before);
        if let Some(mut block) = block {
            if keyed_records > 0 {
                let new_keys = (self.state.keys.len() - keys_before) as u64;
                let work = ((keyed_records + new_keys * NEW_KEY_WEIGHT) * KEYED_RECORD_WEIGHT_BYTES)
                    .max(block.counted_bytes() / UNPACKING_DIVISOR);
                self.key_work += work.saturating_sub(stored.len() as u64);
            }
            debug_assert!(block.bytes() == stored, "a position names one entry");
            self.unpacked_bytes += block.unpacked_bytes();
            if self.unpacked_bytes > MAX_UNPACKED_BYTES.get() {
                block.forget_unpacked();
            }
            self.effects.push(Effect::Committed(CommittedBlock::new(self.partition, block)));
        }
        self.unpacked_bytes - unpacked_before
    }
}

impl Replica {
    /// Whether it leads, and must roll before its records can be dated by this clock again.
    pub fn dates_far_ahead(&self, wall: tidelog_protocol::Timestamp) -> bool {
        self.lead.as_ref().is_some_and(|lead| lead.appender.dates_far_ahead(&self.state, wall))
    }

    /// The memory that records hold outside the log: waiting requests, and the unpacked frames of entries in flight.
    pub fn held_bytes(&self) -> usize {
        self.waiting_bytes + self.lead.as_ref().map_or(0, |lead| lead.appender.unpacked_bytes())
    }
}
