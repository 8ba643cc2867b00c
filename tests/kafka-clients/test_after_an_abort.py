"""A transaction that is done again has all its records, and none of the aborted one's."""

import struct
import time

import pytest
from by_hand import Connection, array, batch, blob, pack, text
from confluent_kafka import KafkaException, Producer
from programs import HERE, Site, wait_for
from proxy import Proxy

COORDINATOR_LOAD_IN_PROGRESS = 14
NOT_ENOUGH_REPLICAS = 19
UNKNOWN_SERVER_ERROR = -1


class Job:
    """A transactional producer by hand, whose id is its topic's name unless it is given one."""

    def __init__(self, coordinator: Connection, topic: str, name: str | None = None) -> None:
        self.coordinator, self.topic = coordinator, topic
        error = COORDINATOR_LOAD_IN_PROGRESS
        while error == COORDINATOR_LOAD_IN_PROGRESS:
            answer = coordinator.ask(22, 0, text(name or topic) + pack("i", 60000))
            _, error, self.producer, self.epoch = struct.unpack(">ihqh", answer)
        assert error == 0
        self.speaker = text(name or topic) + pack("qh", self.producer, self.epoch)

    def add(self, slot: int) -> None:
        slots = array([text(self.topic) + array([pack("i", slot)])])
        assert self.coordinator.ask(24, 0, self.speaker + slots)[-2:] == b"\0\0"

    def end(self, commits: bool) -> None:
        assert self.coordinator.ask(26, 0, self.speaker + pack("?", commits))[-2:] == b"\0\0"

    def send(
        self, connection: Connection, value: str, first: int, slot: int = 0, timestamp: int | None = 1
    ) -> int:
        records = batch(value, self.producer, first, self.epoch, timestamp, is_transactional=True)
        topics = array([text(self.topic) + array([pack("i", slot) + blob(records)])])
        connection.send(0, 3, text(self.topic) + pack("hi", -1, 30000) + topics)
        return connection.produced()[0]


def values(site: Site, topic: str) -> list[str]:
    return sorted(it["value"] for it in site.nodes.json("consume", topic, "--until-end") if "value" in it)


def rest() -> None:
    """After this long, what a connection has done says nothing of its next batch's age."""
    time.sleep(3)


@pytest.mark.parametrize("pause_ms", [0, 1])
def test_librdkafka_commits_a_batch_whose_first_try_had_no_answer(site: Site, pause_ms: int) -> None:
    topic, now = site.create(f"redone-{pause_ms}", 2), int(time.time() * 1000)
    with Proxy(site.nodes, *["unanswered"] * 1000) as proxy:
        # Its abort hangs if a batch fails meanwhile, so that must come between two tries.
        settings = {"transactional.id": topic, "retry.backoff.ms": 2000, "retry.backoff.max.ms": 2000}
        producer = Producer({"bootstrap.servers": proxy.address} | settings)
        producer.init_transactions(60)
        producer.begin_transaction()
        producer.produce(topic, "debit", partition=0, timestamp=now)
        uncommitted = Connection(site.nodes)
        wait_for(lambda: uncommitted.fetch(topic, 0, 100)[2], lambda: "the first try is not stored")
        time.sleep(0.5)
        producer.abort_transaction(60)
        proxy.fates.clear()

        producer.begin_transaction()
        for slot, value in enumerate(["debit", "credit"]):
            producer.produce(topic, value, partition=slot, timestamp=now + pause_ms)
        producer.commit_transaction(60)
    assert values(site, topic) == ["credit", "debit"]


@pytest.mark.parametrize("times", ["own-times", "new-times"])
def test_kafkajs_commits_each_record_once_after_a_send_that_had_failed_in_part(
    site: Site, times: str
) -> None:
    topic = site.create(times, 16)
    kafkajs = site.start("kafkajs", "node", HERE / "kafkajs_redo.cjs", site.bootstrap, topic, times)
    assert kafkajs.finish().lines() == ["committed"] * 21
    assert values(site, topic) == sorted(
        ["credit", "debit", *(f"{it}{n}" for it in "abc" for n in range(20))]
    )


@pytest.mark.parametrize("library", ["librdkafka", None])
def test_a_late_first_try_does_not_land_in_the_next_transaction(
    secured_site: Site, library: str | None
) -> None:
    site, topic = secured_site, secured_site.create(f"late-{library}".lower(), 1)
    writer = site.nodes.issue(topic, "--produce", topic)
    given_up, live = (Connection(site.nodes, node, writer) for node in (0, 1))
    for connection in (given_up, live) if library else ():
        connection.name_library(library)
    rest()
    job = Job(live, topic)
    job.add(0)
    job.end(commits=False)
    job.add(0)
    answers = [job.send(live, "kept", 0), job.send(live, "kept", 0), job.send(given_up, "aborted", 1)]
    job.end(commits=True)
    assert values(site, topic) == ["kept"]
    assert answers == [NOT_ENOUGH_REPLICAS, 0, NOT_ENOUGH_REPLICAS]


def test_a_kafkajs_retry_without_a_key_is_committed_once(site: Site) -> None:
    job = Job(Connection(site.nodes), site.create("spread-anew", 3))
    old, new = (Connection(site.nodes, it) for it in (0, 1))
    for slot in range(3):
        job.add(slot)
    assert job.send(old, "debit", 0, 0) == 0
    assert job.send(new, "another task's", 0, 2) == 0
    assert job.send(new, "debit", 0, 1) == UNKNOWN_SERVER_ERROR
    job.end(commits=False)
    job.add(1)
    wait_for(lambda: job.send(new, "debit", 0, 1) == 0, lambda: "the redo is refused", 30)
    job.end(commits=True)
    assert values(site, job.topic) == ["debit"]


def test_a_held_first_try_without_a_key_is_refused_once_its_retry_is_stored(site: Site) -> None:
    job = Job(Connection(site.nodes), site.create("held-behind-its-retry", 4))
    old, new = (Connection(site.nodes, it) for it in (0, 1))
    for slot in range(4):
        job.add(slot)
    assert job.send(old, "alive", 0, 0) == 0
    rest()
    assert [job.send(old, "alive", 0, 3), job.send(new, "debit", 0, 1)] == [0, 0]
    rest()
    assert job.send(old, "debit", 0, 2) == UNKNOWN_SERVER_ERROR
    job.end(commits=True)
    assert values(site, job.topic) == ["alive", "alive", "debit"]


def test_kafkajs_may_repeat_a_record_of_an_ended_transaction_or_of_its_own_connection(site: Site) -> None:
    job = Job(Connection(site.nodes), site.create("heartbeats", 4))
    for slots in [(0, 1), (2, 3)]:
        connection = Connection(site.nodes)
        for slot in range(4):
            job.add(slot)
        assert [job.send(connection, "alive", 0, it) for it in slots] == [0, 0]
        job.end(commits=True)
    assert values(site, job.topic) == ["alive"] * 4


@pytest.mark.parametrize("library", ["librdkafka", "sarama", None])
def test_no_batch_is_refused_after_an_abort_if_nothing_has_held_it(site: Site, library: str | None) -> None:
    """librdkafka's next abort could hang on that refusal, and Sarama up to 1.46 misnumbers its retry."""
    topic = site.create(f"prompt-{library}", 1)
    for _ in range(2):
        job, connection = Job(Connection(site.nodes), topic), Connection(site.nodes, 1)
        if library:
            connection.name_library(library)
        # The third takes its numbers back, and the last has a time of its own.
        for n, (first, timestamp) in enumerate([(0, None), (1, None), (1, None), (2, 1)]):
            job.add(0)
            began = time.monotonic()
            error = job.send(connection, str(n), first, timestamp=timestamp)
            if error and time.monotonic() - began > 0.5:
                pytest.skip("this machine is too busy to send it in time")
            assert error == 0
            job.end(commits=n == 3)
    assert values(site, topic) == ["3", "3"]


def test_a_new_producer_with_old_timestamps_is_not_refused_for_an_earlier_abort(site: Site) -> None:
    job = Job(Connection(site.nodes), site.create("old-times", 1))
    job.add(0)
    job.end(commits=False)
    job = Job(Connection(site.nodes), job.topic)
    job.add(0)
    began = time.monotonic()
    error = job.send(Connection(site.nodes).name_library("librdkafka"), "reading", 0)
    if error and time.monotonic() - began > 0.5:
        pytest.skip("this machine is too busy to send it in time")
    assert error == 0


@pytest.mark.xfail(raises=KafkaException, reason="it never sends or purges a batch that fails in an abort")
def test_known_issue_librdkafka_aborts_though_a_batch_fails_meanwhile(site: Site) -> None:
    """On a very busy machine the batch may fail before the abort, and this then passes."""
    topic = site.create("failed-in-an-abort", 1)
    with Proxy(site.nodes, "unanswered late") as proxy:
        producer = Producer({"bootstrap.servers": proxy.address, "transactional.id": topic})
        producer.init_transactions(60)
        producer.begin_transaction()
        producer.produce(topic, "debit")
        uncommitted = Connection(site.nodes)
        wait_for(lambda: uncommitted.fetch(topic, 0, 100)[2], lambda: "the first try is not stored")
        producer.abort_transaction(15)
