//! Kafka's consumer groups, for the Kafka listener and for monitors.

use tidelog_protocol::wire::kafka_group::{self, Action, Answer, Rights, Summary};
use tidelog_protocol::wire::{GroupRequest, GroupResponse};

use crate::{Admin, Error};

impl Admin {
    /// Every Kafka group that is open to these credentials, by name.
    pub async fn kafka_groups(&self) -> Result<Vec<(String, Summary)>, Error> {
        let mut all = Vec::new();
        for shard in 0.. {
            let GroupResponse::Kafka(Ok(Answer::Groups(groups, shards))) =
                self.ask_group(GroupRequest::ListKafka(shard, Rights::All)).await?
            else {
                return Err(Error::Protocol);
            };
            all.extend(groups);
            if shard + 1 >= shards {
                break;
            }
        }
        all.sort_by(|one, other| one.0.cmp(&other.0));
        Ok(all)
    }

    /// Asks anything of a Kafka group's coordinator. The inner result is that one's answer.
    pub async fn ask_kafka_group(
        &self,
        group: &str,
        action: Action,
    ) -> Result<Result<Answer, kafka_group::Error>, Error> {
        match self.ask_group(GroupRequest::Kafka(group.into(), Rights::All, action.into())).await? {
            GroupResponse::Kafka(answer) => Ok(answer),
            _ => Err(Error::Protocol),
        }
    }
}
