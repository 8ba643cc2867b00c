//! A reader runs on while a backup is put back, and still has what a leader said of transactions in the history that is lost.

use tidelog_protocol::{Instant, StreamSettings, marks};
use tidelog_sim::Transacting;

use crate::histories::back_up;
use crate::script::*;

const SCOUTS: &str = "a reader scouted for a transaction's marker";
/// One of its records fills a reader's buffer, so that must ask how the transaction has ended.
const BULKY: Transacting = Transacting {
    id: "bulky",
    pause: ms(200),
    timeout: secs(600),
    aborts: 1.0,
    stalls: 0.0,
    value_bytes: 6 << 10,
};

#[test]
fn a_scout_that_crosses_a_jump_does_not_commit_a_record_whose_abort_is_lost() {
    for (name, kind) in [("Kafka's reader", 0), ("a native reader", 1)] {
        Scenario::of(3, 1).variant(name.into()).on_seeds(3).losing_records().play(|s| {
            s.create_transactions_topic((1, 1), StreamSettings::default()).unwrap();
            let job = s.add_transactor(BULKY);
            s.until("it has written", |it| it.has_undecided_records());
            s.pause(job);
            let backups = back_up(s);
            s.resume(job);
            s.finish_topic_clients().unwrap();
            // Later aborts push that one off the slot's list.
            s.add_transactor(Transacting { id: "brisk", pause: ms(1), value_bytes: 8, ..BULKY });
            s.wait(secs(10));
            s.finish_topic_clients().unwrap();

            let readers = s.add_committed_readers(4 << 10);
            s.pause(readers[1 - kind]);
            let step = std::time::Duration::from_micros(50);
            let scouts = (0..20_000).any(|_| marks::watch(|| s.wait(step)).1.contains_key(SCOUTS));
            s.assume(scouts);
            s.pause(readers[kind]);
            s.write_off_since(Instant(0));
            s.nodes().for_each(|node| s.cut_power(node));
            s.nodes().for_each(|node| s.restore(node, &backups[node], Restoration::Files));
            s.nodes().for_each(|node| s.start(node));
            s.wait(secs(5));
            s.until_healthy();
            s.accept_torn_transactions();

            s.add_transactor(Transacting { id: "later", aborts: 0.0, value_bytes: 8, ..BULKY });
            s.until("one commits", |it| it.transactions_committed() > 0);
            readers.into_iter().for_each(|reader| s.resume(reader));
            s.wait(secs(10));
            // This aborts the one that the backup had open, and the readers must then get the rest.
            s.add_transactor(BULKY);
            s.wait(secs(1));
            s.finish_topic_clients().unwrap();
        });
    }
}
