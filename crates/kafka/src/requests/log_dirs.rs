//! DescribeLogDirs: the sizes of slots, for dashboards that add up what each broker says.
//!
//! Slots share files, and the replicas that clients are shown are not the real ones. So each broker has one folder, with
//! every slot that it is asked about. A slot's size is its share of one copy of its partitions, before compression.

use kafka_protocol::messages::describe_log_dirs_response::{
    DescribeLogDirsPartition, DescribeLogDirsResult, DescribeLogDirsTopic,
};
use kafka_protocol::messages::{DescribeLogDirsRequest, DescribeLogDirsResponse, TopicName};

use crate::context::Context;
use crate::error::Result;
use crate::topic::Topic;

const FOLDER: &str = "/tidelog";

pub(super) async fn describe(cx: &Context, request: DescribeLogDirsRequest) -> DescribeLogDirsResponse {
    let folder = DescribeLogDirsResult::default().with_log_dir(FOLDER.into());
    let folder = match topics(cx, &request).await {
        Ok(topics) => folder.with_topics(topics),
        Err(_) => folder.with_error_code(kafka_protocol::ResponseError::KafkaStorageError.code()),
    };
    DescribeLogDirsResponse::default().with_results(vec![folder])
}

/// As in Kafka, topics and slots that do not exist are left out. So are those that the caller may not use.
async fn topics(cx: &Context, request: &DescribeLogDirsRequest) -> Result<Vec<DescribeLogDirsTopic>> {
    let mut wanted = Vec::new();
    for topic in cx.session.topics().await? {
        let mut is_asked = vec![request.topics.is_none(); topic.slots.count() as usize];
        let named = request.topics.iter().flatten().filter(|it| it.topic.as_str() == topic.stream.name);
        for slot in named.flat_map(|it| &it.partitions) {
            is_asked.get_mut(*slot as usize).into_iter().for_each(|it| *it = true);
        }
        wanted.extend(is_asked.contains(&true).then_some((topic, is_asked)));
    }
    let slots = wanted.iter().flat_map(|(_, is_asked)| is_asked).filter(|it| **it).count();
    cx.reserve(&cx.session.rooms.answers, slots * 2 * size_of::<DescribeLogDirsPartition>()).await;
    let mut described = Vec::new();
    for (topic, is_asked) in wanted {
        let sizes = (0..).zip(sizes(cx, &topic).await?).filter(|(slot, _)| is_asked[*slot as usize]);
        let slot = |(slot, bytes)| {
            DescribeLogDirsPartition::default().with_partition_index(slot).with_partition_size(bytes as i64)
        };
        let name = TopicName(topic.stream.name.clone().into());
        described
            .push(DescribeLogDirsTopic::default().with_name(name).with_partitions(sizes.map(slot).collect()));
    }
    Ok(described)
}

async fn sizes(cx: &Context, topic: &Topic) -> Result<Vec<u64>> {
    let mut sizes = vec![0; topic.slots.count() as usize];
    for (range, bytes) in cx.session.admin.sizes(&topic.stream.name).await? {
        let slots = topic.slots.within(range);
        let share = bytes.div_ceil(slots.len().max(1) as u64);
        slots.for_each(|slot| sizes[slot as usize] += share);
    }
    Ok(sizes)
}
