//! Messages that wait for a peer, already laid out as the frames that will carry them.
//!
//! Records are copied once, into a parcel, which then goes to the network as it is. Parcels are kept small
//! so that the receiver finds most of them whole in one read, and need not copy them together.

use bytes::Bytes;
use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::{codec, frame};

use crate::message::{Envelope, PeerMessage};

/// A parcel of this size takes no more messages.
const FULL_BYTES: usize = 64 << 10;
/// What is left free at the front of each, for the frame's header and the longest envelope.
const HEADROOM_BYTES: usize = 256;

#[derive(Default)]
pub(super) struct Parcels {
    full: Vec<Vec<u8>>,
    open: Vec<u8>,
    bytes: usize,
}

impl Parcels {
    /// The size of the messages.
    pub fn len(&self) -> usize {
        self.bytes
    }

    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    pub fn clear(&mut self) {
        *self = Self::default();
    }

    pub fn add(&mut self, message: &PeerMessage) {
        let before = self.open.len().max(HEADROOM_BYTES);
        // Growing by doubling would copy a large message again, and leave half the memory unused.
        let size = codec::encoded_bytes(message);
        if size >= FULL_BYTES / 2 {
            self.open.reserve_exact(before + size - self.open.len());
        }
        self.open.resize(before, 0);
        codec::encode_into(message, &mut self.open);
        self.bytes += size;
        if self.open.len() >= FULL_BYTES {
            self.full.push(std::mem::take(&mut self.open));
        }
    }

    /// Sends them all, each under `envelope`. If there are none, the envelope goes by itself.
    pub fn send(&mut self, mut envelope: Envelope, conn: ConnId, net: &mut dyn Network) {
        let has_rest = self.full.is_empty() || !self.open.is_empty();
        for parcel in self.full.drain(..) {
            net.send_frame(conn, frame_of(parcel, &codec::encode(&envelope)));
            envelope.timing = None;
        }
        if has_rest && let Some(out) = net.outbox(conn) {
            frame::write_with(out, |body| {
                codec::encode_into(&envelope, body);
                body.extend_from_slice(self.open.get(HEADROOM_BYTES..).unwrap_or_default());
            });
        }
        self.open.clear();
        self.bytes = 0;
    }
}

fn frame_of(mut parcel: Vec<u8>, envelope: &[u8]) -> Bytes {
    let body_at = HEADROOM_BYTES - envelope.len();
    let frame_at = body_at - frame::HEADER_BYTES;
    parcel[body_at..HEADROOM_BYTES].copy_from_slice(envelope);
    frame::fill_header(&mut parcel[frame_at..]);
    Bytes::from(parcel).slice(frame_at..)
}
