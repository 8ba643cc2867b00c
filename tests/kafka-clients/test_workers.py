"""Connect keeps its tasks while a node is frozen. A source that started again would double records."""

import struct
import time

from by_hand import Connection, array, blob, pack, take_text, text
from programs import wait_for
from test_answers import values
from test_failover import paused
from test_frameworks import TASKS, Worker

NOT_COORDINATOR = 16


def coordinator(site, client_id, asked=0):
    """Its place among the nodes."""
    port = int.from_bytes(Connection(site.nodes, asked, client_id=client_id).ask(10, 0, text("any"))[-4:])
    return [int(it["kafka"].split(":")[1]) for it in site.nodes.nodes].index(port)


def wait_until_healthy(site):
    wait_for(lambda: site.nodes.json("status")[0]["healthy"], lambda: site.nodes.json("status"))


def test_a_worker_is_never_shown_its_coordinator(site):
    """It would ask that for another, though it is frozen."""

    def shown():
        worker = Connection(site.nodes, client_id="worker").name_library("apache-kafka-java")
        answer = worker.ask(3, 7, pack("i", -1) + b"\0")[4:]
        brokers = list(struct.iter_unpack(">ih9sih", answer[4:][: 21 * int.from_bytes(answer[:4])]))
        ports = [int(it["kafka"].split(":")[1]) for it in site.nodes.nodes]
        return sorted([ports.index(it[3]) for it in brokers] + [coordinator(site, "worker")])

    wait_for(lambda: shown() == [0, 1, 2], shown, 30)


def test_only_a_worker_is_sent_back_to_its_first_coordinator(site):
    def join(kind):
        connection = Connection(site.nodes, coordinator(site, "member"), client_id="member")
        group = text(f"of-{kind}")
        request = group + pack("i", 120_000) + text("") + text(kind) + array([text("one") + blob(b"")])
        answer = connection.ask(11, 0, request)
        assert answer[:2] == b"\0\0"
        member, _ = take_text(take_text(answer[6:])[1])
        speaker = group + answer[2:6] + text(member)
        assert connection.ask(14, 0, speaker + array([]))[:2] == b"\0\0"
        return speaker

    def errors(speaker):
        answers = [Connection(site.nodes, it, client_id="member").ask(12, 0, speaker) for it in range(3)]
        return list(map(int.from_bytes, answers))

    def wanted():
        return [NOT_COORDINATOR * (it != coordinator(site, "member")) for it in range(3)]

    worker, consumer = join("connect"), join("consumer")
    wait_for(lambda: errors(worker) == wanted(), lambda: errors(worker), 30)
    assert errors(consumer) == [0, 0, 0]


def test_a_source_is_stored_once_though_its_workers_coordinator_is_frozen(site):
    topic, worker = site.create("frozen", 6), Worker(site)
    worker.put("source", "Numbers$Source", topic=topic, count=10**9)
    wait_for(lambda: len(values(site, topic)) >= 1000 * TASKS, worker.program.complaint)
    wait_until_healthy(site)
    with paused(site.nodes.nodes[coordinator(site, worker.client_id)]):
        # It would have given up its tasks, or been expelled.
        time.sleep(16)
    wait_until_healthy(site)
    count = len(values(site, topic))
    wait_for(lambda: len(values(site, topic)) >= count + 1000 * TASKS, worker.program.complaint)
    worker.program.end()
    stored = [
        (it["key"], it["value"]) for it in site.nodes.json("consume", topic, "--until-end") if "offset" in it
    ]
    assert len(stored) == len(set(stored))
    assert "UNKNOWN_MEMBER_ID" not in worker.program.log.read_text()
