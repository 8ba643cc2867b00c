"""Consumers of a namesake that begins at zero, since an older build has forgotten the deletion.

To forget takes thousands of deletions, so the stories share them: each yields its topic to be deleted, and
goes on after the upgrade. It is skipped unless `TIDELOG_OLDER_PROGRAMS` has a program of release 0.3.0.
"""

import contextlib
import os
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from by_hand import Connection, array, batch, blob, pack, take_text, text
from confluent_kafka import Consumer, KafkaException, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic
from nodes import Nodes
from programs import Site, wait_for
from test_fetches import write
from test_made_again import FENCED_LEADER_EPOCH, make
from test_migration import OLDER, upgrade
from test_migration import stack as stack

REBALANCE_IN_PROGRESS = 27
KEPT_NAMES, AT_ONCE = 4096, 512

Consumers = Callable[..., Consumer]
Story = Iterator[str]

pytestmark = pytest.mark.parametrize("older", OLDER, ids=os.path.basename)


def a_member_without_epochs_does_not_commit_an_old_offset_to_a_namesake(
    site: Site, consumer: Consumers
) -> Story:
    topic, other, member = site.create("rejoined", 2), site.create("rejoined-not", 1), Connection(site.nodes)

    def join(member_id):
        protocols = array([text("range") + blob(b"")])
        request = text("rejoined") + pack("i", 120_000) + text(member_id) + text("consumer") + protocols
        answer = member.ask(11, 0, request)
        assert answer[:2] == b"\0\0"
        leader, rest = take_text(take_text(answer[6:])[1])
        assert take_text(rest)[0] == leader
        speaker = text("rejoined") + answer[2:6] + text(leader)
        assert member.ask(14, 0, speaker + array([text(leader) + blob(b"own")])) == b"\0\0" + blob(b"own")
        return leader, speaker

    def commit(speaker, offset):
        """The error of each topic."""
        topics = [text(it) + array([pack("iq", 0, offset) + text("")]) for it in (topic, other)]
        answer = member.ask(8, 2, speaker + pack("q", -1) + array(topics))
        return [int.from_bytes(answer[14 + len(topic) :][:2]), int.from_bytes(answer[-2:])]

    def committed():
        wanted = [TopicPartition(*it) for it in [(topic, 0), (topic, 1), (other, 0)]]
        return [it.offset for it in consumer("rejoined").committed(wanted, 60)]

    wait_for(lambda: member.offsets(other, [0], -1) == [(0, 0)], lambda: "it is unknown")
    member_id, speaker = join("")
    assert commit(speaker, 1) == [0, 0] and member.ask(12, 0, speaker) == b"\0\0"
    yield topic
    member = Connection(site.nodes)
    make(site, topic, 2, 3)
    wait_for(lambda: member.offsets(topic, [0], -1) == [(0, 3)], lambda: "old")
    assert commit(speaker, 2) == [REBALANCE_IN_PROGRESS, 0] and committed() == [0, 0, 2]
    assert member.ask(12, 0, speaker) == pack("h", REBALANCE_IN_PROGRESS)
    _, speaker = join(member_id)
    assert commit(speaker, 3) == [0, 0] and committed() == [3, 0, 3]
    assert member.ask(12, 0, speaker) == b"\0\0"


def an_offset_of_a_deleted_topic_is_not_committed_to_its_namesake(site: Site, consumer: Consumers) -> Story:
    topic, reader = site.create("committed", 1), consumer("committed")
    write(site, topic, 0, batch("old"))
    reader.assign([TopicPartition(topic, 0, 0)])
    record = reader.poll(60)
    reader.commit(record, asynchronous=False)
    reader.unassign()
    yield topic
    make(site, topic, 1, 3)
    for node in range(3):
        wait_for(lambda n=node: Connection(site.nodes, n).offsets(topic, [0], -1) == [(0, 3)], lambda: "old")
    with pytest.raises(KafkaException, match="UNKNOWN_TOPIC_OR_PART"):
        reader.commit(record, asynchronous=False)
    assert reader.committed([TopicPartition(topic, 0)], 60)[0].offset < 0


def a_commit_of_a_deleted_topic_holds_nobody_up(site: Site, consumer: Consumers) -> Story:
    topic = site.create("outdated", 1)
    write(site, topic, 0, batch("old"))
    member = consumer("outdated", **{"auto.offset.reset": "earliest"})
    member.subscribe([topic])
    record = member.poll(60)
    yield topic
    make(site, topic, 1, 3)
    for node in range(3):
        wait_for(lambda n=node: Connection(site.nodes, n).offsets(topic, [0], -1) == [(0, 3)], lambda: "old")
    with pytest.raises(KafkaException):
        member.commit(record, asynchronous=False)

    offsets = array([text(topic) + array([pack("iqi", 0, 1, record.leader_epoch()) + text("")])])
    java = Connection(site.nodes).name_library("apache-kafka-java")
    assert java.ask(8, 6, text("outdated") + pack("i", 1) + text("member") + offsets).endswith(b"\0\0")
    assert member.committed([TopicPartition(topic, 0)], 60)[0].offset <= 0
    answer = java.ask(8, 6, text("alone") + pack("i", -1) + text("") + offsets)
    assert answer.endswith(pack("h", FENCED_LEADER_EPOCH))
    # Its epochs say nothing of its offsets.
    sarama = Connection(site.nodes).name_library("sarama")
    assert sarama.ask(8, 6, text("alone") + pack("i", -1) + text("") + offsets).endswith(b"\0\0")
    assert consumer("alone").committed([TopicPartition(topic, 0)], 60)[0].offset == 1


STORIES = [
    a_member_without_epochs_does_not_commit_an_old_offset_to_a_namesake,
    an_offset_of_a_deleted_topic_is_not_committed_to_its_namesake,
    a_commit_of_a_deleted_topic_holds_nobody_up,
]


def forget_all_names(site: Site) -> None:
    admin = AdminClient(site.settings())
    for first in range(0, KEPT_NAMES, AT_ONCE):
        names = [f"filler-{n}" for n in range(first, first + AT_ONCE)]
        for made in admin.create_topics([NewTopic(name, 1, 1) for name in names]).values():
            made.result(60)
        for deleted in admin.delete_topics(names).values():
            deleted.result(60)


def is_serving(site: Site) -> bool:
    with contextlib.suppress(OSError):
        for node in range(3):
            Connection(site.nodes, node).ask(18, 0, b"")
        site.nodes.tidelog("upgrade", "--to", 6)
        return True
    return False


def test_consumers_are_guarded_against_a_namesake_that_begins_at_zero(
    stack: contextlib.ExitStack, tmp_path: Path
) -> None:
    site = stack.enter_context(Site(stack.enter_context(Nodes(tmp_path)), tmp_path))
    if site.nodes.json("status")[0]["version"] != 4:
        pytest.skip("the stories begin on release 0.3.0")

    def consumer(group: str, **settings: str) -> Consumer:
        made = Consumer(site.settings() | {"group.id": group, "enable.auto.commit": False} | settings)
        stack.callback(made.close)
        return made

    stories = [story(site, consumer) for story in STORIES]
    for story in stories:
        site.nodes.tidelog("stream", "delete", next(story))
    forget_all_names(site)
    upgrade(site.nodes, stack)
    wait_for(lambda: is_serving(site), lambda: "it has not migrated")
    for story in stories:
        next(story, None)
