"""Compaction of a transaction that is open while its partition rolls."""

from confluent_kafka import Producer
from programs import Site, wait_for
from test_compaction import EAGER, create, read


def test_a_tombstone_goes_though_its_marker_is_in_the_next_partition(site: Site) -> None:
    topic = "owners"
    create(site, topic, EAGER | {"segment.ms": "3600000"})

    def roll() -> None:
        for partition in site.nodes.led_partitions(topic):
            site.nodes.reshard("roll", topic, partition["id"])

    producer = Producer(site.settings() | {"transactional.id": topic})
    producer.init_transactions(60)
    producer.begin_transaction()
    producer.produce(topic, None, "ann")
    producer.produce(topic, "van-2", "bob")
    assert producer.flush(60) == 0
    roll()
    producer.commit_transaction(60)
    wait_for(lambda: len(read(site, topic)) == 2, lambda: "the commit is not read")
    roll()
    wait_for(lambda: len(read(site, topic)) == 1, lambda: "the tombstone stays", 60)
