//! JSON and CBOR. They carry the same shapes, and differ only in how they spell bytes and times.

use axum::body::Body;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use ciborium::tag::Accepted;
use serde::de::{DeserializeOwned, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tidelog_protocol::Timestamp;

use crate::error::{Error, Kind};

/// No request is nested half as deep. The limit keeps a hostile one off the stack.
const MAX_CBOR_DEPTH: usize = 16;
/// CBOR's tag for a time. Kinesis puts milliseconds under it, where the standard has seconds.
const TIME_TAG: u64 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Encoding {
    Json,
    Cbor,
}

impl Encoding {
    pub fn named(content_type: &str) -> Option<Self> {
        let name = content_type.split(';').next()?.trim();
        [Self::Json, Self::Cbor].into_iter().find(|it| it.content_type().eq_ignore_ascii_case(name))
    }

    pub fn content_type(self) -> &'static str {
        match self {
            Self::Json => "application/x-amz-json-1.1",
            Self::Cbor => "application/x-amz-cbor-1.1",
        }
    }

    pub fn response(self, body: impl Into<Body>) -> Response {
        ([(CONTENT_TYPE, self.content_type())], body.into()).into_response()
    }

    /// An empty body is a request with no fields.
    pub fn decode<T: DeserializeOwned>(self, body: &[u8]) -> Result<T, Error> {
        match self {
            _ if body.is_empty() => Self::Json.decode(b"{}"),
            Self::Json => serde_json::from_slice(body).map_err(|error| {
                if error.is_data() { Kind::Validation } else { Kind::Serialization }.because(error)
            }),
            Self::Cbor => {
                ciborium::de::from_reader_with_recursion_limit(body, MAX_CBOR_DEPTH).map_err(|error| {
                    match error {
                        ciborium::de::Error::Semantic(_, complaint) => Kind::Validation.because(complaint),
                        _ => Kind::Serialization.because("the request is not well-formed CBOR"),
                    }
                })
            }
        }
    }

    pub fn encode(self, value: &impl Serialize) -> Vec<u8> {
        let mut body = Vec::new();
        match self {
            Self::Json => serde_json::to_writer(&mut body, value).expect("every answer is plain data"),
            Self::Cbor => ciborium::into_writer(value, &mut body).expect("every answer is plain data"),
        }
        body
    }
}

/// Base64 in JSON, and itself in CBOR.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Blob(pub Vec<u8>);

impl Serialize for Blob {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.serialize_str(&STANDARD.encode(&self.0))
        } else {
            serializer.serialize_bytes(&self.0)
        }
    }
}

impl<'de> Deserialize<'de> for Blob {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        /// It decodes the text where that lies in the request.
        struct Base64;
        impl Visitor<'_> for Base64 {
            type Value = Vec<u8>;

            fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.write_str("a string")
            }

            fn visit_str<E: serde::de::Error>(self, text: &str) -> Result<Vec<u8>, E> {
                STANDARD.decode(text).map_err(|_| E::custom("Data is not base64"))
            }
        }
        if deserializer.is_human_readable() {
            deserializer.deserialize_str(Base64).map(Self)
        } else {
            serde_bytes::deserialize(deserializer).map(Self)
        }
    }
}

/// Seconds in JSON, and milliseconds in CBOR.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Time(pub Timestamp);

impl Serialize for Time {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self(Timestamp(millis)) = *self;
        if serializer.is_human_readable() {
            serializer.serialize_f64(millis as f64 / 1000.0)
        } else {
            Accepted::<_, TIME_TAG>(millis).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for Time {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let millis = if deserializer.is_human_readable() {
            // Records are dated by the millisecond that they fall in. A float may be just under its microsecond.
            (f64::deserialize(deserializer)? * 1e6).round() as u64 / 1000
        } else {
            Accepted::<i64, TIME_TAG>::deserialize(deserializer)?.0.max(0) as u64
        };
        Ok(Self(Timestamp(millis)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_is_the_millisecond_that_it_falls_in() {
        for (text, millis) in [("1798855200.0019", 1_798_855_200_001), ("1798855200.003", 1_798_855_200_003)]
        {
            assert_eq!(serde_json::from_str::<Time>(text).unwrap(), Time(Timestamp(millis)));
        }
    }
}
