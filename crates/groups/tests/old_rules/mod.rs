//! Entries as release 0.3 wrote them, which every later build must replay by its rules.

use tidelog_groups::Command;
use tidelog_protocol::codec;

/// The step by which that release began each entry.
const ITS_RULES: u8 = 6;

/// The same steps under those rules.
pub fn as_of_release_0_3(command: &Command) -> Command {
    let mut bytes = codec::encode(command);
    let mut steps = &bytes[..];
    codec::take::<usize>(&mut steps).unwrap();
    let first_step = bytes.len() - steps.len();
    bytes[first_step] = ITS_RULES;
    codec::decode(&bytes).unwrap()
}
