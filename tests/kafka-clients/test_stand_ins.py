"""A transactional client finds its coordinator while a node is down."""

import struct

from by_hand import Connection, array, pack, text
from programs import Site, wait_for

#: A broker that librdkafka does not know, at which it asks for the addresses of all.
UNLISTED = 2**31 - 1


def find_coordinator(connection: Connection) -> int:
    answer = connection.ask(10, 1, text("billing") + pack("b", 1))
    _, error, _, broker = struct.unpack_from(">ihhi", answer)
    assert error == 0
    return broker


def count_brokers(connection: Connection) -> int:
    return int.from_bytes(connection.ask(3, 7, array([]) + b"\0")[4:8])


def test_the_coordinator_of_a_connect_task_leads_none_of_its_slots(site: Site) -> None:
    """If it froze, the task would wait for it twice, and its transaction would time out."""
    task = Connection(site.nodes, client_id="connector-producer-a-0").name_library("apache-kafka-java")
    topic = site.create("sourced", 8)

    def are_apart() -> bool:
        coordinator = struct.unpack_from(">i", task.ask(10, 0, text("a-0")), 2)[0]
        leaders = task.leaders(topic, 8)
        return len(leaders) == 2 and coordinator not in leaders

    wait_for(lambda: task.offsets(topic, [0], -1) == [(0, 0)], lambda: "the topic is unknown")
    wait_for(are_apart, lambda: task.leaders(topic, 8))


def test_clients_are_kept_from_an_unlisted_coordinator_and_from_its_old_address(site: Site) -> None:
    librdkafka = Connection(site.nodes).name_library("librdkafka")
    wait_for(lambda: count_brokers(Connection(site.nodes)) == 3, lambda: "a node is not listed")
    find_coordinator(librdkafka)
    site.nodes.kill(2)
    wait_for(lambda: count_brokers(Connection(site.nodes)) == 2, lambda: "the node is still listed")

    franz = Connection(site.nodes).name_library("kgo")
    wait_for(lambda: count_brokers(franz) == 3, lambda: "franz-go is not shown the node's id", 30)
    wait_for(lambda: find_coordinator(librdkafka) == UNLISTED, lambda: "it keeps its address", 30)
    assert find_coordinator(librdkafka) != UNLISTED
