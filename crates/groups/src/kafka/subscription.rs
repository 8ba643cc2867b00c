//! The one part of a member's subscription that the coordinator reads.

use std::collections::BTreeSet;

use bytes::Buf;
use tidelog_protocol::wire::kafka_group::Profile;

/// The protocol type of a group whose subscriptions name topics.
pub(super) const CONSUMER: &str = "consumer";

/// The topics that a consumer wants from the assignor `protocol`, or `None` if they cannot be read. Every version of a
/// subscription begins with its number and these names.
pub(super) fn topics<'a>(profile: &'a Profile, protocol: &str) -> Option<BTreeSet<&'a [u8]>> {
    let mut rest = &profile.protocols.iter().find(|(name, _)| name == protocol)?.1[..];
    let (_version, count) = (rest.try_get_i16().ok()?, rest.try_get_u32().ok()?);
    let mut next_name = || {
        let length = rest.try_get_u16().ok()?;
        rest.split_off(..usize::from(length))
    };
    (0..count).map(|_| next_name()).collect()
}
