use proptest::collection::vec;
use proptest::prelude::*;

use super::*;

fn packed(plain: &[u8]) -> Vec<u8> {
    let mut packed = Vec::new();
    encode(plain, &mut packed);
    packed
}

fn unpacked(mut packed: &[u8]) -> Result<Vec<u8>, Malformed> {
    let mut plain = Vec::new();
    decode(&Parts::take(&mut packed)?, &mut plain).map(|()| plain)
}

/// Records of one template. Some are shorter than a copy, and some fields are longer.
fn records() -> impl Strategy<Value = Vec<u8>> {
    let field = |kind| match kind {
        0 => vec(b'-'..=b'9', 0..4),
        1 => vec(b'0'..=b'9', 8..40),
        2 => vec(b'a'..=b'b', 6..7),
        3 => vec(b'a'..=b'g', 0..40),
        4 => vec(0x70..=0xff, 0..20),
        _ => vec(0..=0, 0..99),
    };
    vec(("[\",:x\0]{0,3}|[a-z\"]{0,40}", 0..6), 1..6).prop_flat_map(move |template| {
        let record = Vec::from_iter(
            template
                .into_iter()
                .map(|(label, kind)| field(kind).prop_map(move |value| [label.as_bytes(), &value].concat())),
        );
        vec(record, 0..12).prop_map(|records| records.concat().concat())
    })
}

proptest! {
    #[test]
    fn records_come_back_wherever_they_are_cut_off(plain in records()) {
        for end in plain.len().saturating_sub(40)..=plain.len() {
            prop_assert_eq!(unpacked(&packed(&plain[..end])), Ok(plain[..end].to_vec()));
        }
    }

    #[test]
    fn noise_comes_back(alphabet in vec(prop_oneof![any::<u8>(), b'-'..=b'9'], 1..9), picks in vec(any::<usize>(), 0..2000)) {
        let plain = Vec::from_iter(picks.iter().map(|pick| alphabet[pick % alphabet.len()]));
        prop_assert_eq!(unpacked(&packed(&plain)), Ok(plain));
    }

    /// A thread's scratch memory has other streams' records.
    #[test]
    fn damaged_bytes_never_give_what_was_unpacked_before(plain in records(), changes in vec(any::<(prop::sample::Index, u8)>(), 1..4)) {
        let mut packed = packed(&plain);
        changes.iter().for_each(|(at, byte)| *at.get_mut(&mut packed[7..]) = *byte);
        let after = |byte| {
            with_scratch(1 << 16, |scratch| scratch.fill(byte));
            unpacked(&packed)
        };
        prop_assert_eq!(after(0x11), after(0xee));
        prop_assert!(after(0).iter().all(|text| text.len() == plain.len()));
    }
}

/// Stored frames must be read alike by every later release.
#[test]
fn each_kind_of_step_means_what_the_format_says() {
    let first = b"id=0123ab n=-1.5 xy=AB v=\x81\x01 w=abc id=0123ab and a long ending;";
    let mut steps = [&[first.len() as u8][..], first, &[first.len() as u8]].concat();
    steps.extend(b"\x3c\x06\x32\x4aCD\x3b\x07\x3d\x03def\x4c\x86\x3f\x01\x0e\x01!\x7a\x20");
    let bytes = [&b"tls\x83\x7c\x01\x57\x03\xef\xcd\x98"[..], &[steps.len() as u8], &steps].concat();
    let second = b"id=fedc89 n=42 xy=CD v=\x07 w=def id=fedc89 and a long ending;!id";
    assert_eq!(unpacked(&bytes), Ok([&first[..], second].concat()));
}
