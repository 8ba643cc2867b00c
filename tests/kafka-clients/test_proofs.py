"""A batch is called stored only on proof, whatever its client does with its numbers."""

import contextlib
import socket
import struct
import time

import pytest
from by_hand import Connection, array, batch, blob, pack, text
from confluent_kafka import Producer
from programs import Site, wait_for
from proxy import Proxy
from test_answers import values
from test_failover import paused
from test_known_issues import expect, known_issue
from test_retries import kafkajs

UNKNOWN_SERVER_ERROR, REQUEST_TIMED_OUT, NOT_ENOUGH_REPLICAS, OUT_OF_ORDER_SEQUENCE_NUMBER = -1, 7, 19, 45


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


def test_records_that_librdkafka_often_repeats_may_begin_an_epoch_but_its_retry_may_not(site: Site) -> None:
    topic, connection = site.create("often-equal", 1), Connection(site.nodes).name_library("librdkafka")
    producer = connection.producer_id()

    def error_for(records: list[str], first: int, epoch: int) -> int:
        return connection.produce(topic, batch(records, producer, first, epoch, timestamp=1000))[0]

    assert [error_for(["ok"], first, 0) for first in range(3)] == [0, 0, 0]
    assert error_for(["1", "ok"], 3, 0) == error_for(["2", "ok"], 5, 0) == error_for(["3", "ok"], 7, 0) == 0
    assert [error_for(["ok"], 0, 1), error_for(["ok", "4", "ok"], 0, 2)] == [0, 0]
    # It has ignored that answer, and the first record has timed out.
    assert error_for(["4", "ok"], 0, 3) == UNKNOWN_SERVER_ERROR
    assert error_for(["ok"], 0, 4) == 0
    assert " ".join(values(site, topic)) == "ok ok ok 1 ok 2 ok 3 ok ok ok 4 ok ok"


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
    failed = {slot: batch("first", producer, 0, key="k" * (65537 if slot == 3 else 1)) for slot in range(4)}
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


# It shows a limit: docs/limits.md#an-idempotent-kafka-python-before
@pytest.mark.parametrize(
    ("client_id", "timeout_ms"),
    [
        ("aiokafka-producer-1", 2**31 - 1),
        ("kafka-python-producer-1", 60_000),
        pytest.param("billing", 60_000, marks=known_issue("such a kafka-python 2.2 looks just like KafkaJS")),
    ],
)
def test_other_old_clients_are_not_refused_a_heartbeat_that_kafkajs_would_be(site, client_id, timeout_ms):
    topic, first = site.create(f"old-{client_id}", 3), Connection(site.nodes, client_id=client_id)
    *_, producer, epoch = struct.unpack(">ihqh", first.ask(22, 1, struct.pack(">hi", -1, timeout_ms)))
    for slot in range(3):
        connection = Connection(site.nodes, slot, client_id=client_id)
        connection.begin_produce(topic, batch("alive", producer, 0, epoch), slot, version=7)
        connection.receive()
    expect(site, topic, ["alive"] * 3)


def test_nor_is_an_old_librdkafka_which_opens_with_the_first_api_versions(site: Site) -> None:
    topic, producer = site.create("old-librdkafka", 3), Connection(site.nodes).producer_id()
    for slot in range(3):
        connection = Connection(site.nodes, slot)
        connection.ask(18, 0, b"")
        assert connection.produce(topic, batch("alive", producer, 0), slot)[0] == 0
    assert values(site, topic) == ["alive"] * 3


def test_kafka_python_is_not_given_the_offset_of_a_batch_whose_numbers_it_uses_again(site):
    """It has run out of retries for that one."""
    topic = site.create("numbers-again", 1)
    old, new = (Connection(site.nodes, it, client_id="kafka-python-producer-1") for it in (0, 1))
    *_, producer, epoch = struct.unpack(">ihqh", old.ask(22, 1, struct.pack(">hi", -1, 60_000)))

    def error(connection, first, at):
        connection.begin_produce(topic, batch("parked", producer, first, epoch, at, "van"), version=7)
        return struct.unpack_from(">h", connection.receive(), 14 + len(topic))[0]

    errors = [error(old, 0, 1000), error(old, 1, 2000), error(new, 1, 3000), error(new, 1, 2000)]
    assert errors == [0, 0, OUT_OF_ORDER_SEQUENCE_NUMBER, 0]


def test_a_request_for_two_topics_that_kafkajs_repeats_while_it_is_slow_is_stored_once(site):
    """Its first copy has failed at another node, so its retry does not wait for this one's answer."""
    topics = [site.create(f"slow-{n}", 1, "--replicas", 1) for n in (0, 1)]
    (partition,) = site.nodes.led_partitions(topics[0])
    holder = [it["listen"] for it in site.nodes.nodes].index(partition["leader"])
    producer, new = Connection(site.nodes).producer_id(), Connection(site.nodes, (holder + 1) % 3)

    def send(value, first):
        slots = array([pack("i", 0) + blob(batch(value, producer, first, key="van"))])
        new.send(0, 3, pack("hhi", -1, -1, 30000) + array([text(it) + slots for it in topics]))

    send("before", 0)
    assert new.produced()[0] == 0
    with paused(site.nodes.nodes[holder]):
        send("once", 1)
        time.sleep(0.4)
    assert new.produced()[0] == 0
    send("once", 2)
    new.produced()
    assert [values(site, it) for it in topics] == [["before", "once"]] * 2
    with paused(site.nodes.nodes[holder]):
        send("once", 2)
        time.sleep(0.4)
    assert new.produced()[0] == 0
    send("once", 3)
    assert new.produced()[0] == 0, "a heartbeat fails only once"


def insist(connection, topic, make, slot=0):
    """KafkaJS's answer, after the errors that it retries."""
    for _ in range(20):
        if (answer := connection.produce(topic, make(), slot))[0] != NOT_ENOUGH_REPLICAS:
            return answer
        time.sleep(0.45)


def test_a_kafkajs_record_like_one_that_had_no_answer_is_not_given_that_ones_offset(site):
    """The first answer is lost. Then other tasks send, each with the time of its call."""
    topic, old, new = site.create("alike", 1), Connection(site.nodes, 0), Connection(site.nodes, 1)
    producer = old.producer_id()
    assert old.produce(topic, batch("parked", producer, 0)) == (0, 0)
    assert insist(new, topic, lambda: batch("moving", producer, 0)) == (0, 1)
    answers = [insist(new, topic, lambda: batch("parked", producer, 1)) for _ in range(2)]
    assert answers == [(UNKNOWN_SERVER_ERROR, -1), (0, 2)]


def test_a_kafkajs_heartbeat_without_a_key_is_stored_once_though_its_answer_is_lost(site):
    topic, old = site.create("heartbeats", 4), Connection(site.nodes, 0)
    producer = old.producer_id()

    def send(connection, slots):
        beats = {it: batch("alive", producer, 0, timestamp=1000 + 1000 * it) for it in slots}
        return [connection.produce(topic, beat, slot)[0] for slot, beat in beats.items()]

    errors = send(old, [0, 1]) + send(Connection(site.nodes, 1), [2, 3])
    assert (errors, values(site, topic)) == ([0, 0, UNKNOWN_SERVER_ERROR, 0], ["alive"] * 3)


@pytest.mark.parametrize("slot", [1, 0], ids=["it is its slot's latest", "two have taken its numbers"])
def test_a_retry_without_a_key_is_known_behind_other_tasks_sends_and_connections(site, slot):
    topic, connections = site.create(f"shared-{slot}", 3), [Connection(site.nodes, it) for it in range(3)]
    producer = connections[0].producer_id()
    assert connections[0].produce(topic, batch("lost", producer, 0, timestamp=1000))[0] == 0
    for value in ["other", "another"]:
        assert insist(connections[1], topic, lambda it=value: batch(it, producer, 0), slot)[0] == 0
    assert connections[2].produce(topic, batch("lost", producer, 0), 2)[0] == UNKNOWN_SERVER_ERROR


def stalled(connection, topic, tries):
    """KafkaJS has given up all but the last, and a stall has held them all. Gives the last one's error."""
    time.sleep(1)
    for slot, records in tries:
        began = time.monotonic()
        connection.begin_produce(topic, records, slot)
        time.sleep(0.02)
        if time.monotonic() - began > 0.15:
            pytest.skip("this machine is too busy to send them close together")
    return [connection.produced()[0] for _ in tries][-1]


def test_a_retry_without_a_key_is_known_behind_a_request_that_kafkajs_gave_up_on_the_same_connection(site):
    topic, connection = site.create("stalled", 3), Connection(site.nodes)
    producer = connection.producer_id()
    assert connection.produce(topic, batch("before", producer, 0), 2)[0] == 0
    tries = [(slot, batch("once", producer, 0, timestamp=1000 + 30_000 * slot)) for slot in range(2)]
    assert stalled(connection, topic, tries) == UNKNOWN_SERVER_ERROR
    assert sorted(values(site, topic)) == ["before", "once"]


@pytest.mark.parametrize("how", ["just after the answer", "slowly"])
def test_a_retry_without_a_key_is_known_though_it_has_not_come_by_the_end_of_the_hold(site, how):
    topic, connection = site.create(f"held-{len(how)}", 3), Connection(site.nodes)
    producer = connection.producer_id()
    assert connection.produce(topic, batch("before", producer, 0), 2)[0] == 0
    time.sleep(1)
    slots = array([pack("i", 1) + blob(batch("once", producer, 0, timestamp=1000 + (how == "slowly")))])
    retry = blob(
        pack("hhi", 0, 3, 1) + text("js") + pack("hhi", -1, -1, 30000) + array([text(topic) + slots])
    )
    cut, began = 10 * (how == "slowly"), time.monotonic()
    connection.begin_produce(topic, batch("once", producer, 0, timestamp=1000))
    connection.socket.sendall(retry[:cut])
    assert connection.produced()[0] == 0
    connection.socket.sendall(retry[cut:])
    if (error := connection.produced()[0]) == 0 and time.monotonic() - began > 1.2:
        pytest.skip("this machine is too busy to send it in time")
    assert error == UNKNOWN_SERVER_ERROR


def test_an_error_is_not_taken_for_heard_if_kafkajs_had_given_its_request_up(site):
    topic, connection = site.create("unheeded", 1), Connection(site.nodes)
    producer = connection.producer_id()
    assert connection.produce(topic, batch("before", producer, 0, key="van"))[0] == 0
    tries = [(0, batch("once", producer, 1, timestamp=1000 + 30_000 * n, key="van")) for n in range(4)]
    assert stalled(connection, topic, tries) == UNKNOWN_SERVER_ERROR
    assert values(site, topic) == ["before", "once"]


def test_an_error_is_not_taken_for_heard_just_after_kafkajs_has_ignored_an_ack(site):
    """Each try is given up, and the next is sent only after its answer."""
    topic, connection = site.create("ignored", 1), Connection(site.nodes)
    producer = connection.producer_id()
    tries = [batch("once", producer, 0, timestamp=1000 + 30_000 * n, key="van") for n in range(3)]
    assert [connection.produce(topic, it)[0] for it in tries] == [0] + [UNKNOWN_SERVER_ERROR] * 2


def test_a_request_without_keys_is_not_stored_once_its_client_has_gone(site):
    topic, old, new = site.create("gone", 2), Connection(site.nodes, 0), Connection(site.nodes, 1)
    producer = old.producer_id()
    assert old.produce(topic, batch("before", producer, 0))[0] == 0
    with paused(site.nodes.nodes[0]):
        time.sleep(0.2)
        old.begin_produce(topic, batch("once", producer, 0), 1)
        old.socket.shutdown(socket.SHUT_WR)
        wait_for(lambda: new.produce(topic, batch("once", producer, 1))[0] == 0, lambda: "refused")
    with contextlib.suppress(ConnectionError):
        old.answers.read()
    wait_for(lambda: site.nodes.json("status")[0]["healthy"], lambda: site.nodes.json("status"))
    time.sleep(1)
    assert values(site, topic).count("once") == 1


def test_a_kafkajs_record_without_a_key_is_stored_once_if_its_first_try_comes_last(site):
    topic, old, new = site.create("overtaken", 2), Connection(site.nodes, 0), Connection(site.nodes, 1)
    producer = old.producer_id()
    errors = [it.produce(topic, batch("once", producer, 0), slot)[0] for it, slot in [(new, 1), (old, 0)]]
    assert (errors, values(site, topic)) == ([0, NOT_ENOUGH_REPLICAS], ["once"])


@pytest.mark.parametrize("has_asked", [True, False], ids=["later on its connection", "first on it"])
def test_a_first_try_without_a_key_may_land_between_another_tasks_send_and_its_retry(site, has_asked):
    topic = site.create(f"between-{has_asked}", 4)
    first, old, new = (Connection(site.nodes, it) for it in range(3))
    producer = first.producer_id()
    if has_asked:
        assert old.produce(topic, batch("before", producer, 0), 3)[0] == 0
    assert new.produce(topic, batch("other", producer, 0), 1)[0] == 0
    old.produce(topic, batch("once", producer, 0), 0)
    error, _ = insist(new, topic, lambda: batch("once", producer, 0), 2)
    assert (error, values(site, topic).count("once")) == (0 if has_asked else UNKNOWN_SERVER_ERROR, 1)


def go_on_from(new, topic, producer, tries):
    """The retries are stored in the last slot, and a later send follows them."""
    for first, value in enumerate([*tries, "next"]):
        records = batch(value, producer, first, key="van" * (value == "next"))
        wait_for(lambda it=records: new.produce(topic, it, 7)[0] == 0, lambda: "refused")


def test_requests_that_a_stall_has_held_do_not_take_the_turn_back(site):
    topic, old, new = site.create("taken-back", 8), Connection(site.nodes, 0), Connection(site.nodes, 1)
    producer = old.producer_id()
    assert old.produce(topic, batch("before", producer, 0), 6)[0] == 0
    go_on_from(new, topic, producer, "abcde")
    stalled(old, topic, [(slot, batch(it, producer, 0, timestamp=1000)) for slot, it in enumerate("abcde")])
    assert sorted(values(site, topic)) == sorted(["before", *"abcde", "next"])


def test_nor_does_one_that_has_lain_in_a_frozen_node(site):
    topic = site.create("frozen-turn", 8)
    producer = Connection(site.nodes).producer_id()
    old, new = Connection(site.nodes, 0), Connection(site.nodes, 1)
    with paused(site.nodes.nodes[0]):
        time.sleep(2)
        old.begin_produce(topic, batch("a", producer, 0))
        go_on_from(new, topic, producer, "a")
    with contextlib.suppress(ConnectionError):
        old.produced()
    wait_for(lambda: site.nodes.json("status")[0]["healthy"], lambda: site.nodes.json("status"))
    time.sleep(1)
    assert values(site, topic) == ["a", "next"]


@pytest.mark.parametrize("tries", ["a", "abc"])
def test_nor_does_one_that_is_its_connections_first_without_a_key(site, tries):
    topic = site.create(f"first-keyless-{tries}", 8)
    producer = Connection(site.nodes).producer_id()
    old, new = Connection(site.nodes, 0), Connection(site.nodes, 1)
    assert old.produce(topic, batch("before", producer, 0, key="lorry"), 6)[0] == 0
    go_on_from(new, topic, producer, tries)
    stalled(old, topic, [(slot, batch(it, producer, 0, timestamp=1000)) for slot, it in enumerate(tries)])
    assert sorted(values(site, topic)) == sorted(["before", *tries, "next"])


@pytest.mark.parametrize("has_left", [False, True])
def test_a_request_that_may_have_been_held_is_stored_at_its_retry_unless_that_is_held_too(site, has_left):
    topic = site.create(f"confirmed-{has_left}", 8)
    producer = Connection(site.nodes).producer_id()
    old, reading = Connection(site.nodes, 0), batch("a", producer, 0, timestamp=1000)
    time.sleep(1)
    assert old.produce(topic, reading)[0] == NOT_ENOUGH_REPLICAS
    if has_left:
        go_on_from(Connection(site.nodes, 1), topic, producer, "a")
    assert old.produce(topic, reading)[0] == (NOT_ENOUGH_REPLICAS if has_left else 0)
    assert values(site, topic).count("a") == 1


def test_a_client_that_only_looks_like_kafkajs_soon_writes_through_three_nodes_unhindered(site):
    topic, connections = site.create("three-at-once", 3), [Connection(site.nodes, it) for it in range(3)]
    producer, errors = connections[0].producer_id(), []
    for first in range(8):
        for slot, connection in enumerate(connections):
            records = batch(f"{first}-{slot}", producer, first)
            errors.append(connection.produce(topic, records, slot)[0])
            assert errors[-1] == 0 or connection.produce(topic, records, slot)[0] == 0
    assert errors[-9:] == [0] * 9 and len(values(site, topic)) == 24


def test_a_send_to_several_slots_is_not_stored_in_part_for_anothers_lost_answer(site):
    """Its retry would have new times, and so would fail."""
    topic, old, new = site.create("in-part", 2), Connection(site.nodes, 0), Connection(site.nodes, 1)
    producer = old.producer_id()
    assert old.produce(topic, batch("lost", producer, 0, key="van"), 1)[0] == 0
    for error, stored in [(NOT_ENOUGH_REPLICAS, []), (0, ["next"] * 2)]:
        new.begin_produce_many(topic, dict.fromkeys(range(2), batch("next", producer, 0, key="van")))
        assert (new.produced()[0], sorted(values(site, topic))) == (error, ["lost", *stored])


def test_sarama_is_not_left_to_retry_a_batch_that_later_records_would_pass(site):
    """After a failure, 1.45 sends a record with its old number, and those that it has held back as 0."""
    topic, connection = site.create("passed", 1), Connection(site.nodes).name_library("sarama")
    earlier = batch("earlier", connection.producer_id(), 1, 1)
    assert connection.produce(topic, earlier)[0] == OUT_OF_ORDER_SEQUENCE_NUMBER


def test_equal_records_that_sarama_sends_as_number_zero_are_not_given_one_offset(site):
    topic = site.create("zeros", 1)
    old, new = (Connection(site.nodes, it).name_library("sarama") for it in (0, 1))
    producer = old.producer_id()
    tries = [(old, 1000), (old, 1000), (new, 2000)]
    errors = [it.produce(topic, batch("parked", producer, 0, timestamp=at))[0] for it, at in tries]
    assert errors == [0, OUT_OF_ORDER_SEQUENCE_NUMBER, UNKNOWN_SERVER_ERROR]


def test_a_record_from_the_middle_of_a_batch_that_sarama_sends_as_number_zero_is_stored_once(site):
    topic = site.create("middle", 1)
    old, new = (Connection(site.nodes, it).name_library("sarama") for it in (0, 1))
    producer = old.producer_id()
    assert old.produce(topic, batch(["a", "b"], producer, 0, 1, timestamp=1000))[0] == 0
    for epoch, value in [(2, "a"), (3, "b")]:
        new.produce(topic, batch(value, producer, 0, epoch))
    assert values(site, topic) == ["a", "b"]


def test_kafkajs_is_not_told_to_retry_more_stored_batches_than_a_slot_remembers(site):
    """Each request's batch for the second slot leaves a gap."""
    topic, connection = site.create("crowded", 2), Connection(site.nodes)
    producer, sends = connection.producer_id(), [str(n) for n in range(80)]

    def error(value, first, other_first):
        batches = [batch(value, producer, it, timestamp=1000, key="van") for it in (first, other_first)]
        connection.begin_produce_many(topic, dict(enumerate(batches)))
        return connection.produced()[0]

    retried = [it for n, it in enumerate(sends) if error(it, 0, 1000 - n) == NOT_ENOUGH_REPLICAS]
    assert [error(it, n, n) for n, it in enumerate(retried)] == [0] * len(retried) and len(retried) >= 16
    assert sorted(values(site, topic)) == sorted(sends + retried)


def test_librdkafka_is_given_no_ack_that_it_would_take_for_an_earlier_batchs_too(site):
    """The second is refused here for a gap, and is then stored through another node."""
    topic = site.create("implied", 1)
    here, there = (Connection(site.nodes, it).name_library("librdkafka") for it in (0, 1))
    producer = here.producer_id()
    batches = [batch(value, producer, first) for first, value in enumerate("abc")]
    assert here.produce(topic, batches[1])[0] == NOT_ENOUGH_REPLICAS
    assert [there.produce(topic, it) for it in batches[:2]] == [(0, 0), (0, 1)]
    answers = [here.produce(topic, batches[it]) for it in (2, 1, 2)]
    assert answers == [(REQUEST_TIMED_OUT, -1), (0, 1), (0, 2)]


def test_nor_is_it_when_the_earlier_batch_fails_a_second_time(site):
    topic = site.create("implied-twice", 1)
    here, there = (Connection(site.nodes, it).name_library("librdkafka") for it in (0, 1))
    producer = here.producer_id()
    batches = [batch(value, producer, first) for first, value in enumerate("abc")]
    assert all(here.produce(topic, batches[it])[0] == NOT_ENOUGH_REPLICAS for it in (1, 2, 1))
    assert [there.produce(topic, it) for it in batches[:2]] == [(0, 0), (0, 1)]
    assert here.produce(topic, batches[2]) == (REQUEST_TIMED_OUT, -1)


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
