//! A JSON record's `headers`. Each is packed as it is parsed, since a list of them would take thirty times their text.

use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use tidelog_protocol::{HeaderBuf, KEY_SEQ_HEADER};

use super::json::bytes;

/// All of them, or what is wrong with the first bad one.
pub(super) struct Headers(pub Result<HeaderBuf, String>);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct HeaderFields {
    name: Option<String>,
    name_base64: Option<String>,
    value: Option<String>,
    value_base64: Option<String>,
}

impl Default for Headers {
    fn default() -> Self {
        Self(Ok(HeaderBuf::default()))
    }
}

impl<'de> Deserialize<'de> for Headers {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Self::default())
    }
}

impl<'de> Visitor<'de> for Headers {
    type Value = Self;

    fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("a sequence")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut list: A) -> Result<Self, A::Error> {
        while let Some(HeaderFields { name, name_base64, value, value_base64 }) = list.next_element()? {
            self.0 = self.0.and_then(|mut headers| {
                let name = bytes("name", name, name_base64)?.ok_or("the line has no `name`")?;
                headers.push(&name, bytes("value", value, value_base64)?.as_deref());
                Ok(headers)
            });
        }
        Ok(self)
    }
}

impl super::Record {
    pub(super) fn leave_out_key_seq(&mut self) {
        self.headers = self.headers_without_key_seq();
        (self.key_seq, self.key_seq_after) = (None, None);
    }

    /// A topic would refuse the header of a number that is left out, so any such header goes too.
    pub(super) fn headers_without_key_seq(&self) -> HeaderBuf {
        let (all, mut kept) = (self.headers.as_headers(), HeaderBuf::default());
        let is_its_number = all.key_seq() == Ok(self.key_seq);
        all.iter()
            .filter(|it| !is_its_number || it.name != KEY_SEQ_HEADER)
            .for_each(|it| kept.push(it.name, it.value));
        kept
    }
}
