use tidelog_protocol::Record;
use tidelog_protocol::wire::{AckStatus, Batch, Caution, SlotAppend};

use crate::slots::kinds::RECUTTING;
use crate::slots::placer::tests::{batch, partition, spec, vans};

/// A reading and a second record are stored, but unanswered. Gives what the reading is told when it begins the next epoch.
fn retry_before(second_key_seq: Option<u64>) -> AckStatus {
    let (mut partition, vans, slots) = (partition(), vans(2), spec().hash.slots().unwrap());
    let mut send = |(producer_epoch, first_seq): (u16, u64), key_seq| {
        let (mut records, key) = (Vec::new(), vans[first_seq as usize].as_bytes());
        Record { key_seq, ..Record::new(slots.place(0, key), key, b"") }.encode_into(&mut records);
        let caution = Caution { habits: RECUTTING, may_repeat_old_epoch: true, ..Caution::default() };
        let numbering = SlotAppend { producer_epoch, caution, ..SlotAppend::default() }.into();
        partition.entry(|stamper, table, drafting| {
            let batch = Batch { first_seq, numbering, ..batch(&records) };
            let placement = stamper.place(&batch, (&spec(), table), drafting).unwrap();
            placement.is_new.then(|| stamper.stamp(0, table));
            placement.status
        })
    };
    send((0, 0), Some(1));
    send((0, 1), second_key_seq);
    send((1, 0), Some(1))
}

#[test]
fn a_retried_reading_begins_an_epoch_only_if_no_record_without_a_number_may_follow_it_again() {
    assert!(matches!(retry_before(Some(1)), AckStatus::Committed { .. }));
    assert_eq!(retry_before(None), AckStatus::MayBeStored);
}
