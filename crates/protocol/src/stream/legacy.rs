//! How a stream's settings were encoded before there were numbered fields.
//!
//! Settings lie in the middle of entries, snapshots and catalogues, so nothing could be appended to them. Instead their
//! first byte, the count of replicas, may be [`MARK`]. The real count and the [`AddedSettings`] then follow it.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{AddedSettings, Autoscale, Retention};
use crate::codec::stored::Unmarked;
use crate::codec::{self, stored};

/// More replicas than any build has allowed.
const MARK: u8 = u8::MAX - 1;
/// The first builds of cluster version 4 wrote this mark, and no added setting but the first offset.
const FIRST_OFFSET_MARK: u8 = u8::MAX;

pub(super) fn deserialize<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<super::StreamSettings, D::Error> {
    StreamSettings::deserialize(deserializer).map(Into::into)
}

/// Old entries hold digests of the old form, so settings keep those bytes for as long as that form has all of them.
pub(super) fn bytes_for_a_digest(settings: &super::StreamSettings) -> Vec<u8> {
    let (old, new) =
        (codec::encode(&Unmarked(StreamSettings::from(settings.clone()))), stored::encode(settings));
    let Unmarked::<super::StreamSettings>(kept) = codec::decode(&old).expect("they have just been encoded");
    if stored::encode(&kept) == new { old } else { new }
}

#[derive(Serialize, Deserialize)]
struct StreamSettings {
    replicas: Head,
    autoscale: Option<Autoscale>,
    retention: Retention,
    roll_bytes: u64,
    roll_age: Option<Duration>,
    local_retention: Duration,
    key_expiry: Option<Duration>,
    tags: BTreeMap<String, String>,
}

impl From<super::StreamSettings> for StreamSettings {
    fn from(settings: super::StreamSettings) -> Self {
        let super::StreamSettings {
            replicas,
            autoscale,
            retention,
            roll_bytes,
            roll_age,
            local_retention,
            key_expiry,
            tags,
            added,
            ..
        } = settings;
        let replicas = Head(replicas, *added);
        Self { replicas, autoscale, retention, roll_bytes, roll_age, local_retention, key_expiry, tags }
    }
}

impl From<StreamSettings> for super::StreamSettings {
    fn from(stored: StreamSettings) -> Self {
        let StreamSettings {
            autoscale, retention, roll_bytes, roll_age, local_retention, key_expiry, ..
        } = stored;
        let (Head(replicas, added), tags) = (stored.replicas, stored.tags);
        Self {
            replicas,
            autoscale,
            retention,
            roll_bytes,
            roll_age,
            local_retention,
            key_expiry,
            tags,
            added: added.into(),
            ..Self::default()
        }
    }
}

/// The count of replicas, and the added settings.
struct Head(u8, AddedSettings);

impl Serialize for Head {
    /// Settings that an older build could have had keep their old bytes, since old entries hold digests of those.
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self(replicas, added) = self;
        match *replicas < MARK && *added == AddedSettings::default() {
            true => (replicas,).serialize(serializer),
            false => (MARK, replicas, added).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Head {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(3, Parts)
    }
}

struct Parts;

impl<'de> Visitor<'de> for Parts {
    type Value = Head;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a count of replicas")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Head, A::Error> {
        let too_short = || Error::custom("the settings end early");
        match parts.next_element()?.ok_or_else(too_short)? {
            MARK => {
                let replicas = parts.next_element()?.ok_or_else(too_short)?;
                Ok(Head(replicas, parts.next_element()?.ok_or_else(too_short)?))
            }
            FIRST_OFFSET_MARK => {
                let replicas = parts.next_element()?.ok_or_else(too_short)?;
                let first_offset = parts.next_element()?.ok_or_else(too_short)?;
                Ok(Head(replicas, AddedSettings { first_offset, ..AddedSettings::default() }))
            }
            replicas => Ok(Head(replicas, AddedSettings::default())),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{MARK, Unmarked};
    use crate::{StreamSettings, codec};

    #[test]
    fn settings_are_marked_only_if_the_old_form_cannot_hold_them() {
        for (replicas, head) in [(3, [3, 0]), (MARK, [MARK, MARK])] {
            let settings = StreamSettings { replicas, ..StreamSettings::default() };
            let bytes = super::bytes_for_a_digest(&settings);
            assert_eq!(bytes[..2], head);
            assert_eq!(codec::decode::<Unmarked<StreamSettings>>(&bytes).unwrap().0, settings);
        }
    }
}

#[test]
fn settings_with_only_a_first_offset_still_open() {
    let mut settings = super::StreamSettings::default();
    let stored = [&[FIRST_OFFSET_MARK, 3, 7], &bytes_for_a_digest(&settings)[1..]].concat();
    settings.added.first_offset = 7;
    assert_eq!(codec::decode::<Unmarked<super::StreamSettings>>(&stored).unwrap().0, settings);
    assert_eq!(codec::decode(&codec::encode(&settings)), Ok(settings));
}
