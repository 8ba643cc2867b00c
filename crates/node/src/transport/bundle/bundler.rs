//! Gathering one link's writes, and having them made into bundles.

use bytes::Bytes;
use tidelog_protocol::compression::Sampling;
use tidelog_protocol::frame_buffer::{PIECE_FROM_BYTES, SHARED_FROM_BYTES};
use tidelog_protocol::thresholds::Threshold;
use tidelog_protocol::wire::Writes;
use tidelog_protocol::work::Task;

use super::{Sender, writer, writes_in};
use crate::message::PeerMessage;

/// A larger bundle packs no better.
pub(super) const FULL_BYTES: Threshold = Threshold::new("a full bundle", 128, 96 << 10);
/// Beside a batch of this size, its head is not worth a copy.
const LARGE_BATCH_BYTES: usize = 2 << 10;

#[derive(Default)]
pub(in crate::transport) struct Bundler {
    /// Within a zone bytes are free, and compressing them would only cost time.
    pub crosses_zones: bool,
    sampling: Sampling,
    open: Vec<(Sender, Writes)>,
    open_bytes: usize,
    sealed: Vec<Task<Sealed>>,
    sealed_bytes: usize,
}

struct Sealed {
    bundle: Bytes,
    /// What has been learnt, if compression was tried.
    sampling: Option<Sampling>,
    /// The list that held its writes, for the next bundle.
    spare: Vec<(Sender, Writes)>,
}

impl Bundler {
    /// The size of the writes that it holds.
    pub fn bytes(&self) -> usize {
        self.open_bytes + self.sealed_bytes
    }

    pub fn is_empty(&self) -> bool {
        self.open.is_empty() && self.sealed.is_empty()
    }

    /// Takes `message` if that is writes, and says whether it has. Those that would gain too little for the copying are left
    /// to be sent from where they are.
    pub fn add(&mut self, message: &PeerMessage) -> bool {
        let Some((sender, writes)) = writes_in(message) else { return false };
        let bytes = writes.encoded.len();
        let is_bulk =
            || bytes >= SHARED_FROM_BYTES.get() && writes.batches().nth(bytes / LARGE_BATCH_BYTES).is_none();
        let gains_little = match self.crosses_zones {
            true => is_bulk() && !self.sampling.should_try(bytes),
            false => bytes >= PIECE_FROM_BYTES.get(),
        };
        if gains_little {
            return false;
        }
        self.open.push((sender, writes.clone()));
        self.open_bytes += bytes + writes.rows.shapes.bytes();
        if self.open_bytes >= FULL_BYTES.get() {
            self.seal();
        }
        true
    }

    /// Begins to make a bundle of the writes that have been added.
    pub fn seal(&mut self) {
        if self.open.is_empty() {
            return;
        }
        let (mut writes, bytes) = (std::mem::take(&mut self.open), std::mem::take(&mut self.open_bytes));
        let mut sampling = (self.crosses_zones && self.sampling.should_try(bytes)).then_some(self.sampling);
        self.sealed_bytes += bytes;
        self.sealed.push(Task::spawn(bytes, move || {
            let bundle = writer::write(&writes, sampling.as_mut());
            writes.clear();
            Sealed { bundle, sampling, spare: writes }
        }));
    }

    /// Gives the sealed bundles to `post`, in order. Returns the size of their writes.
    pub fn collect(&mut self, mut post: impl FnMut(&Bytes)) -> usize {
        // All began with the same knowledge, and the last is a scrap. So the first tells most.
        let mut learnt = None;
        for Sealed { bundle, sampling, spare } in self.sealed.drain(..).map(Task::join) {
            post(&bundle);
            learnt = learnt.or(sampling);
            if self.open.is_empty() {
                self.open = spare;
            }
        }
        self.sampling = learnt.unwrap_or(self.sampling);
        std::mem::take(&mut self.sealed_bytes)
    }
}
