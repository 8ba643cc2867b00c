//! The parts of `scripts/replay` that must be fast. Each prints how many bytes it moved, and in how many seconds.
//!
//! | | |
//! |---|---|
//! | `replay write CLUSTER RECORDS` | fills the stream `s` |
//! | `replay read CLUSTER` | reads all of it with one reader, and counts keys and values |
//! | `replay get URL NAME:BYTES...` | fetches objects with plain parallel GETs |

#![allow(clippy::disallowed_methods, reason = "it measures real time")]

use std::sync::Arc;
use std::time::Instant;

use futures_util::{StreamExt, TryStreamExt, stream};
use tidelog_client::{Client, ReaderOptions, Write};

type Outcome = Result<usize, Box<dyn std::error::Error>>;

const VANS: usize = 100_000;
const GET_BYTES: u64 = 16 << 20;
const GETS_AT_ONCE: usize = 16;

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let began = Instant::now();
    let bytes = match &arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["write", cluster, records] => write(&Client::new(cluster)?, records.parse()?).await,
        ["read", cluster] => read(&Client::new(cluster)?).await,
        ["get", url, objects @ ..] => get(url, objects).await,
        _ => Err("see the top of this example".into()),
    }?;
    println!("{bytes} {}", began.elapsed().as_secs_f64());
    Ok(())
}

async fn write(client: &Client, records: usize) -> Outcome {
    let (producer, value) = (client.producer("s").await?, [b'x'; 190]);
    for record in 0..records {
        drop(producer.send(Write::new(&format!("van-{:06}", record % VANS), &value)).await);
    }
    producer.flush().await?;
    Ok(records * 200)
}

async fn read(client: &Client) -> Outcome {
    let mut reader = client.reader("s", ReaderOptions { until_end: true, ..Default::default() }).await?;
    let mut bytes = 0;
    while let Some(records) = reader.next().await? {
        bytes += records.iter().map(|it| it.record.key.len() + it.record.value.len()).sum::<usize>();
    }
    Ok(bytes)
}

async fn get(url: &str, objects: &[&str]) -> Outcome {
    let (bucket, mut gets) = (tidelog_bucket::open(url, Arc::default()), Vec::new());
    for object in objects {
        let (name, bytes) = object.split_once(':').ok_or("give NAME:BYTES")?;
        for start in (0..bytes.parse()?).step_by(GET_BYTES as usize) {
            let (bucket, name) = (bucket.clone(), name.to_owned());
            gets.push(async move { bucket.get(&name, Some(start..start + GET_BYTES)).await });
        }
    }
    let got = stream::iter(gets).map(tokio::spawn).buffer_unordered(GETS_AT_ONCE);
    Ok(got
        .map(|got| got.expect("a GET does not panic"))
        .try_fold(0, async |sum, it| Ok(sum + it.len()))
        .await?)
}
