//! `tidelog group list`

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde_json::json;
use tidelog_client::{Admin, Error, GroupSummary};

use crate::output;

const GROUPS_AT_ONCE: usize = 64;

pub async fn run(admin: &Admin, stream: Option<String>, json: bool) -> Result<()> {
    let (native, kafka) = tokio::try_join!(admin.groups(), kafka_groups(admin))?;
    let mut groups = Vec::from_iter(native.into_iter().map(|it| (it, None)));
    groups.extend(kafka.into_iter().map(|it| (it, Some("kafka"))));
    groups.retain(|(group, _)| stream.as_ref().is_none_or(|stream| group.stream == *stream));
    groups.sort();
    if json {
        return groups.iter().try_for_each(|(GroupSummary { stream, name, members }, protocol)| {
            let mut line = json!({"stream": stream, "name": name, "members": members});
            protocol.inspect(|protocol| line["protocol"] = json!(protocol));
            output::line(line)
        });
    }
    let rows = groups.iter().map(|(GroupSummary { stream, name, members }, protocol)| {
        let [stream, name] = [stream, name].map(|it| it.replace(char::is_control, "?"));
        format!("{stream}\t{name}\t{members}\t{}", protocol.unwrap_or("native"))
    });
    output::table("STREAM\tGROUP\tMEMBERS\tPROTOCOL", rows)
}

/// A Kafka group is listed under each topic that it reads.
async fn kafka_groups(admin: &Admin) -> Result<Vec<GroupSummary>, Error> {
    let names = admin.kafka_groups().await?;
    let groups =
        stream::iter(&names).map(|(name, _)| admin.kafka_group(name)).buffer_unordered(GROUPS_AT_ONCE);
    let add = async |mut all: Vec<_>, group: Option<tidelog_client::KafkaGroup>| {
        if let Some(group) = group {
            let (name, members) = (&group.name, group.members.len() as u32);
            all.extend(group.topics().iter().map(|it| GroupSummary {
                stream: it.to_string(),
                name: name.clone(),
                members,
            }));
        }
        Ok(all)
    };
    groups.try_fold(Vec::new(), add).await
}
