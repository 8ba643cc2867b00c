//! `produce` with a file as its input.

use std::io::{Seek, Write};
use std::process::{Command, Output};

use crate::support::*;

fn produce(cluster: &TestCluster, flags: &str, content: &[u8]) -> Output {
    let mut file = tempfile::tempfile().unwrap();
    file.write_all(content).and_then(|()| file.rewind()).unwrap();
    let words = format!("produce s --cluster {} {flags}", cluster.nodes()[0].address());
    Command::new(env!("CARGO_BIN_EXE_tidelog")).args(words.split_whitespace()).stdin(file).output().unwrap()
}

#[test]
fn nothing_is_stored_of_a_long_file_whose_last_line_is_in_another_encoding() {
    let cluster = TestCluster::with_stream(1, 1);
    let ran = produce(&cluster, "", &[&b"van-7 parked\n".repeat(100_000), &b"v\xe4n-8 moving"[..]].concat());
    let said = String::from_utf8_lossy(&ran.stderr);
    assert!(ran.status.code() == Some(1) && said.contains("line 100001 is not UTF-8"), "{said}");
    assert_eq!(cluster.tidelog("consume s --until-end").succeeds(), "");
}

#[test]
fn a_numbered_csv_file_is_stored_once_however_often_it_is_sent() {
    let cluster = TestCluster::with_stream(1, 1);
    let flags = "--csv --key-column plate --value-column km --key-seq-column n";
    for _ in 0..2 {
        let ran = produce(
            &cluster,
            flags,
            "\u{feff}plate;n;km\r\nXX00 AAA;1;4,5\r\nXX00 AAA;2;7\r\n\r\n".as_bytes(),
        );
        assert!(ran.status.success(), "{ran:?}");
    }
    assert_eq!(cluster.tidelog("consume s --until-end").succeeds(), "XX00 AAA\t4,5\nXX00 AAA\t7");
}
