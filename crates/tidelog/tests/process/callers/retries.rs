//! Kinesis's throttling says that a record was not stored, so a retry gets it only if that is known of every attempt.

use std::io::{Read, Write};
use std::net::TcpStream;

use super::crowds::{start, two_topics};
use crate::slot_claims::{Sample, start_and_read};
use crate::support::{PATIENCE, eventually, exchange};

const NOT_STORED: &str = "ProvisionedThroughputExceeded";

fn head(call: usize, attempt: u32, length: usize) -> String {
    let kind = "Content-Type: application/x-amz-json-1.1\r\nX-Amz-Target: Kinesis_20131202.PutRecords";
    let sdk = format!("amz-sdk-invocation-id: {call}\r\namz-sdk-request: ttl=0; attempt={attempt}; max=5");
    format!("POST / HTTP/1.0\r\n{kind}\r\n{sdk}\r\nContent-Length: {length}\r\n\r\n")
}

#[test]
fn a_retry_that_makes_way_as_it_arrives_is_left_in_doubt() {
    let cluster = start(1, "256MiB");
    let begin = |bytes: &[u8]| {
        let mut socket = TcpStream::connect(&cluster.nodes()[0].http).unwrap();
        _ = socket.write_all(bytes);
        socket
    };
    for (attempt, error) in [(1, NOT_STORED), (2, "InternalFailure")] {
        let (mut crowd, large) = (Vec::new(), head(0, 1, 8_000_000) + &"A".repeat(7_000_000));
        // On a slow machine, its time may run out before the crowd has come.
        let answer = eventually("it has had to make way", || {
            let (mut silent, mut answer) = (begin(head(1, attempt, 100).as_bytes()), Vec::new());
            crowd = (0..8).map(|_| begin(large.as_bytes())).collect();
            silent.set_read_timeout(Some(PATIENCE)).unwrap();
            _ = silent.read_to_end(&mut answer);
            String::from_utf8(answer).ok().filter(|it| it.contains("too much is arriving"))
        });
        assert!(answer.contains(error), "attempt {attempt}: {answer}");
    }
}

#[test]
fn a_retry_whose_first_attempt_went_to_another_node_is_left_in_doubt() {
    let mut cluster = start(3, "512MiB");
    let (stuck, down, _) = two_topics(&cluster);
    let record = format!(r#"{{"PartitionKey": "k", "Data": "{}"}}"#, "A".repeat(800_000));
    let body = format!(r#"{{"StreamName": "{stuck}", "Records": [{}]}}"#, vec![record; 7].join(","));
    let http = cluster.nodes()[0].http.clone();
    let put = move |call, attempt| exchange(&http, (head(call, attempt, body.len()) + &body).as_bytes());
    eventually("it is saved", || put(0, 1).contains("SequenceNumber").then_some(()));
    cluster.kill(down).unwrap();

    let (answered, answers) = std::sync::mpsc::channel();
    for call in 1..8 {
        let (put, answered) = (put.clone(), answered.clone());
        std::thread::spawn(move || answered.send(put(call, 2)));
    }
    // Those that were let in are answered after 20 s.
    let first = answers.recv().unwrap();
    assert!(first.contains("InternalFailure") && !first.contains(NOT_STORED), "{first}");
}

/// That build's receipts have another form.
#[test]
fn a_retry_of_what_an_early_build_of_version_3_stored_is_not_stored_again() {
    let Sample { mut cluster, number: call, .. } = Sample::named("early-receipt");
    start_and_read(&mut cluster);
    let body = r#"{"StreamName": "s", "Records": [{"PartitionKey": "van", "Data": "b2xk"}]}"#;
    let retry = head(call as usize, 2, body.len()) + body;
    let answer = eventually("its shard has judged it", || {
        let is_judged = |it: &String| it.contains("SequenceNumber") || it.contains("the shard cannot tell");
        Some(exchange(&cluster.nodes()[0].http, retry.as_bytes())).filter(is_judged)
    });
    assert_eq!(cluster.tidelog("consume s --until-end").succeeds(), "van\told", "{answer}");
}
