"""What clients are told when a node stops, freezes, or loses a partition."""

import contextlib
import os
import signal
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from by_hand import Connection, array, batch, blob, pack, text
from confluent_kafka import Producer
from nodes import Nodes
from programs import Site, read, wait_for
from test_answers import values
from test_failover import is_open, paused
from test_restores import archive, cluster

NOT_LEADER_OR_FOLLOWER = 6


@pytest.fixture
def site(tmp_path_factory, tmp_path):
    with Nodes(tmp_path_factory.mktemp("nodes")) as nodes, Site(nodes, tmp_path) as site:
        yield site


@pytest.mark.parametrize("has_id", [False, True], ids=["without an id", "idempotent"])
def test_a_node_that_is_told_to_stop_answers_every_write_that_it_stores(site, has_id):
    """A producer without an id would send the others again. A refusal could make it overtake itself."""
    topic, connection, saved = site.create("drained", 1), Connection(site.nodes), []
    # No idempotent producer may have over five batches in flight for a slot.
    producers = [connection.name_library("kgo").producer_id() for _ in range(11 * has_id)]
    with contextlib.suppress(ConnectionError):
        for n in range(10**6):
            numbers = (producers[n % 11], n // 11) if has_id else ()
            # The node may be gone while its last answers are still unread.
            with contextlib.suppress(ConnectionError):
                connection.begin_produce(topic, batch(str(n), *numbers))
            if n == 100:
                os.kill(site.nodes.nodes[0]["pid"], signal.SIGTERM)
            if n >= 50:
                error, _ = connection.produced()
                assert error == 0 or (has_id and error == NOT_LEADER_OR_FOLLOWER)
                saved += [str(n - 50)] * (error == 0)
    assert [it["value"] for it in site.nodes.json("consume", topic, "--until-end") if "key" in it] == saved


def test_a_node_that_has_come_back_lets_its_stand_in_store_earlier_batches(site):
    """A producer without an id moves, away or back, without waiting for them."""
    topic = site.create("back", 1)
    site.nodes.kill(0)
    wait_for(lambda: not is_open(site.nodes.nodes[0]["kafka"]), lambda: "it is still running")
    began = time.monotonic()
    with ThreadPoolExecutor() as pool:
        started = pool.submit(site.nodes.up)
        wait_for(lambda: is_open(site.nodes.nodes[0]["kafka"]), lambda: "it has not started")
        Connection(site.nodes).ask(18, 0, b"")
        assert time.monotonic() - began >= 1
        started.result()
    wait_for(lambda: Connection(site.nodes).produce(topic, batch("any"))[0] == 0, lambda: "no write is taken")
    connection, began = Connection(site.nodes), time.monotonic()
    connection.produce(topic, batch("later"))
    assert time.monotonic() - began >= 0.5


def test_a_node_that_has_come_back_counts_that_time_from_when_the_partition_answers(site):
    """On slow disks a handover takes longer than all of it."""
    topic = site.create("slow", 1, "--replicas", 1)
    (partition,) = site.nodes.led_partitions(topic)
    holder = [it["listen"] for it in site.nodes.nodes].index(partition["leader"])
    back = (holder + 1) % 3
    site.nodes.kill(back)
    wait_for(lambda: not is_open(site.nodes.nodes[back]["kafka"]), lambda: "it is still running")
    site.nodes.up()
    wait_for(lambda: Connection(site.nodes, back).produce(topic, batch("any"))[0] == 0, lambda: "refused")
    connection = Connection(site.nodes, back)
    with paused(site.nodes.nodes[holder]):
        began = time.monotonic()
        connection.begin_produce(topic, batch("later"))
        time.sleep(0.7)
    connection.produced()
    assert time.monotonic() - began >= 1.2


def test_a_client_that_was_led_to_one_node_is_soon_made_to_ask_again(site):
    """If that node froze, no other could prompt it."""
    topic, connection = site.create("led", 12), Connection(site.nodes)
    producer = connection.producer_id()
    first = batch("first", producer, 0)

    def error():
        connection.begin_produce(topic, first, version=8)
        return struct.unpack_from(">h", connection.receive(), 14 + len(topic))[0]

    error()
    wait_for(lambda: len(connection.leaders(topic, 12)) == 1, lambda: "it is not led")
    wait_for(lambda: error() == NOT_LEADER_OR_FOLLOWER, lambda: "it is not prompted", 30)


@pytest.mark.parametrize(("library", "shown"), [("librdkafka", [1, 2, 2]), ("kgo", [3, 3, 3])])
def test_a_consumer_that_is_led_to_one_node_is_shown_only_that_and_its_coordinator(
    site: Site, library: str, shown: list[int]
) -> None:
    """librdkafka drops what waits for the others. A late answer about an end would make it skip records."""
    topic = site.create("relieved", 12)

    def shown_by(node: int) -> int:
        connection = Connection(site.nodes, node).name_library(library)
        connection.fetch(topic, 0, 0)
        wait_for(lambda: len(connection.leaders(topic, 12)) == 1, lambda: "it is not led")
        return struct.unpack_from(">ii", connection.ask(3, 7, array([text(topic)]) + b"\0"))[1]

    wait_for(lambda: sorted(map(shown_by, range(3))) == shown, lambda: "it is shown others")


def test_a_node_that_has_lost_all_the_others_still_lists_them_until_it_hangs_up(site: Site) -> None:
    """It may be the one that is cut off. A client that knew only its address would wait for it."""
    topic, connection, counts = site.create("alone", 3), Connection(site.nodes), set()
    connection.fetch(topic, 0, 0)
    site.nodes.kill(1)
    site.nodes.kill(2)
    until = time.monotonic() + 10
    with contextlib.suppress(ConnectionError):
        while time.monotonic() < until:
            counts.add(struct.unpack_from(">i", connection.ask(3, 1, array([])))[0])
            time.sleep(0.01)
    assert 1 not in counts


def test_a_client_that_keeps_asking_about_a_lost_node_is_not_led_to_one(site):
    topic, connection = site.create("spread", 12), Connection(site.nodes)
    assert connection.produce(topic, batch("first", connection.producer_id(), 0))[0] == 0
    with paused(site.nodes.nodes[1]):
        until = time.monotonic() + 2
        wait_for(
            lambda: connection.count_brokers(topic) < 3 and time.monotonic() > until, lambda: "it is listed"
        )
        wait_for(lambda: len(connection.leaders(topic, 12)) == 2, lambda: "one node leads all")


def test_idempotent_librdkafka_leaves_a_frozen_node_long_before_its_requests_time_out(site):
    topic, errors = site.create("frozen", 12, partitions=3), []
    settings = {"enable.idempotence": True, "socket.timeout.ms": 300_000, "message.timeout.ms": 900_000}
    producer = Producer(site.settings() | settings)

    def write(seconds):
        until = time.monotonic() + seconds
        while time.monotonic() < until:
            for slot in range(12):
                producer.produce(
                    topic, "x", partition=slot, on_delivery=lambda error, _: errors.append(error)
                )
            time.sleep(0.05)
        assert producer.flush(45) == 0

    write(1)
    with paused(site.nodes.nodes[0]):
        write(8)
    assert not any(errors)
    assert sum("key" in it for it in site.nodes.json("consume", topic, "--until-end")) == len(errors)


def test_idempotent_librdkafka_leaves_a_frozen_node_though_it_has_just_had_records_refused(site):
    """Once it knows of that, it sends nothing until all its nodes have answered."""
    topic, errors = site.create("refused", 12, partitions=3), []
    settings = {"enable.idempotence": True, "socket.timeout.ms": 300_000, "message.timeout.ms": 900_000}
    producer = Producer(site.settings() | settings)

    def write(key):
        for slot in range(12):
            producer.produce(topic, "x", key, slot, on_delivery=lambda error, _: errors.append(error))
        time.sleep(0.05)

    write(None)
    assert producer.flush(45) == 0
    with paused(site.nodes.nodes[0]):
        write("k" * 65537)
        for _ in range(60):
            write(None)
        assert producer.flush(45) == 0
    assert sum(map(bool, errors)) >= 12
    stored = sum("key" in it for it in site.nodes.json("consume", topic, "--until-end"))
    assert stored == sum(it is None for it in errors)


def test_a_partition_that_is_down_fails_only_its_own_slots_in_a_search(site):
    topic = site.create("partly", 6, "--replicas", 1, partitions=6)
    leaders = [it["leader"] for it in site.nodes.led_partitions(topic)]
    lost = next(node for node in site.nodes.nodes[1:] if node["listen"] in leaders)
    with paused(lost):
        found = Connection(site.nodes).offsets(topic, range(6), -1)
    assert [error != 0 for error, _ in found] == [leader == lost["listen"] for leader in leaders]


def test_the_earliest_offset_of_a_whole_topic_takes_no_search(tmp_path):
    """Its history cannot be read, and is not needed."""
    with cluster(tmp_path / "site", "--object-store", f"file://{tmp_path}/store") as site:
        topic = site.create("whole", 6, "--local-retention", "0s")
        site.nodes.produce(topic, [(f"van-{it}", "reading") for it in range(60)])
        archive(site, topic)
        wait_for(lambda: not list(site.nodes.folder.glob("**/sealed-*")), lambda: "it is not released")
        (tmp_path / "store").rename(tmp_path / "away")
        assert Connection(site.nodes).offsets(topic, range(6), -2) == [(0, 0)] * 6
        assert all(error for error, _ in Connection(site.nodes).offsets(topic, range(6), 1))


def test_the_earliest_offset_is_given_while_a_leader_is_frozen(site):
    """It needs a leader, so it waits for the next one."""
    topic = site.create("frozen", 6, partitions=6)
    leaders = {it["leader"] for it in site.nodes.led_partitions(topic)}
    with paused(next(it for it in site.nodes.nodes[1:] if it["listen"] in leaders)):
        assert Connection(site.nodes).offsets(topic, range(6), -2) == [(0, 0)] * 6


def test_a_write_that_has_waited_through_a_long_pause_is_refused(site):
    """Its client has given it up, and sent the records to another node."""
    topic, connection = site.create("stale", 1), Connection(site.nodes)
    assert connection.produce(topic, batch("before")) == (0, 0)
    deleter = Connection(site.nodes)
    deleter.count_brokers(topic)
    with paused(site.nodes.nodes[0]):
        time.sleep(1)
        connection.begin_produce(topic, batch("stale"))
        deleter.begin_deletion(topic)
        time.sleep(16)
    with contextlib.suppress(ConnectionError):
        deleter.receive()
    with contextlib.suppress(ConnectionError):
        assert connection.produced()[0] == NOT_LEADER_OR_FOLLOWER
    assert [it["value"] for it in site.nodes.json("consume", topic, "--until-end") if "key" in it] == [
        "before"
    ]


@pytest.mark.parametrize("leads", [True, False], ids=["the leader", "a follower"])
def test_a_frozen_node_stores_nothing_of_a_client_that_has_hung_up_and_gone_on(site, leads):
    """Those of a client that has waited, or wants no acks, are stored in their order."""
    topic = site.create("overtaken", 1)
    (partition,) = site.nodes.led_partitions(topic)
    leader = [it["listen"] for it in site.nodes.nodes].index(partition["leader"])
    frozen = (leader + (not leads)) % 3
    leaver, waiter, careless = (Connection(site.nodes, frozen).name_library("librdkafka") for _ in range(3))
    assert leaver.produce(topic, batch("1")) == (0, 0)
    with paused(site.nodes.nodes[frozen]):
        time.sleep(0.1)
        waiter.begin_produce(topic, batch("a"))
        leaver.begin_produce(topic, batch("2"))
        waiter.begin_produce(topic, batch("b"))
        slots = array([pack("i", 0) + blob(batch("no acks"))])
        careless.send(0, 3, pack("hhi", -1, 0, 30000) + array([text(topic) + slots]))
        for each in (leaver, careless):
            each.socket.shutdown(socket.SHUT_RDWR)
        elsewhere = Connection(site.nodes, (frozen + 1) % 3)
        assert [elsewhere.produce(topic, batch(it))[0] for it in "23"] == [0, 0]
    assert [waiter.produced()[0] for _ in "ab"] == [0, 0]
    wait_for(lambda: "no acks" in values(site, topic), lambda: "the record without acks is not stored", 10)
    assert waiter.produce(topic, batch("c"))[0] == 0
    assert [it for it in values(site, topic) if it != "no acks"] == list("123abc")


def test_a_change_that_has_waited_through_a_long_pause_is_refused(site):
    """Its client has given it up, and may have made it elsewhere, and then others that it would undo."""
    topic = site.create("changed", 1)

    def commit(group, offset):
        offsets = array([text(topic) + array([pack("iq", 0, offset) + text("")])])
        return 8, 2, text(group) + pack("i", -1) + text("") + pack("q", -1) + offsets

    def committed(group):
        answer = Connection(site.nodes, 1).ask(
            9, 1, text(group) + array([text(topic) + array([pack("i", 0)])])
        )
        return struct.unpack(">q", answer[-12:-4])[0]

    groups, first = ["late-commit", "late-deletion", "late-offsets"], Connection(site.nodes, 1)
    for group in groups:
        wait_for(lambda it=group: first.ask(*commit(it, 7)).endswith(b"\0\0"), lambda: "it cannot commit")
    retention = text("retention.ms") + b"\0" + text("60000")
    requests = [
        commit(groups[0], 1),
        (42, 0, array([text(groups[1])])),
        (47, 0, text(groups[2]) + array([text(topic) + array([pack("i", 0)])])),
        (19, 2, array([text("late-topic") + pack("ihii", 1, -1, 0, 0)]) + pack("ib", 30000, 0)),
        (44, 0, array([b"\2" + text(topic) + array([retention])]) + b"\0"),
    ]
    connections = [Connection(site.nodes) for _ in requests]
    librdkafka = Connection(site.nodes).name_library("librdkafka")
    assert all(it.count_brokers(topic) for it in connections)
    configs = 32, 1, array([b"\2" + text(topic) + pack("i", -1)]) + b"\0"
    before = first.ask(*configs)
    with paused(site.nodes.nodes[0]):
        time.sleep(1)
        for connection, request in zip(connections, requests, strict=True):
            connection.send(*request)
        librdkafka.send(*commit(groups[0], 2))
        time.sleep(16)
    with contextlib.suppress(ConnectionError):
        assert librdkafka.receive().endswith(pack("h", 27)), "it would retry that behind its later commits"
    for connection in connections:
        with contextlib.suppress(ConnectionError):
            connection.receive()
    wait_for(lambda: site.nodes.json("status")[0]["healthy"], lambda: site.nodes.json("status"))
    wait_for(lambda: -1 not in map(committed, groups), lambda: "a group's offset has gone", 30)
    assert committed(groups[0]) == 7
    assert "late-topic" not in str(site.nodes.json("stream", "list"))
    assert Connection(site.nodes, 1).ask(*configs) == before


def test_a_producer_without_an_id_is_not_made_to_hang_up_on_a_node(site):
    """librdkafka does that to a broker which is no longer listed, and sends its requests again."""
    topic, plain, idempotent = site.create("listed", 1), Connection(site.nodes), Connection(site.nodes)
    assert plain.produce(topic, batch("plain"))[0] == 0
    assert idempotent.produce(topic, batch("idempotent", idempotent.producer_id(), 0))[0] == 0
    with paused(site.nodes.nodes[1]):
        wait_for(lambda: idempotent.count_brokers(topic) < 3, lambda: "the frozen node is still listed")
        assert plain.count_brokers(topic) == 3


def test_franz_go_is_prompted_once_for_a_frozen_node_and_never_for_a_dead_one(site):
    """After each refusal it sends the slot nothing for up to five seconds."""
    topic = site.create("prompted", 1, "--replicas", 1)
    (partition,) = site.nodes.led_partitions(topic)
    holder = [it["listen"] for it in site.nodes.nodes].index(partition["leader"])
    connection = Connection(site.nodes, holder).name_library("kgo")
    producer, saved = connection.producer_id(), 0

    def count_refusals(seconds):
        nonlocal saved
        until, refusals = time.monotonic() + seconds, 0
        while time.monotonic() < until:
            connection.begin_produce(topic, batch("reading", producer, saved), version=8)
            error = struct.unpack_from(">h", connection.receive(), 14 + len(topic))[0]
            saved, refusals = saved + (error == 0), refusals + (error == NOT_LEADER_OR_FOLLOWER)
            time.sleep(0.05)
        return refusals

    other = (holder + 1) % 3
    count_refusals(1)
    site.nodes.kill(other)
    assert count_refusals(3) == 0
    site.nodes.up()
    wait_for(lambda: connection.count_brokers(topic) == 3, lambda: "it is not back")
    count_refusals(1)
    with paused(site.nodes.nodes[other]):
        wait_for(lambda: count_refusals(0.1), lambda: "it is not prompted", 20)
        assert count_refusals(2) <= 1


def test_sarama_is_not_prompted_when_a_node_stops(site):
    """It asks through another connection, so the refusals went on until its three retries were used up."""
    topic = site.create("unprompted", 1, "--replicas", 1)
    (partition,) = site.nodes.led_partitions(topic)
    holder = [it["listen"] for it in site.nodes.nodes].index(partition["leader"])
    connection = Connection(site.nodes, holder).name_library("sarama")
    producer = connection.producer_id()
    for n in range(80):
        if n == 20:
            os.kill(site.nodes.nodes[(holder + 1) % 3]["pid"], signal.SIGTERM)
        connection.begin_produce(topic, batch("reading", producer, n), version=8)
        assert struct.unpack_from(">h", connection.receive(), 14 + len(topic))[0] != NOT_LEADER_OR_FOLLOWER
        time.sleep(0.05)


def test_franz_go_with_several_requests_in_flight_doubles_nothing_at_a_timeout(site):
    """It has no id, and ignores the answer to a batch that it had sent behind one that failed."""
    topic = site.create("several", 1, "--replicas", 1)
    (partition,) = site.nodes.led_partitions(topic)
    holder = [it["listen"] for it in site.nodes.nodes].index(partition["leader"])
    connection = Connection(site.nodes, (holder + 1) % 3).name_library("kgo")
    first, second = batch("first"), batch("second")
    with paused(site.nodes.nodes[holder]):
        connection.begin_produce(topic, first)
        time.sleep(6)
        connection.begin_produce(topic, second)
        assert connection.produced()[0] != 0
    connection.produced()
    for each in (first, second):
        wait_for(lambda each=each: connection.produce(topic, each)[0] == 0, lambda: "no write is taken")
    assert values(site, topic) == ["first", "second"]


@pytest.mark.xfail(
    reason="it waits for its next look at the leaders, unless that is due", raises=TimeoutError
)
def test_franz_go_goes_on_as_soon_as_its_nodes_are_back(site):
    writer = site.client("franz", "write", site.create("held", 1))
    writer.send(["van 1"])
    read(writer, 1)
    for node in range(3):
        site.nodes.kill(node)
    writer.send(["van 2"])
    time.sleep(0.6)
    site.nodes.up()
    wait_for(lambda: Connection(site.nodes).produce("held", batch("other"))[0] == 0, lambda: "refused")
    back_at = time.monotonic()
    read(writer, 2)
    if time.monotonic() - back_at > 1:
        raise TimeoutError
