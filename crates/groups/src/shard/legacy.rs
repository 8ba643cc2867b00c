//! A shard's snapshot from before there were numbered fields.
//!
//! It has the positional fields, and then the deleted groups, the refusals, the transactions, the groups' skips and the
//! remains of transactions. It ends after the last of those that is not empty.

use serde::de::DeserializeOwned;
use tidelog_protocol::codec::stored::Unmarked;
use tidelog_protocol::codec::{self, Malformed};
use tidelog_protocol::wire::GroupKey;

use super::CoordinatorShard;
use crate::skips::Skips;

pub(super) fn decode(mut bytes: &[u8]) -> Result<CoordinatorShard, Malformed> {
    let rest = &mut bytes;
    let Unmarked::<CoordinatorShard>(mut shard) = codec::take(rest)?;
    shard.deleted = take_if_any(rest)?;
    shard.refused = take_if_any(rest)?;
    shard.transactions = take_if_any(rest)?;
    for (key, skips) in take_if_any::<Vec<(GroupKey, Skips)>>(rest)? {
        shard.groups.entry(key).and_modify(|group| group.skips = skips);
    }
    shard.transactions.remains = take_if_any(rest)?;
    if rest.is_empty() { Ok(shard) } else { Err(Malformed) }
}

/// Only the end of the bytes ends a snapshot. A part that does not decode is an error.
fn take_if_any<T: Default + DeserializeOwned>(rest: &mut &[u8]) -> Result<T, Malformed> {
    if rest.is_empty() { Ok(T::default()) } else { codec::take(rest).map(|Unmarked(part)| part) }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::codec::stored;
    use tidelog_protocol::wire::kafka_group::Rights;
    use tidelog_protocol::wire::kafka_transaction::{Action, Init, Request};
    use tidelog_protocol::wire::{GroupChange, GroupRequest, Nonce, RecordId, Refusal};
    use tidelog_protocol::{KeyHash, StreamId, Timestamp};

    use super::*;
    use crate::shard::{Command, Step};

    /// A shard that has something in each part, and the bytes of those parts.
    fn sample() -> (CoordinatorShard, [Vec<u8>; 6]) {
        let (mut shard, key) =
            (CoordinatorShard::default(), GroupKey { stream: StreamId(1), name: "g".into() });
        let timeout = std::time::Duration::from_secs(9);
        let action =
            Action::Init(Default::default(), Init { nonce: Nonce(3), spare_id: 4, former: None, timeout });
        let skip = GroupChange::Skip(Nonce(1), RecordId { hash: KeyHash(2), offset: 3 });
        let requests = [
            GroupRequest::Change(key.clone(), GroupChange::Create(Default::default())),
            GroupRequest::Change(key.clone(), skip),
            GroupRequest::Transaction(Box::new(Request {
                name: "t".into(),
                rights: Rights::All,
                action,
                shard: 0,
                at: Timestamp(5),
            })),
        ];
        shard.apply(1, &Command(requests.map(Step::Request).into()));
        shard.deleted.insert(&GroupKey { name: "gone".into(), ..key.clone() }, 7);
        shard.refused.push_back((Nonce(7), Err(Refusal::Invalid("it has members".into()))));
        assert!(!shard.transactions.is_unused() && shard.groups[&key].skips != Skips::default());
        let parts = [
            codec::encode(&Unmarked(&shard)),
            codec::encode(&Unmarked(&shard.deleted)),
            codec::encode(&Unmarked(&shard.refused)),
            codec::encode(&Unmarked(&shard.transactions)),
            codec::encode(&Unmarked(vec![(&key, &shard.groups[&key].skips)])),
            codec::encode(&Unmarked(&shard.transactions.remains)),
        ];
        (shard, parts)
    }

    #[test]
    fn a_snapshot_of_either_form_keeps_every_part() {
        let (shard, parts) = sample();
        for bytes in [parts.concat(), parts[..5].concat(), stored::encode(&shard)] {
            assert_eq!(CoordinatorShard::from_snapshot(&bytes).as_ref(), Ok(&shard));
        }
    }

    #[test]
    fn a_snapshot_may_end_only_between_its_parts() {
        let (_, parts) = sample();
        let (bytes, ends) =
            (parts.concat(), Vec::from_iter((1..=6).map(|count| parts[..count].concat().len())));
        for length in 0..=bytes.len() {
            assert_eq!(decode(&bytes[..length]).is_ok(), ends.contains(&length), "cut at {length}");
        }
        assert!(decode(&[&bytes[..], &[0]].concat()).is_err());
    }
}
