//! JSON lines from the harness, and to it.

use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tidelog_client::{Outcome, Records, Write};
use tokio::io::{AsyncBufReadExt, BufReader, Lines, Stdin};

pub struct Input(Lines<BufReader<Stdin>>);

impl Input {
    pub fn new() -> Self {
        Self(BufReader::new(tokio::io::stdin()).lines())
    }

    pub async fn next<T: DeserializeOwned>(&mut self) -> Option<T> {
        let line = self.0.next_line().await.expect("the harness writes text")?;
        Some(serde_json::from_str(&line).expect("the harness writes JSON"))
    }

    pub async fn ask<T: DeserializeOwned>(&mut self, question: Value) -> T {
        say(question);
        self.next().await.expect("the harness answers")
    }
}

#[derive(Deserialize)]
pub struct Reading {
    pub key: String,
    value: String,
    key_seq: Option<u64>,
}

impl Reading {
    pub fn write(&self, deadline_s: Option<f64>) -> Write<'_> {
        let mut write = Write::new(&self.key, &self.value);
        write.key_seq = self.key_seq;
        write.deadline = deadline_s.map(std::time::Duration::from_secs_f64);
        write
    }
}

pub fn say(line: Value) {
    println!("{line}");
}

pub fn answer(line: usize, outcome: Outcome) {
    say(match outcome {
        Outcome::Saved { partition, offset } => {
            json!({"line": line, "outcome": "saved", "partition": partition.0, "offset": offset})
        }
        Outcome::Refused(why) => json!({"line": line, "outcome": "refused", "reason": why.to_string()}),
        Outcome::Unknown(why) => json!({"line": line, "outcome": "unknown", "reason": why.to_string()}),
    });
}

pub fn of(records: &Records) -> impl Iterator<Item = Value> {
    records.iter().map(|saved| {
        json!({
            "key": String::from_utf8_lossy(saved.record.key),
            "value": String::from_utf8_lossy(saved.record.value),
            "partition": records.partition().0,
            "offset": saved.offset,
        })
    })
}
