"""A node takes over the slots of a consumer that keeps asking who leads."""

import struct

from by_hand import Connection, take_text, text
from programs import Site, wait_for


def brokers(connection: Connection, topic: str) -> dict[int, int]:
    """Each port's id, in the version in which librdkafka drops a broker that is not listed."""
    named = b"\2" + bytes(16) + bytes([len(topic) + 1]) + topic.encode() + b"\0"
    answer = connection.ask(3, 13, b"\0" + named + b"\0\0\0")
    count, rest, ids = answer[5] - 1, answer[6:], {}
    for _ in range(count):
        broker, rest = int.from_bytes(rest[:4]), rest[4 + rest[4] :]
        ids[int.from_bytes(rest[:4])], rest = broker, rest[5 + max(1, rest[4]) :]
    return ids


def test_librdkafka_is_made_to_drop_the_leaders_that_it_leaves_but_not_its_coordinator(site: Site) -> None:
    """A lookup of an offset that waited for one of those would later make it skip records."""
    topic, ports = site.create("taken", 12), [int(it["kafka"].split(":")[1]) for it in site.nodes.nodes]
    onlooker = Connection(site.nodes).name_library("librdkafka", "2.16.0")

    def has_renamed_just_the_third_node() -> bool:
        answer = onlooker.ask(10, 0, text("billing"))
        (coordinator,) = struct.unpack(">i", take_text(answer[6:])[1])
        own, third = (it for it in ports if it != coordinator)
        consumer = Connection(site.nodes, ports.index(own)).name_library("librdkafka", "2.16.0")
        consumer.fetch(topic, 0, 0)
        wait_for(lambda: len(consumer.leaders(topic, 12)) == 1, lambda: "its slots are not taken over")
        listed, usual = brokers(consumer, topic), brokers(onlooker, topic)
        has_all = listed.keys() == usual.keys() == set(ports)
        return has_all and [it for it in ports if listed[it] != usual[it]] == [third]

    # On a busy machine a node may count as slow for a moment.
    wait_for(has_renamed_just_the_third_node, lambda: "its former leader keeps its id")
