"""Batches whose numbers and records do not say whether they are new."""

import pytest
from by_hand import Connection, batch
from confluent_kafka import Producer
from programs import wait_for
from proxy import Proxy
from test_answers import values

UNKNOWN_SERVER_ERROR = -1
KAFKAJS = """
    const [broker, topic] = process.argv.slice(1);
    const kafka = new (require("kafkajs").Kafka)({ brokers: [broker], logLevel: 0 });
    const producer = kafka.producer({ idempotent: true });
    const send = (...all) => producer.send({ topic, messages: all.map((it) => ({ partition: 0, ...it })) });
    producer.connect().then(async () => { %s }).then(() => process.exit());"""


def kafkajs(site, broker, topic, script):
    return site.start("kafkajs", "node", "-e", KAFKAJS % script, broker, topic)


def test_a_kafkajs_record_that_differs_from_a_failed_one_only_in_its_time_is_stored(site):
    """The first send fails for good in its other slot, so KafkaJS takes the number back."""
    topic = site.create("alike", 2)
    script = """
        const refused = { partition: 1, key: "k".repeat(65537), value: "" };
        await send({ value: "parked", timestamp: 1000 }, refused).catch(() => {});
        await send({ value: "parked", timestamp: 2000 });"""
    assert kafkajs(site, site.nodes.nodes[0]["kafka"], topic, script).finish().lines() == []
    assert values(site, topic) == ["parked", "parked"]


def test_sends_that_fail_for_good_do_not_shut_a_slot_to_a_kafkajs_that_connects_for_each(site):
    topic = site.create("poison", 2)
    script = """
        const refused = { partition: 1, key: "k".repeat(65537), value: "" }, errors = new Set();
        for (let n = 0; n < 60; n++) {
          await send({ key: "van", value: `${n}` }, refused).catch((it) => errors.add(it.type));
          await producer.disconnect();
          await producer.connect();
        }
        await send({ key: "van", value: "last" });
        console.log(...errors);"""
    assert kafkajs(site, site.nodes.nodes[0]["kafka"], topic, script).finish().lines() == ["INVALID_RECORD"]
    assert values(site, topic)[-1] == "last"


@pytest.mark.parametrize("times", ["undefined", "1000 + n"], ids=["set at each try", "given"])
def test_kafkajs_stores_each_of_many_sends_once_when_answers_are_lost(site, times):
    topic = site.create(f"lossy-{len(times)}", 3)
    script = """
        const reading = (n, partition) => ({ partition, value: "parked", timestamp: %s });
        const one = (n) => send(reading(n, n %% 3), reading(n, (n + 1) %% 3));
        const failure = (n) => (error) => console.log(n, error.type);
        await Promise.all([...Array(12).keys()].map((n) => one(n).catch(failure(n))));"""
    with Proxy(site.nodes, "unanswered", None, None, None, "unanswered") as proxy:
        failed = [it.split() for it in kafkajs(site, proxy.address, topic, script % times).finish().lines()]
    stored = site.start("kcat", "kcat", "-b", site.bootstrap, "-t", topic, "-Ceqf", "%T\\n").finish().lines()
    # The records are all alike and have no key. So each lost answer may fail one send for each slot.
    assert len(failed) <= 6 and all(why == "UNKNOWN" for _, why in failed)
    if times == "undefined":
        assert 24 - 2 * len(failed) <= len(stored) <= 24
    else:
        counts = [stored.count(str(1000 + n)) for n in range(12)]
        assert all(it == 2 or it < 2 and [str(n), "UNKNOWN"] in failed for n, it in enumerate(counts))


@pytest.mark.parametrize("time", ["undefined", "1000"], ids=["set at each try", "given"])
def test_an_ordinary_retry_of_kafkajs_is_stored_once_and_acknowledged_if_it_has_its_first_time(site, time):
    topic = site.create(f"retried-{len(time)}", 1)
    script = f'await send({{ value: "once", timestamp: {time} }}).catch((it) => console.log(it.type));'
    with Proxy(site.nodes, "unanswered") as proxy:
        told = kafkajs(site, proxy.address, topic, script).finish().lines()
    assert (told, values(site, topic)) == (["UNKNOWN"] if time == "undefined" else [], ["once"])


def test_many_different_sends_of_kafkajs_with_their_own_times_are_all_saved_when_answers_are_lost(site):
    topic = site.create("lossy", 3)
    script = """
        const reading = (n, partition) => ({ partition, value: `${n}`, timestamp: 1000 + n });
        const one = (n) => send(reading(n, n % 3), reading(n, (n + 1) % 3));
        await Promise.all([...Array(12).keys()].map(one));"""
    with Proxy(site.nodes, "unanswered", None, None, None, "unanswered") as proxy:
        assert kafkajs(site, proxy.address, topic, script).finish().lines() == []
    assert sorted(map(int, values(site, topic))) == sorted([*range(12)] * 2)


def test_many_different_sends_of_kafkajs_on_its_defaults_are_each_stored_once_when_answers_are_lost(site):
    """Only the sends whose answers are lost fail, and they are stored too."""
    topic = site.create("lossy-defaults", 3)
    script = """
        const reading = (n, partition) => ({ partition, key: "van", value: `${n}-${partition}` });
        const one = (n) => send(reading(n, n % 3), reading(n, (n + 1) % 3));
        await Promise.all([...Array(12).keys()].map((n) => one(n).catch((it) => console.log(it.type))));"""
    with Proxy(site.nodes, "unanswered", None, None, None, None, None, "unanswered") as proxy:
        assert kafkajs(site, proxy.address, topic, script).finish().lines() in (
            ["UNKNOWN"] * it for it in range(3)
        )
    assert sorted(values(site, topic)) == sorted(f"{n}-{(n + it) % 3}" for n in range(12) for it in (0, 1))


def test_a_request_that_kafkajs_gave_up_is_stored_once_if_it_arrives_after_the_next(site):
    topic, slow, quick = site.create("late", 1), Connection(site.nodes, 0), Connection(site.nodes, 1)
    producer = quick.producer_id()
    assert quick.produce(topic, batch("second", producer, 0)) == (0, 0)
    slow.produce(topic, batch("first", producer, 0))
    assert quick.produce(topic, batch("first", producer, 1))[0] == 0
    assert values(site, topic) == ["second", "first"]


@pytest.mark.parametrize("node", [0, 1], ids=["through the same node", "through another"])
def test_a_batch_whose_answer_is_lost_is_not_stored_again_under_a_new_epoch(site, node):
    topic, lost = site.create(f"raised-{node}", 1), Connection(site.nodes, 0)
    producer = lost.producer_id()
    lost.begin_produce(topic, batch("reading", producer, 0, timestamp=1000))
    wait_for(lambda: values(site, topic), lambda: "it is not stored")
    connection = Connection(site.nodes, node)
    assert connection.produce(topic, batch("reading", producer, 0, 1, 1000))[0] == UNKNOWN_SERVER_ERROR
    assert connection.produce(topic, batch("reading", producer, 0, 2, 2000)) == (0, 1)


def test_librdkafka_doubles_nothing_when_it_raises_its_epoch_with_answers_lost(site):
    """A key that is too long fails for good, while three batches of the other slot have no answer."""
    topic, outcomes = site.create("raised", 2), {}
    with Proxy(site.nodes) as proxy:
        settings = {"enable.idempotence": True, "socket.timeout.ms": 3000, "linger.ms": 0, "log_level": 0}
        producer = Producer(settings | {"bootstrap.servers": proxy.address})

        def send(value, slot=0, key=None):
            note = lambda error, _: outcomes.update({value: error and error.name()})  # noqa: E731
            producer.produce(topic, value, key, partition=slot, on_delivery=note)

        send("before")
        assert producer.flush(60) == 0
        proxy.fates = ["unheard"]
        for value in "abc":
            send(value)
            wait_for(lambda it=value: it in values(site, topic), lambda: "it is not stored")
        send("long", 1, "k" * 65537)
        assert producer.flush(120) == 0
        send("after")
        assert producer.flush(120) == 0
    assert values(site, topic) == ["before", "a", "b", "c", "after"]
    assert outcomes["after"] is None and {outcomes[it] for it in "abc"} <= {None, "UNKNOWN"}


def test_a_node_leads_every_slot_for_an_idempotent_producer_that_keeps_asking(site):
    """librdkafka does so while it waits to dial a leader. One without an id could overtake itself."""
    topic, numbered, plain = site.create("stuck", 12), Connection(site.nodes), Connection(site.nodes)
    assert numbered.produce(topic, batch("numbered", numbered.producer_id(), 0))[0] == 0
    assert plain.produce(topic, batch("plain"))[0] == 0

    def counts():
        return [len(it.leaders(topic, 12)) for it in (numbered, plain)]

    # On a busy machine a node may count as slow, for a minute.
    wait_for(lambda: counts() == [1, 3], counts)


def test_a_batch_whose_refusals_are_lost_is_never_stored_again_and_one_of_many_alike_is(site):
    """A client that gets no answer hangs up. One that goes on with a later epoch has heard."""
    topic, connection = site.create("unheard", 1), Connection(site.nodes)
    producer = connection.producer_id()

    def is_stored(connection, epoch):
        return connection.produce(topic, batch("parked", producer, 0, epoch, timestamp=1000))[0] == 0

    assert is_stored(Connection(site.nodes), 0)
    assert not any(is_stored(Connection(site.nodes, epoch % 3), epoch) for epoch in range(1, 300))
    assert [is_stored(connection, epoch) for epoch in range(300, 317)] == [False] * 16 + [True]
    assert not is_stored(Connection(site.nodes), 317)
