//! `tidelog estimate`, which needs no cluster.

use crate::support::{noise, tidelog};

fn reading(n: u64) -> String {
    format!(
        r#"{{"van":"van-{}","seq":{},"lat":51.{:06},"rpm":{}}}"#,
        n % 200,
        n / 200,
        n * 7919 % 1_000_000,
        n % 3001
    )
}

#[test]
fn readings_shrink_and_noise_does_not() {
    let sizes = |value: fn(u64) -> String| {
        let lines = String::from_iter((0..4000).map(|n| format!("van-{}\t{}\n", n % 200, value(n))));
        let (bytes, sizes) = (lines.len() - 2 * 4000, tidelog("estimate --json").input(lines).json());
        assert_eq!((&sizes["records"], &sizes["bytes"]), (&4000.into(), &bytes.into()));
        ["block_bytes", "history_bytes"].map(|it| sizes[it].as_f64().unwrap() / bytes as f64)
    };
    let ([blocks, history], of_noise) = (sizes(reading), sizes(|n| noise(n, 200)));
    assert!(history < blocks && blocks < 0.5, "{blocks} and {history}");
    assert!(of_noise.iter().all(|it| (0.5..1.1).contains(it)), "{of_noise:?}");
}

#[test]
fn it_takes_the_forms_that_produce_does_and_names_a_bad_line() {
    let csv =
        tidelog("estimate --csv --key-column van --partitions 4").input("van,rpm\nvan-7,668\n").succeeds();
    assert!(csv.starts_with("1 record"), "{csv}");
    let lines =
        "{\"key\": \"van-7\", \"value\": \"a\"}\n{\"key\": \"van-7\", \"value\": \"b\", \"key_seq\": -1}\n";
    tidelog("estimate").input(lines).fails(1, "line 2: ");
    tidelog("estimate").input(format!("van-7 {}\n", "x".repeat(1 << 20 | 1))).fails(1, "line 1: ");
    tidelog("estimate").input("").fails(1, "no records");
    tidelog("estimate --block-records 0").fails(2, "--block-records");
}
