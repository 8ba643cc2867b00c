//! Compressing records for one reader, where its link costs more than the node's time.
//!
//! That takes up to a microsecond a record, which is ten times the rest of a push. So it is done only across zones and on a
//! link that is full, and only so much in each turn. Frames that are stored compressed go as they are to any reader.

use tidelog_protocol::compression::{self, Sampling};
use tidelog_protocol::thresholds::Threshold;
use tidelog_protocol::wire::Parcel;
use tidelog_protocol::{FastMap, StreamId};

/// About 5 ms of a turn, for which writes wait. The rest is sent plain.
const MOST_BYTES_A_TURN: Threshold = Threshold::new("compression for readers", 256, 1 << 20);

/// Whether a parcel's bytes are so near its `credit` that they cannot be rows or compressed frames for the most part.
pub(super) fn is_mostly_plain(bytes: &[u8], credit: usize) -> bool {
    bytes.len() > credit * 2 / 3
}

/// What all of a node's readers share.
#[derive(Default)]
pub(super) struct Packing {
    bytes_this_turn: usize,
    packed: Vec<u8>,
    /// A subscription to history may get only one page, which is too few to learn from.
    samplings: FastMap<Option<StreamId>, Sampling>,
    /// What a stream begins with. A fork that packs nothing must not take its old knowledge back to the others.
    first_sampling: Sampling,
}

impl Packing {
    pub fn end_turn(&mut self) {
        self.bytes_this_turn = 0;
    }

    /// One for a task that serves readers of `stream`. What it learns comes back with [`merge`](Self::merge).
    pub fn fork(&self, stream: Option<StreamId>) -> Self {
        Self { first_sampling: self.samplings.get(&stream).copied().unwrap_or_default(), ..Self::default() }
    }

    pub fn merge(&mut self, fork: Self) {
        self.samplings.extend(fork.samplings);
        self.bytes_this_turn += fork.bytes_this_turn;
    }

    /// The stream has no readers left.
    pub fn forget(&mut self, stream: Option<StreamId>) {
        self.samplings.remove(&stream);
    }

    /// `plain` compressed, if there is time and it shrinks.
    pub fn pack(&mut self, plain: &[u8], stream: Option<StreamId>) -> Option<&[u8]> {
        let sampling = self.samplings.entry(stream).or_insert(self.first_sampling);
        if self.bytes_this_turn >= MOST_BYTES_A_TURN.get()
            || plain.len() > Parcel::MAX_CREDIT
            || !sampling.should_try(plain.len())
        {
            return None;
        }
        self.bytes_this_turn += plain.len();
        self.packed.clear();
        compression::compress_sampled(plain, sampling, &mut self.packed).then_some(&self.packed)
    }
}

#[test]
fn noise_is_seldom_tried_though_each_turn_has_a_task_that_packs_nothing() {
    let (mut packing, noise, mut tries) = (Packing::default(), super::tests::noise(1000), 0);
    for _ in 0..640 {
        let [mut far, near] = [(); 2].map(|()| packing.fork(None));
        assert!(far.pack(&noise, None).is_none());
        tries += far.bytes_this_turn / noise.len();
        [far, near].into_iter().for_each(|fork| packing.merge(fork));
        packing.end_turn();
    }
    assert!((10..20).contains(&tries), "{tries}");
}
