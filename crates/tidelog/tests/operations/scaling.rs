//! Partitions come and go by themselves: with the load, and with age.

use crate::site::Site;

#[test]
fn a_stream_splits_under_load_and_merges_when_it_ends() {
    let site = Site::start(3, "--partitions 1 --autoscale 1..8 --partition-rate 20");
    let mut written = 0;
    site.wait_until("it has split to its maximum", || {
        site.produce(written..written + 1000);
        written += 1000;
        site.partitions("open").len() == 8
    });
    site.wait_until("it has merged back", || site.partitions("open").len() == 1);
    assert_eq!(site.consume(None).0, Vec::from_iter(0..written));
}

#[test]
fn retention_deletes_old_records_and_says_so_to_a_reader_that_missed_them() {
    let site = Site::start(3, "--partitions 2");
    site.produce(0..100);
    let (_, behind) = site.consume(None);
    site.produce(100..200);
    let (_, caught_up) = site.consume(None);

    site.ok("stream configure vans --retention 1s");
    site.wait_until("the first partitions have left the lineage", || {
        site.partitions("open").iter().all(|it| it["start_offset"] != 0)
            && site.partitions("sealed").is_empty()
    });
    site.ok("stream configure vans --retention off");
    site.produce(200..300);

    assert_eq!(site.consume(None).0, Vec::from_iter(200..300));
    assert_eq!(site.consume(Some(&caught_up)).0, Vec::from_iter(200..300));
    let expired = site.run(&format!("consume vans --until-end --checkpoint {behind}"));
    assert!(!expired.status.success() && String::from_utf8_lossy(&expired.stderr).contains("retention"));
}
