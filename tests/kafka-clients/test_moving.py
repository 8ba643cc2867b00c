"""A producer without an id whose slot moves to another node while its batches wait for a partition."""

import socket
import time

import pytest
from by_hand import Connection, batch
from programs import wait_for
from test_failover import is_open
from test_giving_up import JAVA, holders, site, stored  # noqa: F401
from test_known_issues import WrongLog, known_issue


def outage(site, topic, pause=5):  # noqa: F811
    """Another producer has found the partition gone, so these two are never sent. The first times out.
    After a pause the second is still waiting then."""
    (holder,) = holders(site, topic)
    other, old = (Connection(site.nodes, (holder + 1) % 3).name_library(JAVA) for _ in range(2))
    site.nodes.kill(holder)
    wait_for(lambda: not is_open(site.nodes.nodes[holder]["kafka"]), lambda: "it is still running")
    for _ in range(5):
        other.begin_produce(topic, batch("x"))
        time.sleep(0.2)
    first, second = batch("first"), batch("second")
    old.begin_produce(topic, first)
    time.sleep(pause)
    old.begin_produce(topic, second)
    assert old.produced()[0] != 0
    assert pause or old.produced()[0] != 0
    site.nodes.up()
    return holder, (old, other), (first, second)


def save(connection, topic, records):
    wait_for(lambda: connection.produce(topic, records)[0] == 0, lambda: "no write is taken")


WAITING = known_issue("to hold the one that still waits would put it behind what goes to the other node")


@pytest.mark.parametrize("pause", [0, pytest.param(5, marks=WAITING)])
def test_a_batch_that_timed_out_unsent_is_not_stored_beside_its_retry_at_another_node(site, pause):  # noqa: F811
    topic = site.create("moved", 1, "--replicas", 1)
    holder, (old, other), (first, second) = outage(site, topic, pause)
    new = Connection(site.nodes, holder).name_library(JAVA)
    save(new, topic, first)
    if not pause or old.produced()[0] != 0:
        save(new, topic, second)
    # Behind whatever the first node would send, while that connection is open and once it has gone.
    third = Connection(site.nodes, (holder + 1) % 3)
    save(third, topic, batch("x"))
    old.socket.shutdown(socket.SHUT_RDWR)
    time.sleep(1)
    save(third, topic, batch("x"))
    if (log := [it for it in stored(site, topic) if it != "x"]) != ["first", "second"]:
        raise WrongLog(log)


def test_a_request_that_still_waits_is_not_held_for_later_ones_to_overtake_it(site):  # noqa: F811
    topic = site.create("overtaken", 1, "--replicas", 1)
    holder, (old, other), (first, second) = outage(site, topic, pause=7.5)
    save(Connection(site.nodes, (holder + 1) % 3), topic, batch("x"))
    new = Connection(site.nodes, holder).name_library(JAVA)
    save(new, topic, first)
    save(new, topic, batch("third"))
    if old.produced()[0] != 0:
        save(new, topic, second)
    firsts = dict.fromkeys(it for it in stored(site, topic) if it != "x")
    assert list(firsts) == ["first", "second", "third"]


def test_batches_whose_retries_go_elsewhere_do_not_keep_other_producers_out(site):  # noqa: F811
    topic, filler = site.create("filled", 1, "--replicas", 1), batch("x" * 500_000)
    (holder,) = holders(site, topic)
    other, old, third = (Connection(site.nodes, (holder + 1) % 3).name_library(JAVA) for _ in range(3))
    site.nodes.kill(holder)
    wait_for(lambda: not is_open(site.nodes.nodes[holder]["kafka"]), lambda: "it is still running")
    for _ in range(12):
        other.begin_produce(topic, batch("x"))
        time.sleep(0.2)
    for _ in range(34):
        old.begin_produce(topic, filler)
    assert all(old.produced()[0] != 0 for _ in range(34))
    site.nodes.up()
    save(Connection(site.nodes, holder), topic, batch("x"))
    # A hold lasts twice as long.
    wait_for(lambda: third.produce(topic, batch("x"))[0] == 0, lambda: "there is no room", seconds=15)


def test_a_producer_that_retries_only_once_it_has_all_its_answers_keeps_its_order(site):  # noqa: F811
    """As when it has no room for another request. Java then sends the last first."""
    topic = site.create("stayed", 1, "--replicas", 1)
    _, (old, other), (first, second) = outage(site, topic)
    if old.produced()[0] != 0:
        save(old, topic, second)
    save(old, topic, first)
    assert [it for it in stored(site, topic) if it != "x"] == ["first", "second"]
