"""librdkafka takes a new epoch at each abort, which keeps late batches out of its next transaction."""

import os
import struct

import pytest
from by_hand import Connection, pack, text
from confluent_kafka import Producer, libversion
from programs import Site, wait_for
from proxy import Proxy
from test_after_an_abort import Job, rest, values

INVALID_PRODUCER_EPOCH, INVALID_TXN_STATE, UNKNOWN_PRODUCER_ID = 47, 48, 59


def librdkafka(site: Site, node: int = 0, version: str = "2.0.0") -> Connection:
    return Connection(site.nodes, node).name_library("librdkafka", version)


def abort(job: Job) -> int:
    return int.from_bytes(job.coordinator.ask(26, 0, job.speaker + pack("?", False))[-2:])


def take_an_epoch(job: Job) -> None:
    name = b"\0" + bytes([len(job.topic) + 1]) + job.topic.encode()
    answer = job.coordinator.ask(22, 3, name + pack("iqh", 60000, job.producer, job.epoch) + b"\0")
    error, job.producer, job.epoch = struct.unpack(">hqh", answer[5:-1])
    assert error == 0
    job.speaker = text(job.topic) + pack("qh", job.producer, job.epoch)


def test_a_batch_that_librdkafka_gives_up_at_once_stays_out_of_its_next_transaction(site: Site) -> None:
    topic = site.create("held", 1)
    with Proxy(site.nodes, "held") as proxy:
        settings = {"transactional.id": topic, "retry.backoff.ms": 5000}
        settings |= {"retry.backoff.max.ms": 5000} if libversion()[1] >= 0x02030000 else {}
        producer = Producer({"bootstrap.servers": proxy.address} | settings)
        producer.init_transactions(60)
        producer.begin_transaction()
        producer.produce(topic, "aborted")
        # It hangs if its batch fails during the abort, and it dials again only once that has failed.
        wait_for(lambda: proxy.dials_since_holding, lambda: "it has not given its connection up")
        producer.abort_transaction(60)

        producer.begin_transaction()
        proxy.fates.append("behind")
        producer.produce(topic, "kept")
        producer.commit_transaction(60)
        assert proxy.error_of_the_held == INVALID_PRODUCER_EPOCH
    assert values(site, topic) == ["kept"]


def test_a_rested_producer_with_old_timestamps_is_not_refused_for_an_earlier_abort(site: Site) -> None:
    job = Job(librdkafka(site), site.create("old-times", 1))
    job.add(0)
    assert abort(job) == UNKNOWN_PRODUCER_ID
    take_an_epoch(job)
    rest()
    job.add(0)
    assert job.send(job.coordinator, "reading", 0) == 0


def test_an_abort_is_carried_out_and_its_repeat_gets_the_same_answer(site: Site) -> None:
    job = Job(librdkafka(site), site.create("repeats", 1))
    job.add(0)
    assert job.send(job.coordinator, "aborted", 0) == 0
    assert [abort(job), abort(job)] == [UNKNOWN_PRODUCER_ID] * 2
    # A reader gets this only once that transaction has ended.
    site.nodes.produce(job.topic, [("van", "later")])
    assert values(site, job.topic) == ["later"]


def test_an_abort_after_a_commit_is_refused(site: Site) -> None:
    """librdkafka would report success, and its application would write the records again."""
    job = Job(librdkafka(site), site.create("committed", 1))
    job.add(0)
    job.end(commits=True)
    assert [abort(job), abort(job)] == [INVALID_TXN_STATE] * 2


def test_an_abort_after_an_abort_succeeds_though_its_beginning_was_lost(site: Site) -> None:
    job = Job(librdkafka(site), site.create("never-begun", 1))
    job.add(0)
    assert abort(job) == UNKNOWN_PRODUCER_ID
    take_an_epoch(job)
    assert abort(job) == UNKNOWN_PRODUCER_ID


def test_an_older_librdkafka_keeps_its_epoch(site: Site) -> None:
    """It would take that error for a failed abort."""
    job = Job(librdkafka(site, version="1.9.2"), site.create("older", 1))
    job.add(0)
    assert abort(job) == 0


@pytest.mark.parametrize("aborts", [40, 32768] if os.environ.get("LONG") else [40])
def test_librdkafka_commits_between_any_number_of_aborts(site: Site, aborts: int) -> None:
    """The larger number uses up a producer id's epochs."""
    topic = site.create(f"aborts-{aborts}", 2)
    producer = Producer(site.settings("confluent") | {"transactional.id": topic, "linger.ms": 0})
    producer.init_transactions(60)
    committed = []
    for number in range(aborts):
        for commits in [False, True] if min(number, aborts - 1 - number) < 20 else [False]:
            producer.begin_transaction()
            producer.produce(topic, f"{number} {commits}", partition=number % 2)
            assert producer.flush(60) == 0
            if commits:
                producer.commit_transaction(60)
                committed.append(f"{number} {commits}")
            else:
                producer.abort_transaction(60)
    assert values(site, topic) == sorted(committed)
