//! Writes a record to the stream `readings`, and prints all that the stream holds.

use tidelog_client::{Client, Error, ReaderOptions, Write};

#[tokio::main]
async fn main() -> Result<(), Error> {
    let client = Client::new("127.0.0.1:7450")?;

    let producer = client.producer("readings").await?;
    let delivery = producer.send(Write::new("van-7", "odometer=48254")).await;
    println!("{:?}", delivery.await);

    let options = ReaderOptions { until_end: true, ..Default::default() };
    let mut reader = client.reader("readings", options).await?;
    while let Some(records) = reader.next().await? {
        records.iter().for_each(|saved| println!("{}", saved.record.value.escape_ascii()));
    }
    Ok(())
}
