//! The face that a node sees.

use std::time::Duration;

use tidelog_protocol::{Instant, NodeId, Partition, PartitionId, Random};
use tidelog_storage::{Progress, Store, Upkeep};

use crate::lender::Lender;
use crate::message::{Message, Outbox};
use crate::puller::Puller;
use crate::scrubber::Scrubber;

/// How much of a node its archive may take.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Options {
    /// How fast this node copies from others, while its writes do not suffer for it.
    pub bytes_per_s: u64,
    /// How fast it reads, after a start, the files that may have been touched while it was down.
    pub check_bytes_per_s: u64,
    /// How much it then also reads of files that look untouched.
    pub spot_check_bytes: u64,
    /// How fast it checks its files from then on, at the least.
    pub scrub_bytes_per_s: u64,
    /// How much of that it may save up, and read faster.
    pub scrub_burst_bytes: u64,
    /// It goes faster if a round of all its files would take longer than this.
    pub scrub_round: Duration,
    /// The pause between one round of checking and the next.
    pub scrub_rest: Duration,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            bytes_per_s: 64 << 20,
            check_bytes_per_s: 256 << 20,
            spot_check_bytes: 512 << 20,
            scrub_bytes_per_s: 2 << 20,
            scrub_burst_bytes: 128 << 20,
            scrub_round: Duration::from_hours(7 * 24),
            scrub_rest: Duration::from_secs(20),
        }
    }
}

/// One node's archive. Give it a [`turn`](Self::turn) after any other call.
pub struct Archive {
    me: NodeId,
    puller: Puller,
    lender: Lender,
    scrubber: Scrubber,
    check_after: Instant,
    outbox: Outbox,
}

impl Archive {
    /// An archive that wants nothing yet, for a store that has just been opened.
    pub fn new(store: &mut Store, options: Options, random: Random) -> Self {
        Self {
            me: store.node(),
            puller: Puller::new(options.bytes_per_s, random),
            lender: Lender::default(),
            scrubber: Scrubber::new(&options, store),
            check_after: Instant(0),
            outbox: Vec::new(),
        }
    }

    /// Makes this node's file of the partition whole, from its other replicas: it is copied if the partition has ended
    /// and the file is not here, and repaired if it is damaged. Calling again replaces the list of them.
    ///
    /// A copy ends with [`Event::Sealed`](tidelog_storage::Event::Sealed), and takes the place of any log that the partition has here.
    ///
    /// A replica that `is_wiped` is asked only when the others have failed. Its old disk may yet be put back.
    pub fn want(&mut self, partition: &Partition, is_wiped: impl Fn(NodeId) -> bool) {
        let others = partition.replicas.iter().copied().filter(|source| *source != self.me);
        let (last_resorts, sources) = others.partition(|source| is_wiped(*source));
        self.puller.want(partition, sources, last_resorts);
    }

    /// Stops caring for a file that this node should no longer hold.
    pub fn forget(&mut self, partition: PartitionId) {
        self.puller.forget(partition);
    }

    /// A partition whose file is damaged. Answer with [`want`](Self::want) or [`forget`](Self::forget), now or
    /// later: it is lacking until then.
    pub fn next_damaged(&mut self) -> Option<PartitionId> {
        self.puller.next_unsourced()
    }

    /// The files that are damaged, and then those that are wanted and not here yet.
    pub fn lacking(&self) -> impl Iterator<Item = PartitionId> {
        self.puller.lacking()
    }

    /// Those of them that this disk has no room for, so that another node should be found.
    pub fn no_room_for(&self) -> impl Iterator<Item = PartitionId> {
        self.puller.no_room_for()
    }

    /// Whether the partition's file is known to be damaged.
    pub fn is_damaged(&self, partition: PartitionId) -> bool {
        self.puller.is_damaged(partition)
    }

    /// Present if the holders that answer cannot make this node's file of the partition whole. It goes on asking them.
    pub fn dead_end(&self, partition: PartitionId) -> Option<&crate::DeadEnd> {
        self.puller.dead_end(partition)
    }

    /// How many files have yet to be read, of those that may have been damaged while the node was down, and those that
    /// it was told to [`check_soon`](Self::check_soon).
    pub fn unchecked(&self) -> usize {
        self.scrubber.unchecked()
    }

    /// Reads a file through, since it may be about to become the only copy.
    pub fn check_soon(&mut self, partition: PartitionId) {
        self.scrubber.check_soon(partition);
    }

    /// How long the node's syncs now take. The check after a start slows down for them.
    pub fn on_sync_time(&mut self, sync_time: Duration) {
        self.scrubber.on_sync_time(sync_time);
    }

    /// A write that this node leads has waited so long for its commit. Copies slow down if they make that longer.
    pub fn on_commit(&mut self, waited: Duration) {
        self.puller.pace.on_commit(waited);
    }

    /// Handles a message from another node's archive.
    pub fn on_message(&mut self, from: NodeId, message: Message, store: &mut Store) {
        match message {
            Message::Ask(partition, part) => {
                self.lender.on_ask(from, partition, part, store, &mut self.outbox)
            }
            Message::Give(partition, part, bytes) => {
                if let Some(transfer) = self.puller.transfer(partition) {
                    transfer.on_give(from, part, bytes, store);
                }
            }
            Message::Decline(partition, part) => {
                if let Some(transfer) = self.puller.transfer(partition) {
                    transfer.on_decline(from, part);
                }
            }
        }
    }

    /// The store has the partition's sealed file.
    pub fn on_sealed(&mut self, partition: PartitionId) {
        self.puller.on_sealed(partition);
        if !self.is_damaged(partition) {
            self.scrubber.on_sealed(partition);
        }
    }

    /// The store has found the partition's file damaged.
    pub fn on_damaged(&mut self, partition: PartitionId) {
        self.puller.on_damaged(partition);
    }

    /// The store has done something that the archive asked for.
    pub fn on_upkeep(&mut self, now: Instant, upkeep: Upkeep) {
        match upkeep {
            Upkeep::Advanced(repair, progress) => {
                if progress == Progress::Finished {
                    self.scrubber.on_repaired(repair.partition());
                }
                self.puller.on_step(now, repair, progress);
            }
            Upkeep::Lent { ticket, result } => self.lender.on_read(ticket, result, &mut self.outbox),
            Upkeep::Glanced(glances) => self.scrubber.on_glances(&glances),
            Upkeep::Scrubbed(partition, step) => self.scrubber.on_step(now, partition, step),
        }
    }

    /// Does what is due, and says when more will be.
    pub fn turn(&mut self, now: Instant, store: &mut Store, out: &mut Vec<(NodeId, Message)>) -> Instant {
        out.append(&mut self.outbox);
        let check_at = if now < self.check_after { self.check_after } else { self.scrubber.turn(now, store) };
        self.puller.turn(now, store, out).min(check_at)
    }

    /// Reads no file just to check it before this time, as the disk has more urgent work. The last call counts.
    pub fn put_off_checking(&mut self, until: Instant) {
        self.check_after = until;
    }
}
