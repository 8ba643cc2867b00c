"""Connect keeps its tasks while a node is frozen. A source that started again would double records."""

import struct
import time

import pytest
from by_hand import Connection, array, blob, pack, take_text, text
from programs import wait_for
from test_answers import values
from test_failover import paused
from test_frameworks import TASKS, Worker

NOT_COORDINATOR = 16


def java(site, client_id, node=0):
    """Each node sees it at another address, as it would behind proxies."""
    connection = Connection(site.nodes, node, source=f"127.0.0.{node + 1}", client_id=client_id)
    return connection.name_library("apache-kafka-java")


def place_of(site, port):
    return [int(it["kafka"].split(":")[1]) for it in site.nodes.nodes].index(port)


def coordinator(site, client_id, asked=0):
    return place_of(site, int.from_bytes(java(site, client_id, asked).ask(10, 0, text("any"))[-4:]))


def wait_until_healthy(site):
    wait_for(lambda: site.nodes.json("status")[0]["healthy"], lambda: site.nodes.json("status"))


def shown(site, client_id, asked=0):
    answer = java(site, client_id, asked).ask(3, 7, pack("i", -1) + b"\0")[4:]
    brokers = struct.iter_unpack(">ih9sih", answer[4:][: 21 * int.from_bytes(answer[:4])])
    return [place_of(site, it[3]) for it in brokers]


class MayAskAFrozenNode(Exception):
    pass


def known_issue(reason):
    return pytest.mark.xfail(reason=reason, raises=MayAskAFrozenNode, strict=True)


def test_only_a_worker_is_not_shown_its_coordinator(site):
    """It would ask that for another, though it is frozen."""

    def views():
        workers = [(f"connect-{n}", asked) for n in range(5) for asked in range(3)]
        lists = [[*shown(site, worker, asked), coordinator(site, worker)] for worker, asked in workers]
        return {tuple(sorted(it)) for it in [*lists, shown(site, "consumer-of-a-pattern")]}

    wait_for(lambda: views() == {(0, 1, 2)}, views)


@known_issue("its first requests are those of a consumer of a pattern, which must be shown every node")
def test_known_issue_nor_is_a_worker_with_another_client_id(site):
    if coordinator(site, "worker") in shown(site, "worker"):
        raise MayAskAFrozenNode


def join(site, group, kind):
    """Gives what its heartbeats say."""
    connection, protocols = java(site, "any"), array([text("one") + blob(b"")])
    answer = connection.ask(11, 0, text(group) + pack("i", 120_000) + text("") + text(kind) + protocols)
    assert answer[:2] == b"\0\0"
    speaker = text(group) + answer[2:6] + text(take_text(take_text(answer[6:])[1])[0])
    assert connection.ask(14, 0, speaker + array([]))[:2] == b"\0\0"
    return speaker


def errors(site, client_id, speaker):
    """Of three heartbeats at each node."""
    connections = [java(site, client_id, it) for it in range(3)]
    return [[int.from_bytes(it.ask(12, 0, speaker)) for _ in range(3)] for it in connections]


def test_only_a_worker_is_sent_back_to_its_first_coordinator(site):
    worker, consumer = join(site, "moved", "connect"), join(site, "stayed", "consumer")

    def wanted():
        return [[0, 0, NOT_COORDINATOR * (it != coordinator(site, "connect-1"))] for it in range(3)]

    wait_for(lambda: errors(site, "connect-1", worker) == wanted(), wanted)
    for client_id, speaker in [("consumer-1", worker), ("connector-consumer-sink-0", consumer)]:
        assert errors(site, client_id, speaker) == [[0, 0, 0]] * 3


@known_issue("two nodes that disagree about a third would send it to and fro without rest")
def test_known_issue_a_worker_is_sent_back_at_its_first_heartbeat(site):
    worker = join(site, "at-once", "connect")
    if not any(first for first, *_ in errors(site, "connect-1", worker)):
        raise MayAskAFrozenNode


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
