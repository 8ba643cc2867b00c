//! What a worker does with a group's members when time is up.

use tidelog_protocol::{KeyHash, Record, SavedRecord, Timestamp};

use super::*;
use crate::check::{Audit, Errors, Written};
use crate::fleet::{Reading, Shard, Stamp};
use crate::link::Share;
use crate::workload::Workload;

const KEY: &[u8] = b"van";

/// The day's readers, of one key. They are never started, so they need no cluster.
fn readers() -> Rc<Readers> {
    let day = include_str!("../../../../../workloads/day.toml");
    let workload = Workload::parse(day, &["fleet.keys=1".into()]).unwrap();
    let share = Share {
        workload: serde_json::to_string(&workload).unwrap(),
        role: Role::Readers,
        shard: Shard { index: 0, of: 1 },
        cluster: "127.0.0.1:1".into(),
        stream: "vans".into(),
        counts_crossings: false,
        epoch_ns: 0,
    };
    Readers::new(Rc::new(Worker::new(&share).unwrap()), share.role)
}

/// Two members of a group are given the only record, one after the other, and the first never hears that it
/// was replaced. Gives the errors and the redeliveries that the coordinator finds after these `orders`.
fn verdict_on_a_repeat(is_first_in_doubt: bool, orders: &[Order]) -> (Errors, u64) {
    let readers = readers();
    let (workload, mut value) = (&readers.worker.workload, Vec::new());
    Stamp::new(workload).write(KEY, Reading { series: 0, seq: 0, after: None, intended: 0 }, &mut value);
    let saved =
        SavedRecord { offset: 0, saved_at: Timestamp(0), record: Record::new(KeyHash(7), KEY, &value) };
    let members: Vec<_> = readers.slots.iter().filter(|slot| slot.spec.mode == Mode::Group).take(2).collect();
    for (now_ns, member) in (1..).zip(&members) {
        member.trail.borrow_mut().deliver([saved].into_iter(), now_ns, &mut Vec::new());
    }
    members[0].is_in_doubt.set(is_first_in_doubt);

    orders.iter().for_each(|order| _ = readers.obey(order.clone()));
    let mut audit = Audit::new(0);
    members
        .iter()
        .filter_map(|member| member.trail.borrow_mut().take_findings())
        .for_each(|it| audit.add(it));
    (audit.verdict(&Written { sent: vec![1, 0], ..Written::default() }, &[]), audit.redelivered())
}

#[tokio::test]
async fn a_write_off_excuses_a_repeat_only_of_what_a_member_with_no_lease_had() {
    let (duplicate, excused) = ((Errors { duplicated: 1, ..Errors::default() }, 0), (Errors::default(), 1));
    assert_eq!(verdict_on_a_repeat(true, &[Order::HandIn]), duplicate);
    assert_eq!(verdict_on_a_repeat(true, &[Order::HandIn, Order::WriteOff, Order::HandIn]), excused);
    assert_eq!(verdict_on_a_repeat(false, &[Order::HandIn, Order::WriteOff, Order::HandIn]), duplicate);
}
