//! Members that keep no leader epoch, and whose topic has been made again since they joined.
//!
//! Such a member's offsets are the old topic's, and nothing in a fetch says so. But it repeats its member id, and takes a new one
//! at each join. So the id that it is told ends with the last stream that had been made by then. Its first commit in a later
//! one puts the group at that topic's start, and has it join again, at which it asks where to begin.

use std::collections::BTreeSet;

use kafka_protocol::messages::JoinGroupRequest;
use tidelog_protocol::StreamId;
use tidelog_protocol::wire::kafka_group::{Action, Answer, Committed, Offsets};
use twox_hash::XxHash3_64;

use super::{Result, TRY_AGAIN, ask, hold_items};
use crate::context::Context;
use crate::lock;
use crate::topic::Topic;

const SEPARATOR: char = '~';

/// The id that the coordinator knows, and the last stream at its member's join.
pub(super) fn split(told: &str) -> (&str, Option<StreamId>) {
    let parts = told.rsplit_once(SEPARATOR).and_then(|(id, last)| Some((id, last.parse().ok()?)));
    parts.map_or((told, None), |(id, last)| (id, Some(StreamId(last))))
}

/// The id to tell a member that has just joined. Below version 3 another node might not know it.
pub(super) async fn id_to_tell(cx: &Context, request: &JoinGroupRequest) -> String {
    let (id, _) = split(&request.member_id);
    let keeps_no_epochs = !lock(&cx.connection.software).follows_epochs();
    if keeps_no_epochs && &*request.protocol_type == "consumer" && (cx.connection.has_safeguards)() {
        format!("{id}{SEPARATOR}{}", cx.cluster().await.last_stream.0)
    } else {
        id.into()
    }
}

pub(super) fn has_joined_before(told: &str, topic: &Topic) -> bool {
    split(told).1.is_some_and(|last| last < topic.stream.id)
}

/// Has `offsets` put each of the topic's slots at its start, unless the group has got further in that very topic.
/// Without an offset, a member that is set to begin at the end would skip what is there.
pub(super) async fn rewind(cx: &Context, group: &str, topic: &Topic, offsets: &mut Offsets) -> Result<()> {
    let (name, count) = (&topic.stream.name, topic.slots.count());
    hold_items(cx, 0, count as usize)?;
    let wanted = [(name.clone(), BTreeSet::from_iter(0..count))].into();
    let Answer::Offsets(stored) = ask(cx, group, Action::Fetch(Some(wanted))).await? else {
        return Err(TRY_AGAIN);
    };
    let stored = stored.get(name).filter(|it| it.stream == topic.stream.id);
    let absent = (0..count).filter(|slot| stored.is_none_or(|it| !it.slots.contains_key(slot)));
    if let Some(given) = offsets.get_mut(name) {
        given.slots = absent.map(|slot| (slot, Committed { offset: 0, metadata: String::new() })).collect();
    }
    Ok(())
}

/// Sarama joins again only if a heartbeat tells it to.
pub(super) fn on_refused(cx: &Context, told: &str) {
    lock(&cx.connection.groups).outdated_member = Some(XxHash3_64::oneshot(told.as_bytes()));
}

pub(super) fn must_join_again(cx: &Context, told: &str) -> bool {
    lock(&cx.connection.groups).outdated_member.is_some_and(|it| it == XxHash3_64::oneshot(told.as_bytes()))
}
