//! Iterators and page tokens. One holds all of its state and grants nothing, so it needs no signature.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidelog_protocol::codec;

use crate::error::{Kind, Result};

pub(crate) fn encode(state: &impl Serialize) -> String {
    let mut bytes = codec::encode(state);
    bytes.extend(codec::checksum(&bytes).to_le_bytes());
    URL_SAFE_NO_PAD.encode(bytes)
}

/// The state in `token`, which came in the request's `field`.
pub(crate) fn decode<T: DeserializeOwned>(field: &str, token: &str) -> Result<T> {
    let state = || {
        let bytes = URL_SAFE_NO_PAD.decode(token).ok()?;
        let (state, sum) = bytes.split_last_chunk()?;
        codec::decode(state).ok().filter(|_| codec::checksum(state) == u32::from_le_bytes(*sum))
    };
    state().ok_or_else(|| Kind::InvalidArgument.because(format!("{field} is not one that this service gave")))
}
