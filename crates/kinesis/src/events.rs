//! An answer that goes on: AWS's framing for a stream of events in one body.

use aws_smithy_eventstream::frame::write_message_to;
use aws_smithy_types::event_stream::{Header, HeaderValue, Message};
use serde::Serialize;

use crate::encoding::Encoding;
use crate::error::{Error, Kind};

pub(crate) const CONTENT_TYPE: &str = "application/vnd.amazon.eventstream";

/// The SDKs take the rest of the answer's fields from this, and there are none.
pub(crate) fn opening(encoding: Encoding) -> Vec<u8> {
    event("initial-response", &serde_json::Map::new(), encoding)
}

pub(crate) fn event(name: &'static str, payload: &impl Serialize, encoding: Encoding) -> Vec<u8> {
    message([(":message-type", "event"), (":event-type", name)], payload, encoding)
}

/// The SDKs know only a few errors here. The KCL takes "not found" for the end of the shard, and retries the other.
pub(crate) fn exception(error: &Error, encoding: Encoding) -> Vec<u8> {
    let name = match error.kind {
        Kind::ResourceNotFound => "ResourceNotFoundException",
        _ => "InternalFailureException",
    };
    message([(":message-type", "exception"), (":exception-type", name)], error, encoding)
}

fn message(
    headers: [(&'static str, &'static str); 2],
    payload: &impl Serialize,
    encoding: Encoding,
) -> Vec<u8> {
    let headers = headers.into_iter().chain([(":content-type", encoding.content_type())]);
    let headers = headers.map(|(name, value)| Header::new(name, HeaderValue::String(value.into())));
    let message = Message::new_from_parts(headers.collect(), encoding.encode(payload));
    let mut bytes = Vec::with_capacity(message.payload().len() + 256);
    write_message_to(&message, &mut bytes).expect("an event is far below the limit");
    bytes
}
