//! `tidelog group describe`

use std::time::Duration;

use anyhow::Result;
use serde_json::{Value, json};
use tidelog_client::{Admin, Backlog, Error, Uncommitted};
use tidelog_dashboard::oldest_as_json;

use super::Group;
use crate::output;

/// The members and the commits must be shown even while some partition cannot be read.
const PATIENCE_FOR_RECORDS: Duration = Duration::from_secs(3);

/// A group of either kind.
struct Shown {
    is_kafka: bool,
    /// Its commits, as fields for scripts.
    place: Value,
    lag: Option<u64>,
    members: Vec<Member>,
    backlog: Option<Backlog>,
}

struct Member {
    id: String,
    label: String,
    lag: Option<u64>,
    /// Its ranges of hashes, or its slots.
    owned: Vec<Value>,
}

pub async fn run(admin: &Admin, stream: &str, group: Group, json: bool) -> Result<()> {
    let shown = match group {
        Group::Native(group) => Shown {
            is_kafka: false,
            place: json!({"checkpoint": group.committed.to_string()}),
            lag: Some(group.lag),
            backlog: if_at_hand("the oldest record", admin.backlog(stream, &group)).await,
            members: Vec::from_iter(group.members.into_iter().map(|(member, lag)| Member {
                id: member.id.to_string(),
                label: member.label,
                lag: Some(lag),
                owned: member.owned.iter().map(|range| json!(range.to_string())).collect(),
            })),
        },
        Group::Kafka(topic, group) => {
            let groups = [&group];
            let (ends, backlog) = tokio::join!(
                if_at_hand("the topic's end", admin.slot_ends_for(&topic, &groups)),
                if_at_hand("the oldest record", admin.kafka_backlog(&topic, &group)),
            );
            let slots = 0..topic.hash.slots().map_or(0, |it| it.count());
            Shown {
                is_kafka: true,
                place: json!({
                    "protocol": "kafka",
                    "offsets": Vec::from_iter(slots.map(|slot| group.next_offset(&topic, slot))),
                }),
                lag: ends.as_ref().map(|ends| group.whole_lag(&topic, ends)),
                backlog,
                members: Vec::from_iter(group.members.iter().map(|member| Member {
                    id: member.id.clone(),
                    label: member.client_id.clone(),
                    lag: ends.as_ref().map(|ends| group.lag(&topic, ends, member.slots_of(&topic))),
                    owned: member.slots_of(&topic).map(Value::from).collect(),
                })),
            }
        }
    };
    if json { output::line(shown.for_scripts()) } else { shown.print_for_people() }
}

async fn if_at_hand<T>(what: &str, finding: impl Future<Output = Result<T, Error>>) -> Option<T> {
    let why = match tokio::time::timeout(PATIENCE_FOR_RECORDS, finding).await {
        Ok(Ok(found)) => return Some(found),
        Ok(Err(error)) => error.to_string(),
        Err(_) => "some partition is slow to answer, or waits for a transaction".into(),
    };
    output::note(format_args!("{what} is not known: {why}"));
    None
}

impl Shown {
    /// That of one member, or else of the group. The outer `None` means that it is not known.
    fn oldest(&self, member: Option<usize>) -> Option<Option<&Uncommitted>> {
        self.backlog.as_ref().map(|all| member.map_or_else(|| all.oldest(), |member| all.oldest_of(member)))
    }

    fn for_scripts(&self) -> Value {
        let owned = if self.is_kafka { "partitions" } else { "ranges" };
        let members = self.members.iter().enumerate().map(|(place, it)| {
            let fields = json!({"id": it.id, "label": it.label, owned: it.owned, "lag": it.lag});
            oldest_as_json(fields, self.oldest(Some(place)), self.is_kafka)
        });
        let mut fields = self.place.clone();
        (fields["lag"], fields["members"]) = (json!(self.lag), members.collect());
        oldest_as_json(fields, self.oldest(None), self.is_kafka)
    }

    fn print_for_people(&self) -> Result<()> {
        let members = output::count(self.members.len() as u64, "member");
        match self.lag {
            Some(lag) => {
                output::line(format_args!("{members}, about {} behind.", output::count(lag, "record")))?
            }
            None => output::line(format_args!("{members}."))?,
        }
        if let Some(Some(oldest)) = self.oldest(None) {
            let (partition, offset) = oldest.place_for(self.is_kafka);
            output::line(format_args!(
                "The oldest that is not committed was saved {:.1} s ago: key {:?}, partition {partition}, offset {offset}.",
                oldest.age().as_secs_f64(),
                String::from_utf8_lossy(&oldest.key),
            ))?;
        }
        if self.members.is_empty() {
            return Ok(());
        }
        let rows = self.members.iter().enumerate().map(|(place, Member { id, label, lag, owned })| {
            let age = self.oldest(Some(place)).map(|it| it.map_or(Duration::ZERO, Uncommitted::age));
            let seconds = age.map_or("?".into(), |age| format!("{:.1}", age.as_secs_f64()));
            let lag = lag.map_or("?".into(), |lag| lag.to_string());
            let owned =
                output::list(owned.iter().map(|it| it.as_str().map_or_else(|| it.to_string(), String::from)));
            format!("{}\t{}\t{lag}\t{seconds}\t{owned}", id.escape_debug(), label.escape_debug())
        });
        let owned = if self.is_kafka { "PARTITIONS" } else { "HASHES" };
        output::table(&format!("\nMEMBER\tLABEL\tLAG\tSECONDS\t{owned}"), rows)
    }
}
