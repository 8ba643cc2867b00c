//! A transaction's records are archived, and the partition that has its marker is lost.

use tidelog_protocol::StreamSettings;
use tidelog_protocol::wire::AdminChange;
use tidelog_sim::Transacting;

use crate::script::*;

const JOB: Transacting =
    Transacting { id: "job", pause: ms(200), timeout: secs(600), aborts: 0.0, stalls: 0.0, value_bytes: 8 };

#[test]
fn a_restore_keeps_a_commit_whose_marker_was_not_archived() {
    let scenario = Scenario::of(3, 1).with_store().losing_records();
    scenario.reaches("the map knew of a commit whose marker was lost").play(|s| {
        let first = s.create_transactions_topic((1, 1), StreamSettings::default()).unwrap()[0];
        let job = s.add_transactor(JOB);
        s.until("it has written", |it| it.has_undecided_records());
        s.until("it asks to commit", |it| !it.has_undecided_records());
        s.cut(&[job], &[0, 1, 2].map(Host::Node));
        let child = s.rolled(first);
        s.until("it is archived", |it| it.map().is_archived(first));
        s.reconnect_all();
        s.finish_topic_clients().unwrap();
        s.assume(s.transactions_committed() == 1);
        // Until a catalogue has that.
        s.wait(secs(15));
        s.assume(!s.map().is_archived(child));
        s.nodes().for_each(|node| s.cut_power(node));

        s.restore_beside(3);
        s.inherit_transactions();
        s.expect(Promise::Scenario, s.transactions_committed() == 1, "no reader is owed the commit");
        // Asked for in this way, it excuses no reader.
        s.administer(AdminChange::AcceptTornTransactions(World::TRANSACTIONS.into()));
        s.add_transactor(JOB);
        s.until("another commits", |it| it.transactions_committed() > 1);
        s.add_committed_readers(1 << 20);
        s.finish_topic_clients().unwrap();
    });
}
