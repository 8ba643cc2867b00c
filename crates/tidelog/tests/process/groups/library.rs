//! Members that use the client library.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use anyhow::{Result, bail};
use tidelog_client::{Error, GroupEvent, GroupOptions, ReaderOptions, Records, Start};
use tidelog_protocol::wire::{GroupKey, GroupRequest, Refusal, Request};
use tokio::task::JoinSet;

use super::rig::{Deliveries, GROUP, Rig, STREAM, Wait};

fn note(deliveries: &mut Deliveries, records: &Records) {
    for saved in records.iter() {
        let [key, value] = [saved.record.key, saved.record.value].map(String::from_utf8_lossy);
        deliveries.entry(key.into()).or_default().push(value.parse().unwrap());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn far_more_members_than_partitions_all_get_work() -> Result<()> {
    const MEMBERS: usize = 100;
    let mut rig = Rig::new(3, 2, 5000).await?;
    let (sink, workers) = (Arc::new(Mutex::new(Deliveries::new())), Arc::new(AtomicUsize::new(0)));
    let mut members = JoinSet::<Result<()>>::new();
    for _ in 0..MEMBERS {
        let (client, sink, workers) = (rig.client.clone(), sink.clone(), workers.clone());
        members.spawn(async move {
            let (mut member, mut has_worked) =
                (client.join(STREAM, GROUP, GroupOptions::default()).await?, false);
            while let Some(event) = member.next().await? {
                if let GroupEvent::Records(records) = event {
                    workers
                        .fetch_add(usize::from(!std::mem::replace(&mut has_worked, true)), Ordering::SeqCst);
                    note(&mut sink.lock().unwrap(), &records);
                }
            }
            Ok(())
        });
    }
    rig.write_until_settled(MEMBERS).await?;
    rig.reshard().await?;
    assert_eq!(rig.wait_for(|| sink.lock().unwrap().clone()).await?, rig.written());
    assert_eq!(workers.load(Ordering::SeqCst), MEMBERS);
    Ok(())
}

#[tokio::test]
async fn a_member_starts_from_a_place_that_its_application_stored() -> Result<()> {
    let mut rig = Rig::new(3, 2, 10).await?;
    rig.write_round().await?;
    let stored =
        rig.client.reader(STREAM, ReaderOptions { start: Start::Latest, ..Default::default() }).await?;
    rig.write_round().await?;

    let mut member =
        rig.client.join(STREAM, GROUP, GroupOptions { until_end: true, ..Default::default() }).await?;
    let mut deliveries = Deliveries::new();
    while let Some(event) = member.next().await? {
        match event {
            GroupEvent::Gained { .. } => member.start_from(&stored.checkpoint())?,
            GroupEvent::Records(records) => note(&mut deliveries, &records),
            other => bail!("a lone member was told of {other:?}"),
        }
    }
    assert_eq!(deliveries.into_values().collect::<Vec<_>>(), [[1]; 10]);
    member.commit().await?;
    Ok(member.leave().await?)
}

#[tokio::test]
async fn deleting_a_stream_ends_its_readers_and_its_groups() -> Result<()> {
    let rig = Rig::new(3, 2, 0).await?;
    let mut reader = rig.client.reader(STREAM, ReaderOptions::default()).await?;
    let mut member = rig.client.join(STREAM, GROUP, GroupOptions::default()).await?;
    assert!(matches!(member.next().await?, Some(GroupEvent::Gained { .. })));
    let describe = GroupRequest::Describe(GroupKey { stream: member.stream().id, name: GROUP.into() });

    rig.admin.delete_stream(STREAM).await?;
    assert_eq!(reader.next().await, Err(Error::StreamDeleted(STREAM.into())));
    let mut wait = Wait::on("the group to go");
    while !matches!(
        rig.admin.call(Request::Group(describe.clone())).await,
        Err(Error::Refused(Refusal::NotFound(_)))
    ) {
        wait.a_little().await?;
    }
    let mut event = member.next().await;
    while event.is_ok() {
        event = member.next().await;
    }
    assert_eq!(event, Err(Error::StreamDeleted(STREAM.into())));
    Ok(())
}
