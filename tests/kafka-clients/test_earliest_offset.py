"""The earliest offset is that of a slot's first record, wherever its offsets have jumped."""

from pathlib import Path

from by_hand import Connection, batch
from confluent_kafka import Consumer, TopicPartition
from programs import Site, wait_for
from test_fetches import expect_the_first_record, write
from test_made_again import SECOND, make_again
from test_restores import archive, cluster
from test_slot_starts import purge

EARLIEST, LATEST = -2, -1


def watermarks(site: Site, topic: str, slot: int = 0) -> tuple[int, int]:
    consumer = Consumer(site.settings() | {"group.id": "watermarks"})
    try:
        return consumer.get_watermark_offsets(TopicPartition(topic, slot), 60)
    finally:
        consumer.close()


def wait_for_the_namesake(site: Site, topic: str) -> None:
    for node in range(3):
        wait_for(
            lambda n=node: Connection(site.nodes, n).offsets(topic, [0], LATEST)[0][1] >= SECOND,
            lambda: "the node has the old topic",
        )


def test_a_topic_that_is_made_again_is_as_large_as_its_records(site: Site) -> None:
    topic = site.create("sized-again", 1)
    site.nodes.tidelog("stream", "delete", topic)
    site.create(topic, 1)
    wait_for_the_namesake(site, topic)
    assert watermarks(site, topic) == (SECOND, SECOND)
    write(site, topic, 0, batch(["first"] + ["reading"] * 99))
    assert watermarks(site, topic) == (SECOND, SECOND + 100)
    expect_the_first_record(Connection(site.nodes), topic, 7)


def test_a_client_that_may_reset_below_the_earliest_offset_is_given_the_start_of_the_jump(site: Site) -> None:
    """Sarama goes to the end if its commit is below that offset. Before 1.46 it need not greet."""
    topic = site.create("sarama-again", 1)
    make_again(site, topic, 1, 3)
    wait_for_the_namesake(site, topic)
    named = [Connection(site.nodes).name_library(it) for it in ("sarama", "aiokafka")]
    found = [it.offsets(topic, [0], EARLIEST) for it in [Connection(site.nodes), *named]]
    assert found == [[(0, 0)], [(0, 0)], [(0, SECOND)]]


def test_no_jump_of_a_restore_lies_before_a_slots_first_record(tmp_path: Path) -> None:
    store = f"file://{tmp_path}/store"
    with cluster(tmp_path / "old", "--object-store", store) as site:
        topic = site.create("vans", 3)
        for slot in (0, 1):
            write(site, topic, slot, batch(["old"] * 5))
        archive(site, topic)
    with cluster(tmp_path / "new", "--restore", store) as site:
        write(site, topic, 0, batch("first of the new"))
        start, end = watermarks(site, topic)
        assert start == 0 and end > SECOND
        # One slot has never had a record, and another is emptied.
        assert purge(site, topic, 5, slot=1) == 5
        assert [watermarks(site, topic, it) for it in (1, 2)] == [(end - 1, end - 1)] * 2
        write(site, topic, 1, batch("new"))
        assert watermarks(site, topic, 1) == (end - 1, end)

        newcomer = site.create("newcomer", 1)
        write(site, newcomer, 0, batch(["new"] * 3))
        first, last = watermarks(site, newcomer)
        assert last - first == 3

        # Spark works out where each batch begins, whatever the last one was given.
        logs = [Path(node["log"]) for node in site.nodes.nodes]
        connection = Connection(site.nodes)
        for offset in (5, 5, end - 1):
            expect_the_first_record(connection, topic, offset)
        assert not any("maxOffsetsPerTrigger" in it.read_text() for it in logs)
        for offset in (5, 100_005):
            expect_the_first_record(connection, topic, offset)
        wait_for(lambda: "maxOffsetsPerTrigger" in logs[0].read_text(), lambda: "the node has not warned")

        site.nodes.tidelog("stream", "configure", topic, "--retention", "1s")
        wait_for(lambda: watermarks(site, topic) == (end, end), lambda: watermarks(site, topic))
        assert watermarks(site, topic, 2) == (end - 1, end - 1)
