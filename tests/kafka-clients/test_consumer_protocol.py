"""Groups with `group.protocol=consumer`, whose slots the coordinator assigns."""

from collections.abc import Callable, Iterator

import pytest
from confluent_kafka import Consumer, ConsumerGroupType
from confluent_kafka.admin import AdminClient
from programs import Site, wait_for
from test_group_admin import commit, only, refused, share
from test_groups import CLIENTS, SLOTS, lags
from upheaval import Traffic, check_exactly_once, kill_each_node

NEW = {"group.protocol": "consumer"}


@pytest.fixture
def join(site: Site) -> Iterator[Callable[..., Consumer]]:
    made: list[Consumer] = []

    def make(group: str, topics: list[str], settings: dict[str, str] = NEW) -> Consumer:
        made.append(Consumer(site.settings() | {"group.id": group, "enable.auto.commit": False} | settings))
        if topics:
            made[-1].subscribe(topics)
        return made[-1]

    yield make
    for it in made:
        it.close()


def slots_of(member: Consumer) -> set[tuple[str, int]]:
    return {(it.topic, it.partition) for it in member.assignment()}


def test_groups_read_each_record_once_while_members_change_and_nodes_are_killed(site: Site) -> None:
    topic = site.create("assigned", SLOTS, partitions=2)
    traffic, members = Traffic(site, topic), {f"new-{client}": [] for client in CLIENTS}

    def add_members() -> None:
        for client, group in zip(CLIENTS, members, strict=True):
            members[group].append(
                site.client(client, "read", topic, {"group.id": group} | NEW | CLIENTS[client])
            )
        for *_, last in members.values():
            wait_for(last.lines, last.complaint)

    def have_read(count: int) -> bool:
        return all(sum(len(it.lines()) for it in group) >= count for group in members.values())

    add_members()
    add_members()
    kill_each_node(site.nodes, topic)
    add_members()
    admin = AdminClient(site.settings())
    for group in members:
        described = only(admin.describe_consumer_groups([group]))
        assert (described.type, len(described.members)) == (ConsumerGroupType.CONSUMER, 3)
    for first, *_ in members.values():
        first.stop()
    sent = traffic.finish()
    wait_for(lambda: have_read(len(sent)), lambda: "".join(it.complaint() for it in site.programs))
    wait_for(
        lambda: lags(site, members, topic) == ["0"] * SLOTS * len(members), lambda: lags(site, members, topic)
    )
    for group in members.values():
        check_exactly_once([record for member in group for record in member.records()], sent)


def test_a_pattern_follows_the_topics_that_are_made_and_deleted(
    site: Site, join: Callable[..., Consumer]
) -> None:
    for topic in "depot-1", "depot-1-old":
        site.create(topic, 2)
    member = join("depots", [r"^depot-\d+"])
    share([member], 2)
    site.create("depot-2", 3)
    share([member], 5)
    site.nodes.tidelog("stream", "delete", "depot-1")
    share([member], 3)
    assert slots_of(member) == {("depot-2", slot) for slot in range(3)}


def test_a_static_member_gets_its_range_of_each_topic_back(site: Site, join: Callable[..., Consumer]) -> None:
    topics = [site.create(topic, 4) for topic in ("left", "right")]

    def start(instance: str) -> Consumer:
        return join("joined", topics, NEW | {"group.instance.id": instance, "group.remote.assignor": "range"})

    first, second = start("a"), start("b")
    share([first, second], 8)
    first.close()
    first = start("a")
    share([first, second], 8)
    assert slots_of(first) == {(topic, slot) for topic in topics for slot in (0, 1)}


@pytest.mark.parametrize("form", ["", "^"])
def test_a_static_member_that_returns_for_another_topic_gets_none_of_the_old(
    site: Site, join: Callable[..., Consumer], form: str
) -> None:
    old, new = (site.create(f"{name}-{len(form)}", 2) for name in ("forsaken", "chosen"))
    static = NEW | {"group.instance.id": "a"}
    first = join(old, [form + old], static)
    share([first], 2)
    first.close()
    second, given = join(old, [], static), set[str]()
    second.subscribe([new], on_assign=lambda _, slots: given.update(it.topic for it in slots))
    wait_for(lambda: second.poll(0.05) or new in given, lambda: f"it was given {given}")
    assert given == {new}


def test_a_group_has_one_protocol_at_a_time_and_keeps_its_offsets(
    site: Site, join: Callable[..., Consumer]
) -> None:
    topic = site.create("converted", 1)
    classic = join(topic, [topic], {})
    share([classic], 1)
    commit(classic, topic, 0, metadata="kept")
    java = site.client("java", "read", topic, {"group.id": topic} | NEW)
    assert "members of the classic protocol" in java.finish().log.read_text()
    classic.close()
    member = join(topic, [topic])
    share([member], 1)
    assert member.committed(member.assignment(), 60)[0].metadata == "kept"
    assert "Inconsistent group protocol" in join(topic, [topic], {}).poll(60).error().str()
    with refused("UNKNOWN_MEMBER_ID"):
        commit(join(topic, []), topic, 5)


def test_an_empty_group_has_the_type_of_its_last_members(site: Site, join: Callable[..., Consumer]) -> None:
    topic, admin = site.create("deserted", 1), AdminClient(site.settings())
    for settings, kind in [(NEW, ConsumerGroupType.CONSUMER), ({}, ConsumerGroupType.CLASSIC)]:
        member = join(topic, [topic], settings)
        share([member], 1)
        commit(member, topic, 0)
        member.close()
        wait_for(lambda: not only(admin.describe_consumer_groups([topic])).members, lambda: "it stays")
        assert only(admin.describe_consumer_groups([topic])).type == kind
