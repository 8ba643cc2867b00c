"""No commit undoes a later one that was confirmed."""

import time
from collections.abc import Callable

import pytest
from by_hand import Connection, array, blob, pack, text
from confluent_kafka import Consumer, Producer, TopicPartition
from programs import Site, wait_for
from test_late_requests import ask, commit, committed, connect, deaf, error_of, insist


@pytest.mark.parametrize("has_committed", [True, False], ids=["a used connection", "a new one"])
def test_a_commit_takes_no_new_ticket_until_its_clients_socket_has_shown_that_it_is_open(
    site: Site, has_committed: bool
) -> None:
    name, cut_off = site.create(f"cut-{has_committed}", 1), connect(site)
    insist(cut_off if has_committed else connect(site), commit(name, name, 1))
    insist(connect(site, 1), commit(name, name, 100))
    with deaf(cut_off):
        cut_off.send(*commit(name, name, 2))
        time.sleep(1)
        assert committed(site, name, name) == 100
    assert cut_off.receive().endswith(b"\0\0") and committed(site, name, name) == 2


def member(site: Site, name: str, protocol: str, answers: list) -> Consumer:
    settings = {"group.id": name, "client.id": name, "group.protocol": protocol, "enable.auto.commit": False}
    consumer = Consumer(site.settings() | settings | {"on_commit": lambda error, _: answers.append(error)})
    consumer.subscribe([site.create(name, 1)])
    wait_for(lambda: consumer.poll(0) or consumer.assignment(), lambda: "it gets no slot")
    return consumer


@pytest.mark.parametrize("protocol", ["classic", "consumer"])
def test_a_members_commits_stay_in_order_after_its_transaction(site: Site, protocol: str) -> None:
    name, answers = f"mixed-{protocol}", []
    consumer, producer = (
        member(site, name, protocol, answers),
        Producer(site.settings() | {"transactional.id": name}),
    )
    producer.init_transactions(60)
    for first in range(100, 400, 100):
        producer.begin_transaction()
        producer.send_offsets_to_transaction(
            [TopicPartition(name, 0, first)], consumer.consumer_group_metadata()
        )
        producer.commit_transaction()
        wait_for(lambda it=first: committed(site, name, name) == it, lambda: "its offset is not stored")
        answers.clear()
        for offset in range(first + 1, first + 5):
            consumer.commit(offsets=[TopicPartition(name, 0, offset)], asynchronous=True)
            time.sleep(0.02)
        wait_for(lambda: consumer.poll(0) or len(answers) == 4, lambda: answers)
        assert (answers, committed(site, name, name)) == ([None] * 4, first + 4)
    consumer.close()


def moved_member(site: Site, name: str) -> tuple[Connection, Callable[[int], bytes]]:
    """A member has committed 100 on a later connection. Gives its first, and what makes a commit's body."""
    site.create(name, 1)
    held, protocols = connect(site), array([text("range") + pack("i", 0)])
    joined = held.ask(11, 0, text(name) + pack("i", 60000) + text("") + text("other") + protocols)
    leader = joined[6 + len(text("range")) :]
    speaker = text(name) + joined[2:6] + leader[: 2 + int.from_bytes(leader[:2])]
    assert held.ask(14, 0, speaker + array([]))[:2] == b"\0\0"

    def body(offset: int) -> bytes:
        return speaker + pack("q", -1) + array([text(name) + array([pack("iq", 0, offset) + text("")])])

    assert ask(connect(site, 1), (8, 2, body(100))) == 0
    return held, body


def test_a_members_held_commit_does_not_lower_what_it_has_committed_elsewhere(site: Site) -> None:
    (held, body), rebalance_in_progress = moved_member(site, "held-member"), 27
    # The first lowers nothing, and must not let the second in.
    held.socket.sendall(b"".join(blob(pack("hhi", 8, 2, 1) + text("") + body(it)) for it in (100, 2)))
    assert [error_of(8, held.receive()) for _ in range(2)] == [0, rebalance_in_progress]
    assert committed(site, "held-member", "held-member") == 100


# It shows a limit: docs/limits.md#a-kafka-request-that-a
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is the same bytes as a live member's retry")
def test_known_issue_a_members_held_commit_that_follows_a_refused_one_undoes_nothing(site: Site) -> None:
    held, body = moved_member(site, "spaced")
    for offset in (1, 2):
        held.ask(8, 2, body(offset))
    assert committed(site, "spaced", "spaced") == 100
