//! A caller's rights, as the sets of *authorized operations* that Kafka's descriptions can include.

use tidelog_protocol::{Credential, Right};

use crate::session::Session;

const READ: i32 = 1 << 3;
const WRITE: i32 = 1 << 4;
const CREATE: i32 = 1 << 5;
const DELETE: i32 = 1 << 6;
const ALTER: i32 = 1 << 7;
const DESCRIBE: i32 = 1 << 8;
const DESCRIBE_CONFIGS: i32 = 1 << 10;
const ALTER_CONFIGS: i32 = 1 << 11;
const IDEMPOTENT_WRITE: i32 = 1 << 12;

/// Without security there is no credential, and all is allowed.
pub(crate) struct Operations(Option<Credential>);

impl Operations {
    /// The answers have no place for an error, so this waits for a node that is stuck.
    pub async fn of(session: &Session) -> Self {
        loop {
            match session.credential().await {
                Ok(credential) => return Self(credential),
                Err(_) => tokio::time::sleep(tidelog_protocol::timing::RETRY).await,
            }
        }
    }

    pub fn on_cluster(&self) -> i32 {
        let may_write = self.0.as_ref().is_none_or(Credential::may_write_somewhere);
        DESCRIBE
            | DESCRIBE_CONFIGS
            | self.with(Right::Admin, None, CREATE | ALTER)
            | if may_write { IDEMPOTENT_WRITE } else { 0 }
    }

    pub fn on_topic(&self, name: &str) -> i32 {
        self.with(Right::Consume, Some(name), READ)
            | self.with(Right::Produce, Some(name), WRITE)
            | self.with(Right::Describe, Some(name), DESCRIBE | DESCRIBE_CONFIGS)
            | self.with(Right::Create, Some(name), CREATE)
            | self.with(Right::Admin, Some(name), DELETE | ALTER | ALTER_CONFIGS)
    }

    /// For a group that it may describe. Only the coordinator knows whether lesser administrators may delete that.
    pub fn on_group(&self) -> i32 {
        READ | DESCRIBE | self.with(Right::Admin, None, DELETE)
    }

    fn with(&self, right: Right, topic: Option<&str>, operations: i32) -> i32 {
        if self.0.as_ref().is_none_or(|it| it.allows(right, topic)) { operations } else { 0 }
    }
}
