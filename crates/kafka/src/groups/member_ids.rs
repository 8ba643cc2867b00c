//! The id that a member is told: the coordinator's own, and a note by which to know if it is [outdated](super::outdated).

use tidelog_protocol::StreamId;

pub(super) const SEPARATOR: char = '~';

/// What was so at a member's join.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Note {
    pub last_stream: StreamId,
    /// A checksum of the topics that it subscribed to. One that it adds later is read from where its policy says.
    pub topics: u32,
    pub generation: i32,
}

/// The id that the coordinator knows, and its note. An earlier build's has only the last stream.
pub(super) fn split(told: &str) -> (&str, Option<Note>) {
    let parts = told.rsplit_once(SEPARATOR).and_then(|(id, note)| {
        let (last, more) = note.split_once('.').unwrap_or((note, "0.0"));
        let (last_stream, (topics, generation)) = (StreamId(last.parse().ok()?), more.split_once('.')?);
        Some((id, Note { last_stream, topics: topics.parse().ok()?, generation: generation.parse().ok()? }))
    });
    parts.map_or((told, None), |(id, note)| (id, Some(note)))
}
