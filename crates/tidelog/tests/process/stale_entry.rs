//! An entry node whose map is behind, or that is given a request late.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tidelog_client::Client;
use tidelog_protocol::wire::{
    AdminResponse, ClientFrame, Greeting, GroupChange, GroupRequest, NodeFrame, Push, Request, Response, Role,
};
use tidelog_protocol::{HashRange, Timestamp, codec, frame};

use crate::support::{Run, TestCluster, eventually, tidelog};

/// The address of a proxy for `node`, which edits its answers.
pub fn proxy(node: String, edit: impl Fn(&mut NodeFrame) + Clone + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let node = TcpStream::connect(&node).unwrap();
            let (mut from, mut to) = (client.try_clone().unwrap(), node.try_clone().unwrap());
            std::thread::spawn(move || io::copy(&mut from, &mut to));
            let edit = edit.clone();
            std::thread::spawn(move || pass_answers(node, client, edit));
        }
    });
    address
}

fn pass_answers(mut node: TcpStream, mut client: TcpStream, edit: impl Fn(&mut NodeFrame)) -> io::Result<()> {
    let (mut held, mut chunk) = (Vec::new(), [0; 4096]);
    while let length @ 1.. = node.read(&mut chunk)? {
        held.extend(&chunk[..length]);
        let (mut rest, mut out) = (&held[..], Vec::new());
        while let Some(body) = frame::take(&mut rest, usize::MAX).unwrap() {
            let mut answer = codec::decode(body).unwrap();
            edit(&mut answer);
            frame::write(&answer, &mut out);
        }
        held = rest.to_vec();
        client.write_all(&out)?;
    }
    Ok(())
}

/// Or the client would go straight to the node.
fn hide_members(answer: &mut NodeFrame) {
    if let NodeFrame::Reply(_, Ok(Response::Members(_))) = answer {
        *answer = NodeFrame::Pong;
    }
}

/// Its listings say that the first partition is still open.
fn stale_proxy(node: String) -> String {
    proxy(node, |answer| {
        if let NodeFrame::Reply(_, Ok(Response::Lineage(page))) = answer
            && page.partitions.first().is_some_and(|it| it.partition.parents.is_empty())
        {
            page.partitions.truncate(1);
            let first = &mut page.partitions[0].partition;
            (first.ending, first.children) = (None, Vec::new());
        }
    })
}

#[tokio::test]
async fn a_time_is_found_in_partitions_that_the_entry_node_has_not_heard_of() {
    let cluster = TestCluster::with_stream(1, 1);
    cluster.save_numbers(0..100);
    cluster.tidelog("partition roll s 1").succeeds();
    cluster.save_numbers(100..200);
    cluster.tidelog("partition split s 2").succeeds();
    cluster.save_numbers(200..300);
    cluster.save_numbers(300..400);

    let all = cluster.tidelog("consume s --json --until-end").lines();
    let admin = Client::new(&stale_proxy(cluster.addresses())).unwrap().pinned().admin();
    for time in all.iter().filter_map(|line| line["saved_at_ms"].as_u64()).step_by(50) {
        let place = admin.checkpoint_at("s", HashRange::ALL, Timestamp(time)).await.unwrap();
        let since = all.iter().filter(|line| line["saved_at_ms"].as_u64() >= Some(time));
        assert_eq!(cluster.read_numbers(Some(&place.to_string())).0.len(), since.count());
    }
}

/// The search is told of the child. Its reads then ask another node, which has the two parents' hashes enter it apart.
#[tokio::test]
async fn a_time_is_found_in_a_merged_partition_that_only_some_nodes_have_heard_of() {
    let cluster = TestCluster::with_stream(1, 2);
    let (old, listings) = (Arc::new(Mutex::new(None)), Arc::new(Mutex::new(0)));
    let count = listings.clone();
    let address = proxy(cluster.addresses(), move |answer| {
        hide_members(answer);
        if let NodeFrame::Reply(_, Ok(Response::Lineage(page))) = answer {
            let (mut old, mut count) = (old.lock().unwrap(), count.lock().unwrap());
            if page.partitions.iter().any(|it| !it.partition.parents.is_empty()) {
                *count += 1;
                *page = old.clone().filter(|_| *count > 1).unwrap_or(page.clone());
            } else if page.partitions.len() == 2 {
                let holders = &mut old.insert(page.clone()).partitions[0].holders;
                holders
                    .iter_mut()
                    .for_each(|it| it.address = (&*proxy(it.address.to_string(), end_late)).into());
            }
        }
    });
    cluster.save_numbers(0..20);
    let first = tidelog(&format!("consume s --json --until-end --cluster {address}")).lines();
    let key_in = |partition: u64| {
        first.iter().find(|it| it["partition"] == partition).unwrap()["key"].as_str().unwrap()
    };
    cluster.tidelog("partition merge s 1 2").succeeds();

    let admin = Client::new(&address).unwrap().pinned().admin();
    for (busy, quiet) in [(key_in(1), key_in(2)), (key_in(2), key_in(1))] {
        cluster.tidelog("produce s").input(format!("{busy} before\n").repeat(1000)).succeeds();
        tokio::time::sleep(Duration::from_millis(5)).await;
        cluster.tidelog("produce s").input(format!("{quiet} after\n")).succeeds();
        let last = cluster
            .tidelog("consume s --json --until-end")
            .lines()
            .into_iter()
            .max_by_key(|it| it["offset"].as_u64());
        let time = Timestamp(last.unwrap()["saved_at_ms"].as_u64().unwrap());
        for _ in 0..4 {
            *listings.lock().unwrap() = 0;
            let place = admin.checkpoint_at("s", HashRange::ALL, time).await.unwrap();
            let since = cluster.tidelog(&format!("consume s --until-end --checkpoint {place}")).succeeds();
            assert_eq!(since.lines().count(), 1);
        }
    }
}

fn end_late(answer: &mut NodeFrame) {
    if let NodeFrame::Push(_, Push::Finished(_)) = answer {
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// A stream is made again as a topic. Each of the commands is first told of the old one, as by a node that is cut off.
fn made_again() -> (TestCluster, impl Fn(&str) -> Run) {
    let cluster = TestCluster::with_stream(1, 1);
    let (old, is_due) = (Arc::new(Mutex::new(None)), Arc::new(Mutex::new(false)));
    let is_armed = is_due.clone();
    let address = proxy(cluster.addresses(), move |answer| {
        hide_members(answer);
        if let NodeFrame::Reply(_, Ok(response @ Response::Resolve(..))) = answer {
            let old = old.lock().unwrap().get_or_insert_with(|| response.clone()).clone();
            if std::mem::take(&mut *is_due.lock().unwrap()) {
                *response = old;
            }
        }
    });
    let through_proxy = move |args: &str| {
        *is_armed.lock().unwrap() = true;
        tidelog(&format!("{args} --cluster {address}"))
    };
    through_proxy("consume s --until-end").succeeds();
    cluster.tidelog("stream delete s").succeeds();
    cluster.tidelog("stream create s --slots 8 --replicas 1").succeeds();
    cluster.tidelog("produce s").input("van-7 first\n").succeeds();
    (cluster, through_proxy)
}

#[test]
fn one_key_is_read_by_the_hash_of_the_stream_that_is_read() {
    let (_cluster, stale) = made_again();
    assert_eq!(stale("consume s --key van-7 --until-end").succeeds().trim(), "van-7\tfirst");
}

#[test]
fn a_reader_that_was_first_told_of_a_deleted_stream_reads_the_live_one() {
    let (_cluster, stale) = made_again();
    assert_eq!(stale("consume s --until-end").succeeds().trim(), "van-7\tfirst");
    assert_eq!(stale("consume s --group g --until-end").succeeds().trim(), "van-7\tfirst");
    stale("group reset s g --from latest").succeeds();
    stale("group reset s g --from earliest").succeeds();
}

#[test]
fn a_producer_that_was_first_told_of_a_deleted_stream_writes_to_the_live_one() {
    let (cluster, stale) = made_again();
    stale("produce s").input("van-7 second\nvan-7 third\n").succeeds();
    let all = cluster.tidelog("consume s --until-end").succeeds();
    assert_eq!(all.trim(), "van-7\tfirst\nvan-7\tsecond\nvan-7\tthird");
}

/// Its entry node has not heard of it, as if it were cut off. The records come from the leader.
#[test]
fn a_running_copy_hears_of_a_key_expiry_though_its_entry_node_has_not() {
    expect_a_repeat_to_be_marked(|answer| {
        if let NodeFrame::Reply(_, Ok(Response::Resolve(stream, _))) = answer {
            (stream.had_key_expiry, stream.settings.key_expiry) = (false, None)
        }
    });
}

/// `journal/bugs/a-checkpoint-waited-for-a-silent-node.md`
#[test]
fn a_checkpoint_does_not_wait_for_the_settings() {
    let (cluster, is_silent) = (TestCluster::with_stream(1, 1), Arc::new(Mutex::new(false)));
    let silence = is_silent.clone();
    let address = proxy(cluster.addresses(), move |answer| {
        hide_members(answer);
        if matches!(answer, NodeFrame::Reply(_, Ok(Response::Resolve(..)))) && *silence.lock().unwrap() {
            *answer = NodeFrame::Pong;
        }
    });
    let reader = tidelog(&format!("consume s --json --cluster {address}")).spawn();
    let mut producer = cluster.tidelog("produce s --json").spawn();
    let mut input = producer.stdin();
    let mut save_and_read = |value: &str| {
        writeln!(input, r#"{{"key":"van","value":"{value}"}}"#).unwrap();
        while reader.next_json()["value"] != value {}
    };
    save_and_read("first");
    *is_silent.lock().unwrap() = true;
    std::thread::sleep(Duration::from_millis(600));
    save_and_read("second");
    writeln!(input, r#"{{"key":"other","value":"numbered","key_seq":1}}"#).unwrap();
    while reader.next_json()["value"] != "numbered" {}
    assert!(reader.next_json()["checkpoint"].is_string());
}

fn expect_a_repeat_to_be_marked(edit: fn(&mut NodeFrame)) {
    let cluster = TestCluster::with_stream(1, 1);
    let address = proxy(cluster.addresses(), move |answer| {
        hide_members(answer);
        edit(answer);
    });
    let reader = tidelog(&format!("consume s --json --cluster {address}")).spawn();
    let save_and_read = || {
        cluster.tidelog("produce s").input(r#"{"key": "van-7", "value": "", "key_seq": 0}"#).succeeds();
        std::iter::repeat_with(|| reader.next_json()).find(|line| line["key"].is_string()).unwrap()
    };
    save_and_read();
    cluster.tidelog("stream configure s --key-expiry 2s").succeeds();
    eventually("the key expires", || {
        cluster.tidelog("stream last-key-seq s van-7 --json").json()["key_seq"].as_null()
    });
    assert!(save_and_read()["key_seq_may_repeat"] == true, "a number that repeats is not marked");
}

/// The copy has lain in a stalled connection, while the member made its group through another.
#[test]
fn a_late_copy_of_a_members_request_does_not_make_a_deleted_group_again() {
    let cluster = TestCluster::with_stream(1, 1);
    cluster.save_numbers(0..10);
    let (listener, node) = (TcpListener::bind("127.0.0.1:0").unwrap(), cluster.addresses());
    let (address, sent) = (listener.local_addr().unwrap(), Arc::new(Mutex::new(Vec::new())));
    let tap = sent.clone();
    std::thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            let mut node = TcpStream::connect(&node).unwrap();
            let (from, to, tap) = (node.try_clone().unwrap(), client.try_clone().unwrap(), tap.clone());
            std::thread::spawn(move || pass_answers(from, to, hide_members));
            std::thread::spawn(move || {
                let (mut all, mut chunk) = (Vec::new(), [0; 4096]);
                while let Ok(length @ 1..) = client.read(&mut chunk) {
                    all.extend(&chunk[..length]);
                    tap.lock().unwrap().push(all.clone());
                    _ = node.write_all(&chunk[..length]);
                }
            });
        }
    });
    tidelog(&format!("consume s --group g --from latest --until-end --cluster {address}")).succeeds();
    cluster.tidelog("group delete s g").succeeds();

    let creation = |mut bytes: &[u8]| {
        let mut calls = std::iter::from_fn(|| frame::take(&mut bytes, usize::MAX).unwrap()).skip(1);
        calls.find_map(|body| match codec::decode(body).ok()? {
            call @ ClientFrame::Call(_, Request::Group(GroupRequest::Change(_, GroupChange::Create(_)))) => {
                Some(call)
            }
            _ => None,
        })
    };
    let (mut late, mut node) = (Vec::new(), TcpStream::connect(cluster.addresses()).unwrap());
    frame::write(&Greeting::from(Role::Client), &mut late);
    frame::write(&sent.lock().unwrap().iter().find_map(|bytes| creation(bytes)).unwrap(), &mut late);
    node.write_all(&late).unwrap();
    assert!(node.read(&mut [0; 64]).unwrap() > 0);
    assert_eq!(cluster.tidelog("consume s --group g --until-end").succeeds().lines().count(), 10);
}

/// The first two lists of streams are from before `s` was made, and each description is of an earlier `s`.
#[test]
fn an_old_list_or_description_hides_no_group() {
    let cluster = TestCluster::with_stream(1, 1);
    let (lists, old) = (Arc::new(Mutex::new(0)), Arc::new(Mutex::new(None)));
    let address = proxy(cluster.addresses(), move |answer| {
        hide_members(answer);
        match answer {
            NodeFrame::Reply(_, Ok(Response::Admin(AdminResponse::Streams(all)))) => {
                let mut lists = lists.lock().unwrap();
                *lists += 1;
                all.retain(|_| *lists > 2)
            }
            NodeFrame::Reply(_, Ok(Response::Admin(it @ AdminResponse::Description(_)))) => {
                *it = old.lock().unwrap().get_or_insert_with(|| it.clone()).clone()
            }
            _ => {}
        }
    });
    let stale = |args: &str| tidelog(&format!("{args} --cluster {address}"));
    stale("stream describe s").succeeds();
    for command in ["stream delete s", "stream create s --replicas 1", "group reset s g --from earliest"] {
        cluster.tidelog(command).succeeds();
    }
    assert_eq!(stale("group list --json").lines().len(), 1);
    stale("group describe s g").fails(1, "has been made again");
    stale("group delete s g").succeeds();
    assert!(cluster.tidelog("group list --json").lines().is_empty());
}

/// The first listing is from just before retention took the oldest partition.
#[tokio::test(flavor = "multi_thread")]
async fn a_search_for_a_time_begins_again_if_retention_overtakes_it() {
    let cluster = TestCluster::with_stream(1, 1);
    cluster.save_numbers(0..10);
    cluster.roll_all();
    cluster.save_numbers(10..20);
    let direct = Client::new(&cluster.addresses()).unwrap().admin();
    let from = tidelog_protocol::Checkpoint::origin(direct.stream("s").await.unwrap().id, HashRange::ALL);
    let listing = direct.call(Request::Lineage { from, after: Default::default() }).await.unwrap();
    cluster.tidelog("stream configure s --retention 1s").succeeds();
    let first = || cluster.tidelog("consume s -n 1").run().stdout.concat();
    eventually("it has expired", || first().ends_with("10").then_some(()));

    let old = listing.clone();
    let always_late = proxy(cluster.addresses(), move |frame| {
        if let NodeFrame::Reply(_, Ok(answer @ Response::Lineage(_))) = frame {
            *answer = old.clone();
        }
    });
    let admin = Client::new(&always_late).unwrap().pinned().admin();
    let start = admin.start_at("s", HashRange::ALL, Timestamp(1)).await;
    assert!(matches!(start, Err(tidelog_client::Error::TimedOut { .. })), "{start:?}");

    let listing = Arc::new(Mutex::new(Some(listing)));
    let late = proxy(cluster.addresses(), move |frame| {
        if let NodeFrame::Reply(_, Ok(answer @ Response::Lineage(_))) = frame {
            listing.lock().unwrap().take().into_iter().for_each(|old| *answer = old);
        }
    });
    let start =
        Client::new(&late).unwrap().pinned().admin().start_at("s", HashRange::ALL, Timestamp(1)).await;
    assert_eq!(start, Ok(tidelog_client::Start::Earliest));
}

/// Retention takes the partition in which the time was found before the reader begins.
#[tokio::test(flavor = "multi_thread")]
async fn a_start_from_a_time_begins_at_what_retention_has_left() {
    use tidelog_client::{Error, GroupEvent, GroupOptions, ReaderOptions, Start};
    let cluster = TestCluster::with_stream(1, 1);
    let client = Client::new(&cluster.addresses()).unwrap();
    let read =
        async |start| client.reader("s", ReaderOptions { start, ..Default::default() }).await?.next().await;
    cluster.save_numbers(0..5);
    let first = read(Start::Earliest).await.unwrap().unwrap();
    let time = Timestamp(first.iter().next().unwrap().saved_at.0 + 1);
    cluster.save_numbers(5..10);
    cluster.roll_all();
    let start = client.admin().start_at("s", HashRange::ALL, time).await.unwrap();
    let Start::Checkpoint(place) = &start else { panic!("a record is before that time") };
    cluster.tidelog("stream configure s --retention 1s").succeeds();
    let is_gone = || cluster.tidelog("consume s --until-end").run().stdout.is_empty();
    eventually("it has expired", || is_gone().then_some(()));
    cluster.tidelog("stream configure s --retention off").succeeds();
    cluster.save_numbers(10..20);

    let token = Start::Checkpoint(place.to_string().parse().unwrap());
    assert!(matches!(read(token).await, Err(Error::Expired { .. })));
    assert_eq!(read(start.clone()).await.unwrap().unwrap().iter().next().unwrap().offset, 10);
    let mut member = client.join("s", "g", GroupOptions { start, ..Default::default() }).await.unwrap();
    assert!(matches!(member.next().await, Ok(Some(GroupEvent::Gained { .. }))));
    let Ok(Some(GroupEvent::Records(records))) = member.next().await else { panic!("the group has expired") };
    assert_eq!(records.iter().next().unwrap().offset, 10);
}
