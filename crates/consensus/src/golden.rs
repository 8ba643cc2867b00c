//! What every Raft group's log and snapshot are wrapped in.

use tidelog_golden::Formats;
use tidelog_protocol::Versions;

use crate::log::{Command, Image};

#[test]
fn golden_formats() {
    Formats::default()
        .layout::<Command<'_>>("an entry")
        .layout::<Image>("a snapshot")
        .check("raft", Versions::OF_THIS_BUILD.newest.0);
}
