//! Replays into one stream take turns, since each compares and then writes.
//!
//! They join one consumer group, and the owner of its lowest hash has the turn. A member lets go of hashes only when it asks for its
//! next event, so the owner asks for no more.

use std::time::Duration;

use anyhow::{Context, Result};
use tidelog_client::{Client, GroupEvent, GroupMember, GroupOptions, Start};
use tidelog_protocol::KeyHash;

const GROUP: &str = "tidelog-replay";
/// A comparison takes as long as its keys' history does.
const LONGEST_TURN: Duration = Duration::from_hours(365 * 24);

pub(super) struct Turn(GroupMember);

impl Turn {
    /// Waits until no other replay has it.
    pub async fn take(client: &Client, stream: &str) -> Result<Self> {
        let options = GroupOptions {
            // After a restore no new group may begin later, since it could be one that was lost.
            start: Start::Earliest,
            auto_commit: false,
            longest_processing: LONGEST_TURN,
            ..GroupOptions::default()
        };
        let taking = async {
            let mut member = client.join(stream, GROUP, options).await?;
            loop {
                if let GroupEvent::Gained { from, .. } =
                    member.next().await?.context("the group has ended")?
                    && from.range.contains(KeyHash(0))
                {
                    return anyhow::Ok(Self(member));
                }
            }
        };
        taking.await.with_context(|| format!("cannot join the group {GROUP}, in which replays take turns"))
    }

    /// Fails if another replay may have had it since it was taken.
    pub async fn confirm(&mut self) -> Result<()> {
        self.0.commit().await.context("another replay may have begun, so the rest are not replayed")
    }

    /// All that was sent must be settled. If this fails, the turn passes on once the process has ended.
    pub async fn end(mut self, client: &Client, stream: &str) {
        if self.0.leave().await.is_ok() {
            // It is refused without `admin`, and while other replays wait.
            let _ = client.admin().delete_group(stream, GROUP).await;
        }
    }
}
