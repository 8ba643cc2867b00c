//! Gives a stopped cluster's store a long history, so that a cluster can be restored with millions of partitions.
//!
//! ```text
//! cargo run --release -p tidelog-bucket --example long_history -- file:///tmp/store STREAM 1500000
//! ```
//!
//! The map's own changes roll each open partition again and again, and page the result. The new partitions have no
//! records, so nothing ever asks for their objects, and none is written.

use std::sync::Arc;

use tidelog_control::{Archival, Change, Map, Object, Plan, Policy};
use tidelog_protocol::wire::Reshard;
use tidelog_protocol::{Decision, Ending, Partition, StreamId};
use tidelog_tiering::{Catalogue, write_page};

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [url, name, count] = &arguments[..] else {
        return Err("give a store's URL, a stream and a number".into());
    };
    let bucket = tidelog_bucket::open(url, Arc::default());
    let (number, catalogue) = Catalogue::newest(&*bucket).await?.ok_or("the store has no catalogue")?;
    let mut map = catalogue.map()?;
    let stream = map.stream_named(name).ok_or("there is no such stream")?.id;
    for _ in 0..count.parse::<usize>()? / map.open_partitions(stream).count() {
        roll_all(&mut map, stream);
        apply(&mut map, Archival::BeginPage(stream, Policy::default().page_partitions));
        if let Some((attempt, page)) = map.pending_page().zip(map.draft_page()) {
            write_page(&*bucket, attempt, &page).await?;
            apply(&mut map, Archival::EndPage { attempt, is_written: true });
        }
    }
    println!("{} pages", map.pages().count());
    catalogue.with_map(&map).append(&*bucket, number).await?;
    Ok(())
}

fn roll_all(map: &mut Map, stream: StreamId) {
    for Partition { id, replicas, start, .. } in map.open_partitions(stream).cloned().collect::<Vec<_>>() {
        let holder = replicas[0];
        let plan = Plan { stream, reshard: Reshard::Roll(id), replicas: vec![replicas] };
        let intent = map.apply(map.index() + 1, &Change::Reshard(plan)).begun.expect("the partition is free");
        let (decision, at) =
            (Decision::Sealed(vec![Ending::empty_at(start)]), map.stream(stream).unwrap().created_at);
        map.apply(map.index() + 1, &Change::Publish { intent, decision, at });
        apply(map, Archival::Uploads { end: Vec::new(), begin: vec![(id, holder)] });
        let attempt = map.last_attempt();
        let object = Object { attempt, bytes: 100, footer_bytes: 100 };
        apply(map, Archival::Uploads { end: vec![(id, attempt, Some(object))], begin: Vec::new() });
        apply(map, Archival::Catalogued(vec![id]));
        apply(map, Archival::Release(vec![id]));
    }
}

fn apply(map: &mut Map, archival: Archival) {
    map.apply(map.index() + 1, &Change::Archive(archival));
}
