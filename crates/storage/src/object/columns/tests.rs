//! Lists of numbers, and frames that are damaged under a good checksum.

use proptest::prelude::*;
use tidelog_protocol::{HashRange, KeyHash, Timestamp};

use super::*;
use crate::object::Rows;
use crate::object::frame::Base;
use crate::run::Run;

fn packed(numbers: &[u64]) -> Vec<u8> {
    let (mut bytes, mut read) = (Vec::new(), vec![7; numbers.len()]);
    bits::put(&mut numbers.to_vec(), &mut bytes);
    let mut rest = &bytes[..];
    assert_eq!((bits::take(&mut rest, &mut read), &read[..], rest), (Ok(()), numbers, &[][..]));
    bytes
}

#[test]
fn numbers_cost_only_the_bits_in_which_they_differ() {
    let bits_each = |number: fn(u64) -> u64| packed(&Vec::from_iter((0..1000).map(number))).len() * 8 / 1000;
    assert_eq!(bits_each(|_| u64::MAX / 3), 0);
    assert_eq!(bits_each(|n| 1_800_000_000_000 + n % 8 * 1000), 3);
    assert_eq!(bits_each(|n| (n % 7).wrapping_sub(3)), 3);
    assert_eq!(bits_each(|n| if n == 500 { 1 << 63 } else { n % 4 }), 3, "an outlier costs only its group");
}

/// A frame with columns of every kind, and the size of its records.
fn frame() -> (Base, Vec<u8>, usize) {
    let mut run = Run::default();
    for n in 0..40 {
        let key = format!("van-{}", n / 3);
        let value = match n % 9 {
            8 => "odd".into(),
            _ => format!(
                r#"{{"van":"{key}","name":"{}","seq":{n},"id":"{:010x}","on":true}}"#,
                "ab".repeat(n as usize / 6),
                n << 32 | 10
            ),
        };
        run.push(
            n * n,
            Timestamp(n),
            &Record { key_seq: Some(n), ..Record::new(KeyHash(n / 3), key.as_bytes(), value.as_bytes()) },
        );
    }
    let (base, mut bytes) = (Base::of(&run.places, None), Vec::new());
    let rows = Rows::of(&run).unwrap();
    assert!(Writer::default().write((&base, &rows), rows.places(), Form::Columns, &mut bytes));
    (base, bytes, run.bytes.len())
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn any_numbers_come_back(
        (base, scale) in (any::<u64>(), prop_oneof![Just(1), 1..2000u64]),
        usual_shift in 0..64u32,
        drawn in prop::collection::vec((any::<i64>(), prop::option::weighted(0.05, 0..64u32)), 0..100),
    ) {
        let number = |(it, shift): &(i64, Option<u32>)| base.wrapping_add(((it >> shift.unwrap_or(usual_shift)) as u64).wrapping_mul(scale));
        packed(&Vec::from_iter(drawn.iter().map(number)));
    }

    #[test]
    fn a_damaged_frame_never_panics(changes in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 40)) {
        let (base, sound, plain_bytes) = frame();
        for changes in changes.chunks(2).chain(changes.chunks(1)) {
            let mut bytes = sound.clone();
            changes.iter().for_each(|(at, byte)| *at.get_mut(&mut bytes) = *byte);
            let Ok(columns) = Columns::parse(&base, &bytes, plain_bytes) else { continue };
            _ = columns.walk(HashRange::ALL, |saved, row| {
                row.into_iter().for_each(|(shape, cells)| shape.print_cells(saved.record.key, cells, &mut Vec::new()));
                Ok(())
            });
        }
    }
}
