use proptest::collection::vec;
use proptest::prelude::*;

use super::*;

fn unpacked(mut packed: &[u8]) -> Result<Vec<u8>, Malformed> {
    let mut plain = Vec::new();
    decode(&Parts::take(&mut packed)?, &mut plain).map(|()| plain)
}

proptest! {
    /// A thread's scratch memory has other streams' records.
    #[test]
    fn damaged_bytes_never_give_what_was_unpacked_before(changes in vec(any::<(prop::sample::Index, u8)>(), 1..4)) {
        let (mut packed, plain) = sample();
        changes.iter().for_each(|(at, byte)| *at.get_mut(&mut packed[7..]) = *byte);
        let after = |byte| {
            with_scratch(1 << 16, |scratch| scratch.fill(byte));
            unpacked(&packed)
        };
        prop_assert_eq!(after(0x11), after(0xee));
        prop_assert!(after(0).iter().all(|text| text.len() == plain.len()));
    }
}

/// A frame that has each kind of step, and its text.
fn sample() -> (Vec<u8>, Vec<u8>) {
    let first = b"id=0123ab n=-1.5 xy=AB v=\x81\x01 w=abc id=0123ab and a long ending;";
    let mut steps = [&[first.len() as u8][..], first, &[first.len() as u8]].concat();
    steps.extend(b"\x3c\x06\x32\x4aCD\x3b\x07\x3d\x03def\x4c\x86\x3f\x01\x0e\x01!\x7a\x20");
    let bytes = [&b"tls\x83\x7c\x01\x57\x03\xef\xcd\x98"[..], &[steps.len() as u8], &steps].concat();
    let second = b"id=fedc89 n=42 xy=CD v=\x07 w=def id=fedc89 and a long ending;!id";
    (bytes, [&first[..], second].concat())
}

/// Stored frames must be read alike by every later release.
#[test]
fn each_kind_of_step_means_what_the_format_says() {
    let (packed, plain) = sample();
    assert_eq!(unpacked(&packed), Ok(plain));
}
