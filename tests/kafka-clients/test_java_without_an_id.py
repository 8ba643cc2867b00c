"""Java sends failed batches again last first. So without an id it stays in order only if none fails."""

import contextlib
import itertools
import os
import signal
import struct
import time

import pytest
from by_hand import Connection, array, batch, blob, pack, text
from programs import wait_for
from test_answers import values
from test_failover import is_open, paused, site  # noqa: F401

# ruff: noqa: F811

JAVA, RECORD_LIST_TOO_LARGE = "apache-kafka-java", 18


def turns_java_away(site):
    try:
        Connection(site.nodes).name_library(JAVA)
    except ConnectionError:
        return True
    return False


def test_a_node_that_stops_stores_what_java_sends_and_has_it_pause_before_it_hangs_up(site):
    topic, connection = site.create("paused", 1), Connection(site.nodes).name_library(JAVA)
    assert connection.produce(topic, batch("first"))[0] == 0
    slots = array([pack("i", 0) + blob(batch("second"))])
    request = blob(
        pack("hhi", 0, 7, 1) + text("java") + pack("hhi", -1, 1, 30000) + array([text(topic) + slots])
    )
    connection.socket.sendall(request[:-1])
    os.kill(site.nodes.nodes[0]["pid"], signal.SIGTERM)
    wait_for(lambda: turns_java_away(site), lambda: "it lets Java in")
    time.sleep(0.3)
    connection.socket.sendall(request[-1:])
    error, *_, throttle_ms = struct.unpack(">hqqqi", connection.receive()[-30:])
    assert error == 0 and throttle_ms >= 3000
    with pytest.raises(ConnectionError):
        connection.receive()
    assert values(site, topic) == ["first", "second"]


def test_a_node_that_stops_does_not_hang_up_on_a_java_that_rests_or_whose_burst_is_on_its_way(site):
    topic, connection = site.create("resting", 1), Connection(site.nodes).name_library(JAVA)
    assert connection.produce(topic, batch("before"))[0] == 0
    os.kill(site.nodes.nodes[0]["pid"], signal.SIGTERM)
    for value, pause in [("after a rest", 0.5), ("sent before that answer came", 0.1)]:
        time.sleep(pause)
        assert connection.produce(topic, batch(value))[0] == 0


def test_a_node_that_waits_for_java_refuses_no_other_client_at_first(site):
    """The others still name it, so Sarama would use up its retries there."""
    topic, java = site.create("waiting", 1), Connection(site.nodes).name_library(JAVA)
    other = Connection(site.nodes).name_library("sarama")
    producer = other.producer_id()
    assert java.produce(topic, batch("resting"))[0] == 0
    os.kill(site.nodes.nodes[0]["pid"], signal.SIGTERM)
    until = time.monotonic() + 0.8
    for first in range(1000):
        error, _ = other.produce(topic, batch("reading", producer, first))
        if time.monotonic() > until:
            break
        assert error == 0
        time.sleep(0.02)


def is_told_to_pause_at_a_stop(site, client_id, version=7):
    """It writes until it is, or is hung up on. Gives its connection, or else nothing."""
    topic, connection = site.create("kin", 1), Connection(site.nodes, client_id=client_id)
    with contextlib.suppress(ConnectionError):
        for n in range(10**6):
            if n == 5:
                os.kill(site.nodes.nodes[0]["pid"], signal.SIGTERM)
            connection.begin_produce(topic, batch(str(n)), version=version)
            # A stop takes up to 3 s, and the node hangs up after that.
            if int.from_bytes(connection.receive()[-4:]) >= 4000:
                return connection
    return None


@pytest.mark.parametrize("client", [("kafka-python-producer-1", 7), ("producer-1", 7), ("billing", 8)])
def test_kafka_python_and_an_old_java_pause_too_and_stay_connected_until_the_node_ends(site, client):
    """They would dial it again, and write at once."""
    _java = hold_with_a_request(site, site.create("held", 1))
    connection = is_told_to_pause_at_a_stop(site, *client)
    assert connection
    with pytest.raises(ConnectionError):
        connection.receive()
    assert not is_open(site.nodes.nodes[0]["kafka"])


def test_one_that_does_not_pause_has_every_write_answered_that_is_stored(site):
    topic, connection, saved = site.create("deaf", 1), Connection(site.nodes, client_id="producer-1"), 0
    with contextlib.suppress(ConnectionError):
        for n in range(10**6):
            with contextlib.suppress(ConnectionError):
                connection.begin_produce(topic, batch(str(n)), version=7)
            if n == 20:
                os.kill(site.nodes.nodes[0]["pid"], signal.SIGTERM)
            if n >= 4:
                assert connection.receive()[-30:-28] == b"\0\0"
                saved += 1
    assert values(site, topic) == [str(n) for n in range(saved)]


def test_an_old_kafka_python_pauses_though_it_has_a_client_id_of_its_own(site):
    assert is_told_to_pause_at_a_stop(site, "billing")


def hold_with_a_request(site, topic):
    """Java has begun one, so the node waits for as long as it may."""
    java = Connection(site.nodes).name_library(JAVA)
    assert java.produce(topic, batch("before"))[0] == 0
    java.socket.sendall(pack("i", 100))
    return java


def test_a_node_that_waits_for_java_is_not_named_while_its_port_is_closed(site):
    topic = site.create("named", 3)
    _java = hold_with_a_request(site, topic)
    os.kill(site.nodes.nodes[0]["pid"], signal.SIGTERM)
    wait_for(lambda: turns_java_away(site), lambda: "it lets Java in")
    assert Connection(site.nodes).name_library("sarama").count_brokers(topic) > 0


def test_a_node_that_stops_refuses_a_write_only_once_the_others_can_see_it_go(site):
    """Until then they name it, and Sarama would use up its retries there."""
    topic, other = site.create("draining", 1), Connection(site.nodes).name_library("sarama")
    producer, _java = other.producer_id(), hold_with_a_request(site, topic)
    os.kill(site.nodes.nodes[0]["pid"], signal.SIGTERM)
    stored_from = None
    with contextlib.suppress(ConnectionError):
        for first in itertools.count():
            sent_at = time.monotonic()
            if other.produce(topic, batch("reading", producer, first))[0] != 0:
                break
            stored_from = sent_at
    # The process may end before the refusal leaves. Either way, that request must have been held.
    assert stored_from and time.monotonic() - stored_from >= 0.5, "no request was held"
    time.sleep(0.3)
    assert not is_open(site.nodes.nodes[0]["listen"])


def test_a_client_that_is_let_in_during_a_stop_is_reset_at_its_end(site):
    """franz-go fails its records if its connection is closed in good order before its first answer."""
    _java = hold_with_a_request(site, site.create("late", 1))
    os.kill(site.nodes.nodes[0]["pid"], signal.SIGTERM)
    wait_for(lambda: turns_java_away(site), lambda: "it lets Java in")
    late = Connection(site.nodes).name_library("kgo")
    with pytest.raises(ConnectionResetError):
        late.receive()


def test_nor_is_a_node_that_is_slow_to_end_for_another_reason_named_while_its_port_is_closed(site):
    topic = site.create("slow", 1, "--replicas", 1)
    (partition,) = site.nodes.led_partitions(topic)
    holder = [it["listen"] for it in site.nodes.nodes].index(partition["leader"])
    stopping, other = (holder + 1) % 3, (holder + 2) % 3
    connection = Connection(site.nodes, stopping).name_library("sarama")
    producer = connection.producer_id()
    wait_for(lambda: connection.produce(topic, batch("before", producer, 0))[0] == 0, lambda: "refused")
    with paused(site.nodes.nodes[holder]):
        connection.begin_produce(topic, batch("waiting", producer, 1))
        time.sleep(0.1)
        os.kill(site.nodes.nodes[stopping]["pid"], signal.SIGTERM)
        time.sleep(0.3)
        port = int(site.nodes.nodes[stopping]["kafka"].split(":")[1])
        if pack("i", port) in Connection(site.nodes, other).ask(3, 1, array([])):
            Connection(site.nodes, stopping)


def test_a_batch_of_javas_that_is_too_large_to_store_at_once_is_not_split(site):
    topic, connection = site.create("large", 1), Connection(site.nodes).name_library(JAVA)
    records = [f"{n:03}".ljust(50_000) for n in range(200)]
    assert (
        connection.produce(topic, batch([*records, "x" * (2 << 20)], gzip=True))[0] == RECORD_LIST_TOO_LARGE
    )
    assert connection.produce(topic, batch(records, gzip=True)) == (0, 0)
    assert values(site, topic) == records


def test_a_node_that_hangs_up_for_being_cut_off_stores_nothing_later(site):
    topic = site.create("cut", 1, "--replicas", 1)
    (partition,) = site.nodes.led_partitions(topic)
    holder = [it["listen"] for it in site.nodes.nodes].index(partition["leader"])
    entry, other = (holder + 1) % 3, (holder + 2) % 3
    connection = Connection(site.nodes, entry).name_library(JAVA)
    assert connection.produce(topic, batch("first"))[0] == 0
    site.nodes.kill(holder)
    wait_for(lambda: not is_open(site.nodes.nodes[holder]["kafka"]), lambda: "it is still running")
    connection.begin_produce(topic, batch("sent elsewhere"))
    site.nodes.kill(other)
    with pytest.raises(ConnectionError):
        connection.produced()
    site.nodes.up()
    wait_for(lambda: is_open(site.nodes.nodes[entry]["kafka"]), lambda: "its port is closed")
    wait_for(lambda: Connection(site.nodes, entry).produce(topic, batch("last"))[0] == 0, lambda: "refused")
    assert list(dict.fromkeys(values(site, topic))) == ["first", "last"]
