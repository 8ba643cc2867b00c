//! Every copy of a sealed file has the same damage: `journal/bugs/a-forced-seal-of-damaged-copies-never-ends.md`.

use tidelog_protocol::wire::AdminChange;
use tidelog_storage::FileName;

use crate::script::*;

#[test]
fn the_status_names_a_partition_of_which_no_copy_is_whole() {
    for damaged in [2, 3] {
        Scenario::of(3, 1).losing_records().variant(format!("damaged: {damaged}")).play(|s| {
            (0..150).for_each(|_| _ = s.save(Reading { padding_bytes: 500, ..Van(1).into() }));
            s.rolled(P1);
            s.finalized(P1);
            s.nodes().for_each(|node| s.stop(node));
            for node in 0..damaged {
                let disk = s.back_up(node);
                disk.tamper(FileName::Sealed(P1), |file| file.truncate(file.len() / 2));
                s.restore(node, &disk, Restoration::InPlace);
            }
            s.nodes().for_each(|node| s.start(node));
            s.wait(secs(10));
            let said = s.problems().unwrap();
            let named = said.iter().filter(|it| it.starts_with("no replica has all of partition 1 ")).count();
            s.expect(Promise::Recovery, named == damaged - 2, format_args!("the status says {said:?}"));
            s.administer(AdminChange::DeleteStream(STREAM.into()));
        });
    }
}
