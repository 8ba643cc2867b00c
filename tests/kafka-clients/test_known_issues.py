"""Wrong answers that are left, sent by hand so that they happen every time."""

import pytest
from by_hand import Connection, batch
from programs import wait_for
from test_answers import values
from test_failover import paused


class WrongLog(Exception):
    pass


def known_issue(reason):
    return pytest.mark.xfail(reason=reason, raises=WrongLog, strict=True)


def expect(site, topic, right):
    if (stored := values(site, topic)) != right:
        raise WrongLog(stored)


@known_issue("a slot sees the same when the late one was acknowledged, and is then sent again on purpose")
def test_a_request_that_kafkajs_gave_up_is_stored_once_if_it_arrives_late(site):
    topic, slow, quick = site.create("late", 1), Connection(site.nodes, 0), Connection(site.nodes, 1)
    producer = quick.producer_id()
    assert quick.produce(topic, batch("second", producer, 0)) == (0, 0)
    slow.produce(topic, batch("first", producer, 0))
    assert quick.produce(topic, batch("first", producer, 1))[0] == 0
    expect(site, topic, ["second", "first"])


@known_issue("KafkaJS gives a retry a new time too")
def test_a_record_that_differs_from_a_failed_one_only_in_its_time_is_stored(site):
    """The first answer is lost, so KafkaJS takes the number back. Its caller gives that record up."""
    topic, connection = site.create("alike", 1), Connection(site.nodes)
    producer = connection.producer_id()
    for time in [1000, 2000]:
        assert connection.produce(topic, batch("parked", producer, 0, timestamp=time))[0] == 0
    expect(site, topic, ["parked", "parked"])


@known_issue("a slot sees the same when the answer did arrive, and the next record is just like it")
@pytest.mark.parametrize("node", [0, 1], ids=["through the same node", "through another"])
def test_a_batch_whose_answer_is_lost_is_stored_once_if_its_producer_raises_its_epoch(site, node):
    topic, lost = site.create(f"raised-{node}", 1), Connection(site.nodes, 0)
    producer = lost.producer_id()
    lost.begin_produce(topic, batch("reading", producer, 0, timestamp=1000))
    wait_for(lambda: values(site, topic), lambda: "it is not stored")
    again = batch("reading", producer, 0, epoch=1, timestamp=1000)
    assert Connection(site.nodes, node).produce(topic, again)[0] == 0
    expect(site, topic, ["reading"])


@known_issue("nothing in the two batches says that one producer sent them, or in which order")
def test_a_producer_without_an_id_keeps_its_order_when_its_slot_moves_to_another_node(site):
    """librdkafka goes on at the new broker without waiting for what it has in flight at the old one."""
    topic, old, new = site.create("moved", 1), Connection(site.nodes, 0), Connection(site.nodes, 1)
    with paused(site.nodes.nodes[0]):
        old.begin_produce(topic, batch("first"))
        wait_for(lambda: new.produce(topic, batch("second"))[0] == 0, lambda: "no write is taken")
    wait_for(lambda: site.nodes.json("status")[0]["healthy"], lambda: site.nodes.json("status"))
    expect(site, topic, ["first", "second"])
