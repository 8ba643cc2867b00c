//! Compressing an answer that may leave its zone, where a byte costs a hundred times the processor time that saves it.

use kafka_protocol::messages::fetch_response::FetchableTopicResponse;

use crate::clients::table::Quirk;
use crate::context::Context;
use crate::records::{self, Codec};

/// By an older fetch a consumer says that it does not read zstd.
const FIRST_FETCH_WITH_ZSTD: i16 = 10;
/// A shorter batch gains little, and a codec takes microseconds just to start.
const MIN_BYTES: usize = 1 << 10;
/// After so many batches of a topic that do not shrink, the rest of that answer's are not tried.
const MAX_FAILURES: usize = 2;

pub(super) async fn compress(cx: &Context, answers: &mut [FetchableTopicResponse]) {
    let codec = if cx.client_has(Quirk::AlwaysReadsZstd) && cx.version >= FIRST_FETCH_WITH_ZSTD {
        Codec::Zstd
    } else if cx.client_has(Quirk::MayLackGzip) {
        Codec::Lz4
    } else {
        Codec::Gzip
    };
    for answer in answers {
        let mut failures = 0;
        let batches = answer.partitions.iter_mut().filter_map(|slot| slot.records.as_mut());
        for batch in batches.filter(|batch| batch.len() >= MIN_BYTES) {
            match records::compress(batch, codec) {
                Some(smaller) => *batch = smaller.into(),
                None if failures + 1 == MAX_FAILURES => break,
                None => failures += 1,
            }
            // A megabyte takes milliseconds, and other connections share this thread.
            tokio::task::yield_now().await;
        }
    }
}
