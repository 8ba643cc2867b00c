"""Fetches of several slots and topics, sent by hand in the shapes that clients give them."""

import io
import struct
import time
from typing import NamedTuple

from by_hand import Connection, array, batch, pack, text
from programs import wait_for
from test_failover import paused

OFFSET_OUT_OF_RANGE = 1


class Slot(NamedTuple):
    error: int
    end: int
    has_records: bool


def fetch(connection, *entries, wait_ms=500, max_bytes=1 << 20):
    """Each entry is a topic, a slot and an offset. Gives the answers by topic and slot."""
    wanted = [text(topic) + array([pack("iqi", slot, at, 1 << 20)]) for topic, slot, at in entries]
    answer = io.BytesIO(connection.ask(1, 4, pack("iiiib", -1, wait_ms, 1, max_bytes, 0) + array(wanted)))

    def take(form):
        return struct.unpack(f">{form}", answer.read(struct.calcsize(f">{form}")))

    found = {}
    for _ in range(take("ii")[1]):
        topic = answer.read(*take("h")).decode()
        for _ in range(*take("i")):
            slot, error, end, _, _, size = take("ihqqii")
            found[topic, slot] = Slot(error, end, bool(answer.read(max(size, 0))))
    return found


def fetch_until(connection, entries, condition, **options):
    answers = []

    def is_met():
        answers.append(fetch(connection, *entries, **options))
        return condition(answers[-1])

    wait_for(is_met, lambda: answers[-1], 30)
    return answers


def expect_the_first_record(connection: Connection, topic: str, offset: int) -> None:
    answers = fetch_until(connection, [(topic, 0, offset)], lambda it: it[topic, 0].has_records)
    assert OFFSET_OUT_OF_RANGE not in [it[topic, 0].error for it in answers]
    wanted = array([text(topic) + array([pack("iqi", 0, offset, 1 << 20)])])
    request = pack("iiiib", -1, 500, 1, 1 << 20, 0) + wanted
    wait_for(lambda: b"first" in connection.ask(1, 4, request), lambda: "it skips the first record", 10)


def write(site, topic, slot, records):
    connection = Connection(site.nodes)
    wait_for(lambda: connection.produce(topic, records, slot)[0] == 0, lambda: "no write is taken")


def fill(site, topic, count):
    """With records of 100 kB, all in one slot, which it gives."""
    site.nodes.produce(topic, [("van", "x" * 100_000)] * count)
    ends = Connection(site.nodes).offsets(topic, range(2), -1)
    return [end for _, end in ends].index(count)


def test_a_fetch_that_names_a_topic_twice_is_told_that_it_is_out_of_range(site):
    trips, alerts = site.create("twice", 3, "--retention", "1s"), site.create("between", 1)
    write(site, trips, 1, batch("expired"))
    wait_for(lambda: Connection(site.nodes).offsets(trips, [1], -2) == [(0, 1)], lambda: "it is still kept")
    entries = [(trips, 0, 0), (alerts, 0, 0), (trips, 1, 0), (trips, 2, 20)]
    for slot in (1, 2):
        fetch_until(
            Connection(site.nodes), entries, lambda it, n=slot: it[trips, n].error == OFFSET_OUT_OF_RANGE
        )


def test_a_backlog_in_one_topic_keeps_no_other_out_of_the_answers(site):
    """Java names the slots that have given records last, but a quiet slot can put their topic first."""
    busy, light = site.create("a-backlog", 2), site.create("b-light", 1)
    slot = fill(site, busy, 3)
    write(site, light, 0, batch("alert"))
    connection, entries = Connection(site.nodes), [(busy, 1 - slot, 0), (light, 0, 0), (busy, slot, 0)]
    fetch_until(connection, [entries[0], entries[2]], lambda it: it[busy, slot].has_records)
    fetch_until(connection, entries, lambda it: it[light, 0].has_records, max_bytes=1000)


def test_a_slot_does_not_end_before_saved_records_while_its_neighbour_has_a_backlog(site):
    topic, connection = site.create("neighbours", 2), Connection(site.nodes, 1)
    entries = [(topic, 0, 0), (topic, 1, 0)]
    fetch_until(connection, entries, lambda it: {slot.end for slot in it.values()} == {0})
    quiet = 1 - fill(site, topic, 20)
    write(site, topic, quiet, batch("tariff"))
    answers = fetch_until(connection, entries, lambda it: it[topic, quiet].end != -1)
    assert answers[-1][topic, quiet].end == 1


def test_a_slot_whose_leader_is_silent_has_no_end_and_slows_no_other(site):
    silent = site.create("silent", 1, "--replicas", 1)
    (partition,) = site.nodes.led_partitions(silent)
    holder = [it["listen"] for it in site.nodes.nodes].index(partition["leader"])
    sound, connection = site.create("sound", 1), Connection(site.nodes, (holder + 1) % 3)
    write(site, sound, 0, batch("reading"))
    entries = [(silent, 0, 0), (sound, 0, 0)]
    fetch_until(connection, entries, lambda it: it[silent, 0].end == 0 and it[sound, 0].has_records)
    with paused(site.nodes.nodes[holder]):
        assert fetch(connection, *entries)[silent, 0] == Slot(0, -1, False)

        def is_quick():
            began = time.monotonic()
            return (
                fetch(connection, *entries)[sound, 0] == Slot(0, 1, True) and time.monotonic() < began + 0.4
            )

        wait_for(is_quick, lambda: "every fetch waits for it", 30)
    wait_for(lambda: site.nodes.json("status")[0]["healthy"], lambda: site.nodes.json("status"))


def test_a_consumer_that_fetches_its_last_records_anew_gets_the_start_of_a_topic_that_was_made_again(site):
    topic, connection = site.create("resumed", 1), Connection(site.nodes)
    write(site, topic, 0, batch(["old"] * 3))
    fetch_until(connection, [(topic, 0, 2)], lambda it: it[topic, 0].has_records)
    site.nodes.tidelog("stream", "delete", topic)
    write(site, site.create(topic, 1), 0, batch(["first", "second", "third"]))
    expect_the_first_record(connection, topic, 1)


def test_a_consumer_that_dials_again_gets_the_start_of_a_topic_that_was_made_again(site):
    topic = site.create("redialled", 1)
    write(site, topic, 0, batch(["old"] * 2))
    fetch_until(Connection(site.nodes), [(topic, 0, 0)], lambda it: it[topic, 0].has_records)
    site.nodes.tidelog("stream", "delete", topic)
    write(site, site.create(topic, 1), 0, batch(["first", "second", "third"]))
    expect_the_first_record(Connection(site.nodes), topic, 2)
