//! What the KPL is shown, so that it sends nothing twice.
//!
//! It packs records into *aggregates* by the shard that it expects, and sends them again if the answer names another.
//! So it is shown shards that never change, and is always told the one that it expects. Each record of an aggregate is then
//! stored by itself, wherever its own key belongs.

use md5::{Digest, Md5};
use tidelog_protocol::codec::{Malformed, take_field, take_varint};

use crate::names::{HashKey, HashKeyRange, ShardId};

const USER_AGENT: &str = "KinesisProducerLibrary";
const MAGIC: [u8; 4] = [0xf3, 0x89, 0x9a, 0xc2];
/// It holds itself to 1.5 MB a second for each shard.
const SHARD_BITS: u32 = 6;

pub(crate) fn is_named_in(user_agent: &str) -> bool {
    user_agent.contains(USER_AGENT)
}

pub(crate) fn shards() -> impl Iterator<Item = (ShardId, HashKeyRange)> {
    (0..1 << SHARD_BITS).map(|number| {
        let first = u128::from(number) << (u128::BITS - SHARD_BITS);
        let ending_hash_key = HashKey(first | u128::MAX >> SHARD_BITS);
        (ShardId(number), HashKeyRange { starting_hash_key: HashKey(first), ending_hash_key })
    })
}

/// The one of those that it expects a record in.
pub(crate) fn shard_of(key: &str, explicit: Option<HashKey>) -> ShardId {
    let hash = explicit.map_or_else(|| u128::from_be_bytes(Md5::digest(key).into()), |hash| hash.0);
    ShardId((hash >> (u128::BITS - SHARD_BITS)) as u64)
}

/// One record, as the application gave it.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct UserRecord<'a> {
    pub key: &'a str,
    pub explicit_hash: Option<HashKey>,
    pub data: &'a [u8],
}

/// The most records that [`unpack`] would give. It takes no memory.
pub(crate) fn count(data: &[u8]) -> usize {
    let message = data.strip_prefix(&MAGIC).and_then(<[u8]>::split_last_chunk::<16>);
    let fields = fields(message.map_or(&[], |(message, _)| message)).map_while(Result::ok);
    fields.filter(|field| matches!(field, (3, Field::Bytes(_)))).count()
}

/// The records in `data`, if it is an aggregate: the magic number, a protobuf message, and that message's MD5.
pub(crate) fn unpack(data: &[u8]) -> Option<Vec<UserRecord<'_>>> {
    let (message, sum) = data.strip_prefix(&MAGIC)?.split_last_chunk::<16>()?;
    (Md5::digest(message)[..] == sum[..]).then_some(())?;
    let (mut keys, mut hashes, mut records) = (Vec::new(), Vec::new(), Vec::new());
    for field in fields(message) {
        match field.ok()? {
            (1, Field::Bytes(key)) => keys.push(str::from_utf8(key).ok()?),
            (2, Field::Bytes(hash)) => hashes.push(str::from_utf8(hash).ok()?.parse().ok()?),
            (3, Field::Bytes(record)) => records.push(record),
            _ => {}
        }
    }
    let record = |encoded| {
        let (mut key, mut explicit_hash, mut data) = (None, None, None);
        for field in fields(encoded) {
            match field.ok()? {
                (1, Field::Number(at)) => key = keys.get(usize::try_from(at).ok()?).copied(),
                (2, Field::Number(at)) => explicit_hash = Some(*hashes.get(usize::try_from(at).ok()?)?),
                (3, Field::Bytes(bytes)) => data = Some(bytes),
                _ => {}
            }
        }
        Some(UserRecord { key: key?, explicit_hash, data: data? })
    };
    records.into_iter().map(record).collect::<Option<Vec<_>>>().filter(|records| !records.is_empty())
}

enum Field<'a> {
    Number(u64),
    Bytes(&'a [u8]),
}

/// A protobuf message's fields, by number.
fn fields(mut message: &[u8]) -> impl Iterator<Item = Result<(u64, Field<'_>), Malformed>> {
    std::iter::from_fn(move || {
        (!message.is_empty()).then(|| {
            let tag = take_varint(&mut message)?;
            match tag & 7 {
                0 => Ok((tag >> 3, Field::Number(take_varint(&mut message)?))),
                2 => Ok((tag >> 3, Field::Bytes(take_field(&mut message)?))),
                _ => Err(Malformed),
            }
        })
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn aggregate(message: &[u8]) -> Vec<u8> {
        [&MAGIC, message, &Md5::digest(message)[..]].concat()
    }

    #[test]
    fn an_aggregate_gives_each_record_its_own_key() {
        let mut packed = aggregate(
            b"\x0a\x01a\x0a\x01b\x12\x017\x1a\x05\x08\x01\x1a\x01x\x1a\x06\x08\x00\x10\x00\x1a\x00",
        );
        let records = [
            UserRecord { key: "b", explicit_hash: None, data: b"x" },
            UserRecord { key: "a", explicit_hash: Some(HashKey(7)), data: b"" },
        ];
        assert_eq!(unpack(&packed).unwrap(), records);
        assert_eq!((count(&packed), count(b"reading")), (2, 0));
        packed[6] = b'c';
        assert_eq!(unpack(&packed), None);
    }

    proptest! {
        #[test]
        fn noise_is_no_harm(message in proptest::collection::vec(0..32u8, 0..30)) {
            unpack(&aggregate(&message));
        }

        #[test]
        fn a_hash_is_in_the_shard_that_is_named_for_it(hash: u128) {
            let (_, range) = shards().find(|(id, _)| *id == shard_of("", Some(HashKey(hash)))).unwrap();
            prop_assert!((range.starting_hash_key.0..=range.ending_hash_key.0).contains(&hash));
        }
    }
}
