"""Wrong answers that are left, sent by hand so that they happen every time."""

import socket
import time

import pytest
from by_hand import Connection, batch
from confluent_kafka import Producer
from programs import Site, wait_for
from test_answers import values
from test_failover import is_open, paused


class WrongLog(Exception):
    pass


def known_issue(reason):
    return pytest.mark.xfail(reason=reason, raises=WrongLog, strict=True)


def expect(site, topic, right):
    if (stored := values(site, topic)) != right:
        raise WrongLog(stored)


@known_issue("the node sees the same when the answer was read, and the record is sent again on purpose")
def test_a_kafkajs_retry_without_a_key_is_stored_once_if_a_proxy_has_held_only_the_answer(site):
    topic, connection = site.create("held", 2), Connection(site.nodes)
    producer = connection.producer_id()
    for slot in range(2):
        connection.produce(topic, batch("once", producer, 0), slot)
        time.sleep(1)
    expect(site, topic, ["once"])


@known_issue("the node sees the same when each error was heard, and an equal reading follows")
def test_a_kafkajs_retry_is_stored_once_though_each_answer_has_come_too_late(site: Site) -> None:
    topic, connection = site.create("late", 1), Connection(site.nodes)
    producer = connection.producer_id()
    for _ in range(6):
        connection.produce(topic, batch("once", producer, 0, key="van"))
        time.sleep(1)
    expect(site, topic, ["once"])


@known_issue("the node sees the same when each answer is lost, and the first record is retried")
def test_a_kafkajs_heartbeat_without_a_key_is_stored_though_it_connects_for_each(site):
    topic = site.create("each", 4)
    producer = Connection(site.nodes).producer_id()
    for slot in range(3):
        Connection(site.nodes).produce(topic, batch("alive", producer, 0), slot)
    expect(site, topic, ["alive"] * 3)


@known_issue("the node sees the same when a new connection repeats the record on purpose")
def test_a_first_try_without_a_key_is_not_stored_after_its_producer_has_gone_on_from_the_retry(site):
    topic = site.create("overtaken", 2)
    first, old, new = (Connection(site.nodes, it) for it in range(3))
    producer = first.producer_id()
    new.produce(topic, batch("once", producer, 0), 1)
    new.produce(topic, batch("next", producer, 1, key="van"), 1)
    old.produce(topic, batch("once", producer, 0), 0)
    expect(site, topic, ["once", "next"])


@known_issue("the node sees the same when a sound Sarama sends two new records")
def test_a_record_that_sarama_sends_again_with_its_old_number_under_a_new_epoch_is_stored_once(site):
    topic = site.create("old-number", 1)
    old, new = (Connection(site.nodes, it).name_library("sarama") for it in (0, 1))
    producer = old.producer_id()
    for connection, epoch, first, value in [
        (old, 1, 0, "a"),
        (old, 1, 1, "b"),
        (new, 2, 0, "c"),
        (new, 2, 1, "b"),
    ]:
        connection.produce(topic, batch(value, producer, first, epoch))
    expect(site, topic, ["a", "b", "c"])


@known_issue("the node sees the same when the answer was heard, and an equal reading has the same time")
def test_a_young_batch_that_librdkafka_gives_up_without_hanging_up_is_stored_once(site):
    """That takes `socket.max.fails=0`."""
    topic, connection = site.create("young", 1), Connection(site.nodes).name_library("librdkafka")
    producer = connection.producer_id()
    wait_for(lambda: connection.produce(topic, batch("before", producer, 0))[0] == 0, lambda: "refused")
    made_at = int(time.time() * 1000) + 400
    for first, epoch in [(1, 0), (0, 1)]:
        connection.produce(topic, batch("once", producer, first, epoch, made_at))
    if time.time() * 1000 > made_at + 450:
        pytest.skip("this machine is too busy to send it in time")
    expect(site, topic, ["before", "once"])


@known_issue("the node sees the same when the first answer was read")
def test_librdkafka_is_given_no_ack_that_it_would_take_for_one_that_was_lost_on_another_connection(site):
    topic = site.create("implied", 1)
    old, new = (Connection(site.nodes, it).name_library("librdkafka") for it in (0, 1))
    producer = old.producer_id()
    wait_for(lambda: old.produce(topic, batch("first", producer, 0))[0] == 0, lambda: "refused")
    if (answer := new.produce(topic, batch("second", producer, 1)))[0] == 0:
        raise WrongLog(answer)


@known_issue("the node sees the same when it has ignored the answer, and stayed connected")
def test_an_epoch_that_follows_a_refusal_is_not_refused_for_a_batch_that_was_acknowledged(site):
    topic, connection = site.create("rounded", 1), Connection(site.nodes).name_library("librdkafka")
    producer = connection.producer_id()
    first = batch("parked", producer, 0, timestamp=1000)
    wait_for(lambda: connection.produce(topic, first)[0] == 0, lambda: "refused")
    assert connection.produce(topic, batch("long", producer, 1, key="x" * 65537))[0] != 0
    connection.produce(topic, batch("parked", producer, 0, 1, 1000))
    expect(site, topic, ["parked"] * 2)


@known_issue("the errors that it survives say that a batch is not stored, and fail its others in flight")
def test_kafka_python_3_is_given_no_error_that_it_takes_for_fatal(site):
    topic, connection = site.create("fatal", 1), Connection(site.nodes).name_library("kafka-python", "3.0.13")
    error, _ = connection.produce(topic, batch("reading", connection.producer_id(), 0, key="x" * 65537))
    out_of_order_sequence_number = 45
    if error != out_of_order_sequence_number:
        raise WrongLog(error)


@known_issue("a task that starts again has a new producer, and makes its records afresh")
def test_a_connect_source_that_starts_again_from_an_old_offset_is_stored_once(site):
    topic = site.create("source", 1)
    for task in (Connection(site.nodes, it).name_library("apache-kafka-java") for it in (0, 1)):
        assert task.produce(topic, batch("reading", task.producer_id(), 0))[0] == 0
    expect(site, topic, ["reading"])


# It shows a limit: docs/limits.md#a-kafka-producer-without-idempotence
@known_issue("nothing in the two batches says that one producer sent them, or in which order")
def test_a_producer_without_an_id_keeps_its_order_when_its_slot_moves_to_another_node(site):
    """librdkafka goes on at the new broker without waiting for what it has in flight at the old one."""
    topic, old, new = site.create("moved", 1), Connection(site.nodes, 0), Connection(site.nodes, 1)
    with paused(site.nodes.nodes[0]):
        old.begin_produce(topic, batch("first"))
        wait_for(lambda: new.produce(topic, batch("second"))[0] == 0, lambda: "no write is taken")
    wait_for(lambda: site.nodes.json("status")[0]["healthy"], lambda: site.nodes.json("status"))
    expect(site, topic, ["first", "second"])


@known_issue("the node sees the same when the answer was read, and another producer sends the same record")
def test_a_producer_without_an_id_is_stored_once_though_its_answer_is_lost(site):
    topic, reading = site.create("answer-lost", 1), batch("reading")
    old, new = (Connection(site.nodes).name_library("librdkafka") for _ in range(2))
    old.begin_produce(topic, reading)
    wait_for(lambda: values(site, topic), lambda: "it is not stored")
    old.socket.shutdown(socket.SHUT_RDWR)
    wait_for(lambda: new.produce(topic, reading)[0] == 0, lambda: "no write is taken")
    expect(site, topic, ["reading"])


@known_issue("a client that does not name itself may set new times, so its retry could not be known")
def test_any_producer_without_an_id_keeps_its_order_through_a_timeout(site):
    topic = site.create("timed-out", 1, "--replicas", 1)
    (partition,) = site.nodes.led_partitions(topic)
    holder = [it["listen"] for it in site.nodes.nodes].index(partition["leader"])
    connection, first = Connection(site.nodes, (holder + 1) % 3), batch("first")
    with paused(site.nodes.nodes[holder]):
        assert connection.produce(topic, first)[0] != 0
    for each in (batch("second"), first):
        wait_for(lambda each=each: connection.produce(topic, each)[0] == 0, lambda: "no write is taken")
    wait_for(lambda: site.nodes.json("status")[0]["healthy"], lambda: site.nodes.json("status"))
    expect(site, topic, ["first", "second"])


@known_issue("the node keeps the batch for a retry, and cannot know in time that none will come")
@pytest.mark.parametrize("why", ["its slot has moved", "it has been given up and made afresh"])
def test_a_batch_that_timed_out_is_not_stored_beside_a_retry_that_the_node_cannot_know(site, why):
    topic = site.create(f"kept-{len(why)}", 1, "--replicas", 1)
    (partition,) = site.nodes.led_partitions(topic)
    holder = [it["listen"] for it in site.nodes.nodes].index(partition["leader"])
    connection = Connection(site.nodes, (holder + 1) % 3).name_library("apache-kafka-java")
    site.nodes.kill(holder)
    wait_for(lambda: not is_open(site.nodes.nodes[holder]["kafka"]), lambda: "it is still running")
    assert connection.produce(topic, batch("reading", timestamp=1000))[0] != 0
    site.nodes.up()
    wait_for(lambda: site.nodes.json("status")[0]["healthy"], lambda: site.nodes.json("status"))
    has_moved = "moved" in why
    again = Connection(site.nodes, holder) if has_moved else connection
    retry = batch("reading", timestamp=1000 if has_moved else 2000)
    wait_for(lambda: again.produce(topic, retry)[0] == 0, lambda: "no write is taken")
    # Behind whatever the first node has kept.
    wait_for(lambda: connection.produce(topic, batch("next"))[0] == 0, lambda: "no write is taken")
    expect(site, topic, ["reading", "next"])


@known_issue("an answer has one outcome for a batch, and no error that is retried has the client part it")
def test_a_refused_key_takes_no_other_record_of_its_batch_along(site):
    topic = site.create("along", 1024)
    site.nodes.produce(topic, [("lorry", "native")])
    producer, errors = Producer(site.settings() | {"linger.ms": 60_000}), {}
    producer.list_topics(topic, 60)
    for key in ("lorry", "van"):
        producer.produce(topic, key, key, 0, lambda error, it: errors.update({it.key(): error}))
    assert producer.flush(120) == 0 and errors[b"lorry"]
    # The failure's traceback would keep it running.
    del producer
    if errors[b"van"]:
        raise WrongLog(values(site, topic))


@known_issue("each producer chooses its own slots, and a node only warns")
def test_two_producers_do_not_put_one_key_in_two_slots(site):
    topic, connection = site.create("partitioners", 4), Connection(site.nodes)
    for slot in range(4):
        connection.produce(topic, batch("reading", key="van-7"), slot)
    if len(stored := values(site, topic)) > 1:
        raise WrongLog(stored)


# It shows a limit: docs/limits.md#a-write-quota-can-double
@known_issue("a request that waits for its quota is dropped only once its node has seen the hang-up")
def test_a_batch_that_times_out_behind_a_write_quota_is_stored_once(secured_site: Site) -> None:
    site, topic, reading = secured_site, secured_site.create("over-quota", 1), batch("reading")
    tenant = site.nodes.issue("over-quota", "--produce", topic, "--write-quota", "1kB")
    old, new = (Connection(site.nodes, credential=tenant).name_library("sarama") for _ in range(2))
    assert old.produce(topic, batch("x" * 100_000))[0] == 0
    old.begin_produce_many(topic, {0: reading}, timeout_ms=500)
    time.sleep(1)
    new.begin_produce(topic, reading)
    site.nodes.tidelog("credential", "quota", tenant[0], "--write-quota", "off")
    assert new.produced()[0] == 0
    old.produced()
    if (copies := values(site, topic).count("reading")) != 1:
        raise WrongLog(copies)
