"""A batch is called stored only on proof, whatever its client does with its numbers."""

import struct
import time

import pytest
from by_hand import Connection, array, batch, blob, pack, text
from confluent_kafka import Producer
from programs import wait_for
from proxy import Proxy
from test_answers import values
from test_retries import kafkajs

UNKNOWN_SERVER_ERROR, OUT_OF_ORDER_SEQUENCE_NUMBER = -1, 45


@pytest.mark.parametrize("library", ["kgo", "sarama", "librdkafka"])
def test_new_records_under_old_numbers_are_never_called_saved(site, library):
    topic, connection = site.create(f"again-{library}", 1), Connection(site.nodes).name_library(library)
    producer = connection.producer_id()
    for n in range(8):
        assert connection.produce(topic, batch("parked", producer, n, timestamp=1000)) == (0, n)
    errors = {connection.produce(topic, batch("parked", producer, n, timestamp=2000))[0] for n in range(8)}
    assert errors == {UNKNOWN_SERVER_ERROR if library == "librdkafka" else OUT_OF_ORDER_SEQUENCE_NUMBER}


@pytest.mark.parametrize("node", [0, 1], ids=["on the same connection", "on another"])
def test_the_tail_of_a_batch_whose_first_records_timed_out_is_not_stored_again(site, node):
    topic = site.create(f"tail-{node}", 1)
    connections = [Connection(site.nodes, it).name_library("librdkafka") for it in (0, 1)]
    producer, made_at = connections[0].producer_id(), int(time.time() - 5) * 1000
    assert connections[0].produce(topic, batch(list("abc"), producer, 0, 0, made_at)) == (0, 0)
    error, _ = connections[node].produce(topic, batch(list("bcd"), producer, 0, 1, made_at))
    assert (error, values(site, topic)) == (UNKNOWN_SERVER_ERROR, list("abcd"))


def test_kafkajs_is_shown_one_leader_whose_id_is_the_same_for_any_node(site):
    topic, leaders = site.create("one-id", 12), set()
    for name in ["kafkajs-wide", *(f"van-{n}" for n in range(8))]:
        answer = Connection(site.nodes, client_id=name).ask(3, 6, array([text(topic)]) + b"\0")
        leaders |= {leader for _, _, leader, *_ in struct.iter_unpack(">h7i", answer[-30 * 12 :])}
    assert len(leaders) == 1


def test_kafkajs_lists_a_group_once(site):
    topic = site.create("kafkajs-groups", 1)
    script = """
        const admin = kafka.admin();
        await admin.connect();
        await admin.setOffsets({ groupId: topic, topic, partitions: [{ partition: 0, offset: "0" }] });
        for (let n = 0; n < 12; n++) {
          const other = new kafka.constructor({ brokers: [broker], clientId: `van-${n}` }).admin();
          await other.connect();
          console.log((await other.listGroups()).groups.filter((it) => it.groupId == topic).length);
        }"""
    assert kafkajs(site, site.nodes.nodes[0]["kafka"], topic, script).finish().lines() == ["1"] * 12


def test_a_kafkajs_record_without_a_key_is_not_stored_again_in_another_slot(site):
    topic = site.create("keyless", 4)
    script = """
        for (let n = 0; n < 12; n++)
          await send({ partition: undefined, value: `${n}` }).catch((it) => console.log(n, it.type));"""
    with Proxy(site.nodes, *[None] * 5, "unanswered") as proxy:
        assert kafkajs(site, proxy.address, topic, script).finish().lines() in ([], ["5 UNKNOWN"])
    assert sorted(map(int, values(site, topic))) == list(range(12))


def test_a_kafkajs_send_with_one_record_that_lacks_a_key_doubles_none_of_the_others(site):
    topic = site.create("mixed", 4)
    script = """
        const record = (round, key) => ({ partition: undefined, key, value: `${round}-${key}` });
        for (let round = 0; round < 8; round++)
          await send(...[..."abcdefgh", null].map((key) => record(round, key)))
            .catch(() => console.log(round));"""
    with Proxy(site.nodes, None, "unanswered", None, None, None, "unanswered") as proxy:
        failed = kafkajs(site, proxy.address, topic, script).finish().lines()
    stored = values(site, topic)
    assert len(failed) <= 2 and len(stored) == len(set(stored)) == 8 * 9


def test_one_failed_send_to_several_slots_has_no_later_one_refused(site):
    """KafkaJS takes back the numbers of all its slots. A refusal of the next would take back more."""
    topic, connection = site.create("breeding", 4), Connection(site.nodes)
    producer = connection.producer_id()
    failed = {slot: batch("first", producer, 0, key="k" * (1025 if slot == 3 else 1)) for slot in range(4)}
    connection.begin_produce_many(topic, failed)
    assert connection.produced()[0] != 0
    following = batch("next", producer, 0, key="van")
    assert [connection.produce(topic, following, slot) for slot in range(3)] == [(0, 1)] * 3


def test_a_request_for_two_topics_that_kafkajs_sends_to_both_its_nodes_is_stored_once(site):
    topics, old, new = (
        [site.create(f"both-{n}", 1) for n in (0, 1)],
        Connection(site.nodes, 0),
        Connection(site.nodes, 1),
    )
    producer = old.producer_id()

    def error(connection, first):
        slots = array(
            [pack("i", 0) + blob(batch("once", producer, first, timestamp=1000 + first, key="van"))]
        )
        connection.send(0, 3, pack("hhi", -1, -1, 30000) + array([text(it) + slots for it in topics]))
        return connection.produced()[0]

    assert [error(old, 0), error(new, 1)] == [0, UNKNOWN_SERVER_ERROR]
    assert [values(site, it) for it in topics] == [["once"]] * 2
    assert [error(new, 1), error(new, 2)] == [0, 0], "a heartbeat goes on"


def test_a_later_retry_without_a_key_is_known_though_its_slot_has_a_displaced_batch(site):
    topic, old = site.create("later", 2), Connection(site.nodes, 0)
    producer = old.producer_id()
    for value in "ab":
        wait_for(lambda it=value: old.produce(topic, batch(it, producer, 0))[0] == 0, lambda: "refused")
    assert Connection(site.nodes, 1).produce(topic, batch("b", producer, 0), 1)[0] == UNKNOWN_SERVER_ERROR


def test_a_sarama_that_does_not_name_itself_is_not_taken_for_kafkajs(site):
    """After a lost answer it sends the same records again, with more behind them."""
    topic, old, new = site.create("unnamed", 1), Connection(site.nodes, 0), Connection(site.nodes, 1)
    *_, producer, epoch = struct.unpack(">ihqh", old.ask(22, 1, struct.pack(">hi", -1, 0)))
    assert old.produce(topic, batch("a", producer, 0, epoch, key="van")) == (0, 0)
    retry = batch(["a", "b"], producer, 0, epoch, key="van")
    assert [new.produce(topic, retry)[0] for _ in range(2)] == [OUT_OF_ORDER_SEQUENCE_NUMBER] * 2


def test_librdkafka_gets_past_a_record_that_it_has_given_up(site):
    topic, outcomes = site.create("purged", 1), {}
    settings = {"enable.idempotence": True, "linger.ms": 20_000, "message.timeout.ms": 60_000}
    producer = Producer(site.settings() | settings)

    def send(value):
        note = lambda error, _: outcomes.update({value: error and error.name()})  # noqa: E731
        producer.produce(topic, value, partition=0, on_delivery=note)

    send("before")
    assert producer.flush(60) == 0
    send("purged")
    producer.purge(in_flight=False)
    assert producer.flush(60) == 0

    def is_saved():
        """The purge goes on in the background, and may take this record too."""
        send("after")
        assert producer.flush(90) == 0 and outcomes["after"] in (None, "_PURGE_QUEUE")
        return outcomes["after"] is None

    wait_for(is_saved, lambda: outcomes)
    assert values(site, topic) in (["before", "after"], ["before", "purged", "after"])
