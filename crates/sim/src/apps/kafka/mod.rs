//! Kafka's clients. They speak its protocol, and have the habits of the libraries that the gateway tells apart.

mod batches;
mod consumer;
mod intruders;
mod libraries;
mod link;
mod member;
mod mileage;
mod producer;
mod route;
mod transactor;

use kafka_protocol::ResponseError;
use kafka_protocol::messages::offset_fetch_request::OffsetFetchRequestTopic;
use kafka_protocol::messages::{OffsetFetchRequest, OffsetFetchResponse, TopicName};
use kafka_protocol::protocol::StrBytes;

pub(super) use self::batches::id_of;
pub(super) use self::consumer::{consume, read_from_every_offset};
pub(super) use self::intruders::{read_without_the_right, write_without_the_right};
pub use self::libraries::Library;
pub use self::member::KafkaProtocol;
pub(super) use self::member::take_part;
pub(super) use self::mileage::{pass_readings_on, read_mileage};
pub(super) use self::producer::produce;
use self::route::Route;
pub(super) use self::transactor::transact;
use super::{App, KAFKA_GROUP, READINGS};
use crate::check::apps::commits::SlotOffsets;
use crate::{Checked, broken};

type Answer<T = ()> = Result<T, ResponseError>;

fn answer(code: i16) -> Answer {
    ResponseError::try_from_code(code).map_or(Ok(()), Err)
}

/// The first of a response's codes that is an error.
fn first_error(codes: impl IntoIterator<Item = i16>) -> i16 {
    codes.into_iter().find(|code| *code != 0).unwrap_or(0)
}

fn name(text: &'static str) -> StrBytes {
    StrBytes::from_static_str(text)
}

fn topic_name(topic: &'static str) -> TopicName {
    TopicName(name(topic))
}

/// What a group has committed in [`READINGS`], once no transaction has offsets open there.
async fn fetch_offsets(route: &mut Route<'_>, group: &'static str) -> Checked<SlotOffsets> {
    let slots = (0..route.app.observed().slots[READINGS]).collect();
    let topic =
        OffsetFetchRequestTopic::default().with_name(topic_name(READINGS)).with_partition_indexes(slots);
    let request = OffsetFetchRequest::default()
        .with_group_id(name(group).into())
        .with_topics(Some(vec![topic]))
        .with_require_stable(true);
    let code = |it: &OffsetFetchResponse| {
        let slots = it.topics.iter().flat_map(|topic| &topic.partitions);
        first_error(slots.map(|it| it.error_code).chain([it.error_code]))
    };
    match route.insist(&request, code).await? {
        Ok(response) => {
            let slots = response.topics.iter().flat_map(|topic| &topic.partitions);
            let committed = slots.filter(|it| it.committed_offset >= 0);
            Ok(committed.map(|it| (it.partition_index as u32, it.committed_offset)).collect())
        }
        Err(error) => broken!(Sanity, "{} is refused the offsets of {group}: {error}", route.app.host),
    }
}

/// Reads every group's offsets. Call it once the transactions' topic has been read, which leaves none open.
pub(super) async fn audit_offsets(app: &App) -> Checked {
    let (jobs, floor) = {
        let observed = app.observed();
        (observed.transactions.jobs(), observed.commits.acknowledged().clone())
    };
    for job in jobs {
        let offsets = fetch_offsets(&mut Route::to_group(app, job), job).await?;
        app.observed().transactions.on_final_offset(job, offsets);
    }
    if floor.is_empty() {
        return Ok(());
    }
    let offsets = fetch_offsets(&mut Route::to_group(app, KAFKA_GROUP), KAFKA_GROUP).await?;
    app.observed().commits.check_fetched(app.host, &floor, &offsets)
}
