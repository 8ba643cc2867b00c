"""Consumers of a topic that is made again, and passes their offsets before they next fetch."""

import signal
from collections.abc import Callable

import pytest
from by_hand import Connection, array, batch, blob, pack, take_text, text
from confluent_kafka import OFFSET_INVALID, Consumer, TopicPartition
from programs import PYTHON_MEMBER, TOOLS, Site, wait_for
from test_fetches import OFFSET_OUT_OF_RANGE, fetch_until, write
from test_known_issues import WrongLog, known_issue

FENCED_LEADER_EPOCH = 74
# Where the second topic of a name begins.
SECOND = 1 << 32


def make_again(site, topic, slots, count):
    site.nodes.tidelog("stream", "delete", topic)
    make(site, topic, slots, count)


def make(site: Site, topic: str, slots: int, count: int) -> None:
    site.create(topic, slots)
    for slot in range(slots):
        write(site, topic, slot, batch([f"new-{slot}-{n}" for n in range(count)], key="van"))


@pytest.fixture
def consumer(site):
    made = []

    def make(group, **settings):
        made.append(Consumer(site.settings() | {"group.id": group, "enable.auto.commit": False} | settings))
        return made[-1]

    yield make
    for it in made:
        it.close()


def test_consumers_that_dial_again_read_a_topic_that_was_made_again_from_its_start(site):
    topic = site.create("redialled", 2)
    for slot in range(2):
        write(site, topic, slot, batch(["old"] * 2, key="van"))
    readers = {
        (client, bool(settings)): site.client(client, "read", topic, settings)
        for client in ["java", "confluent", "franz"]
        for settings in [{}, {"group.id": f"redialled-{client}"}]
    }

    def counts(prefix):
        return {who: len({it for it in reader.lines() if prefix in it}) for who, reader in readers.items()}

    wait_for(lambda: set(counts(" van old").values()) == {4}, lambda: counts(" van old"))
    for reader in readers.values():
        reader.process.send_signal(signal.SIGSTOP)
    site.nodes.tidelog("cluster", "down", "--dir", site.nodes.folder / "data")
    site.nodes.up()
    make_again(site, topic, 2, 3)
    for reader in readers.values():
        reader.process.send_signal(signal.SIGCONT)
    wait_for(lambda: set(counts(" van new").values()) == {6}, lambda: counts(" van new"), 60)


@pytest.mark.parametrize("policy", ["earliest", "latest"])
def test_members_without_epochs_read_a_topic_that_was_made_again_from_its_start(site, consumer, policy):
    """Those that begin at the end stay connected, and must not be told that they are out of range."""
    topic, slots, readers = site.create(f"epochless-{policy}", 2), range(2), {}
    for client in ["kafkajs", "application", "old-application"]:
        group = f"{client}-{policy}"
        consumer(group).commit(offsets=[TopicPartition(topic, it, 0) for it in slots], asynchronous=False)
        if client == "kafkajs":
            settings = {"group.id": group, "auto.offset.reset": policy}
            readers[group] = site.client(client, "read", topic, settings)
        else:
            words = ["read", site.bootstrap, topic, group, policy]
            readers[group] = site.start(client, TOOLS / client, *words)

    def committed():
        wanted = [TopicPartition(topic, it) for it in slots]
        return {it.offset for asker in askers for it in asker.committed(wanted, 60)}

    def counts():
        return {who: len({it for it in reader.lines() if " new" in it}) for who, reader in readers.items()}

    askers = list(map(consumer, readers))
    for slot in slots:
        write(site, topic, slot, batch(["old"] * 2, key="van"))
    wait_for(lambda: committed() == {2}, committed)
    for reader in readers.values():
        reader.process.send_signal(signal.SIGSTOP)
    if policy == "earliest":
        site.nodes.tidelog("cluster", "down", "--dir", site.nodes.folder / "data")
        site.nodes.up()
    make_again(site, topic, 2, 3)
    for node in range(3):
        wait_for(
            lambda n=node: Connection(site.nodes, n).offsets(topic, [0], -1) == [(0, SECOND + 3)],
            lambda: "old",
        )
    for reader in readers.values():
        reader.process.send_signal(signal.SIGCONT)
    wait_for(lambda: set(counts().values()) == {6}, counts, 90)
    wait_for(lambda: committed() == {SECOND + 3}, committed)


def test_a_member_without_epochs_that_joins_again_first_finds_its_group_at_the_start(site, consumer):
    topic, member, speakers = site.create("joined-first", 1), Connection(site.nodes), []

    def join(member_id, *topics):
        protocols = array([text("range") + blob(pack("h", 0) + array(list(map(text, topics))) + blob(b""))])
        request = text(topic) + pack("i", 120_000) + text(member_id) + text("consumer") + protocols
        answer = member.ask(11, 0, request)
        assert answer[:2] == b"\0\0"
        leader = take_text(take_text(answer[6:])[1])[0]
        speaker = text(topic) + answer[2:6] + text(leader)
        assert member.ask(14, 0, speaker + array([text(leader) + blob(b"own")])) == b"\0\0" + blob(b"own")
        assert member.ask(12, 0, speaker) == b"\0\0"
        speakers.append(speaker)
        return leader

    def committed(name):
        return consumer(topic).committed([TopicPartition(name, 0)], 60)[0].offset

    consumer(topic).commit(offsets=[TopicPartition(topic, 0, 0)], asynchronous=False)
    member_id = join("", topic)
    # At first it has shown no use for offsets, and is left with none.
    for end, expected in [(SECOND + 2, OFFSET_INVALID), (2 * SECOND + 2, 0)]:
        make_again(site, topic, 1, 2)
        wait_for(lambda n=end: member.offsets(topic, [0], -1) == [(0, n)], lambda: "old")
        member_id = join(member_id, topic)
        assert committed(topic) == expected
        offsets = array([text(topic) + array([pack("iq", 0, 1) + text("")])])
        assert member.ask(8, 2, speakers[-1] + pack("q", -1) + offsets).endswith(b"\0\0")
    # One that it adds is left to its policy.
    added = site.create("joined-first-later", 1)
    wait_for(lambda: member.offsets(added, [0], -1) == [(0, 0)], lambda: "it is unknown")
    join(join(member_id, topic, added), added, topic)
    assert committed(added) < 0


def test_franz_go_is_made_to_check_its_offset_on_a_new_connection(site):
    """Otherwise it does so only if a fetch is the first to tell it of the new topic."""
    topic = site.create("checked", 1)
    write(site, topic, 0, batch(["old"] * 2))
    for library, errors in [("kgo", [FENCED_LEADER_EPOCH, 0]), ("sarama", [0, 0])]:
        connection = Connection(site.nodes).name_library(library)
        epoch = connection.ask(3, 7, array([text(topic)]) + b"\0")[-24:-20]
        slots = array([pack("i", 0) + epoch + pack("qqi", 1, -1, 1 << 20)])
        request = pack("iiiibii", -1, 500, 1, 1 << 20, 0, 0, -1) + array([text(topic) + slots]) + array([])
        answers = [connection.ask(1, 9, request)[24 + len(topic) :][:2] for _ in errors]
        assert answers == [pack("h", it) for it in errors]


@pytest.mark.parametrize("policy", ["earliest", "latest"])
def test_librdkafka_resumes_at_the_start_of_a_topic_that_was_made_again(site, consumer, policy):
    topic, reader = site.create(f"paused-{policy}", 1), consumer("paused", **{"auto.offset.reset": policy})
    slots = [TopicPartition(topic, 0, 0)]
    write(site, topic, 0, batch(["old"] * 4))
    reader.assign(slots)
    assert len(reader.consume(2, 60)) == 2
    # It fetches ahead meanwhile, and drops that at the pause.
    assert reader.get_watermark_offsets(slots[0], 60) == (0, 4)
    reader.pause(slots)
    make_again(site, topic, 1, 5)
    reader.resume(slots)
    assert reader.poll(60).value() == b"new-0-0"


def test_an_old_librdkafka_is_told_its_offsets_without_epochs(site, consumer):
    topic = site.create("ranked", 1)
    consumer("ranked").commit(offsets=[TopicPartition(topic, 0, 0)], asynchronous=False)
    request = text("ranked") + array([text(topic) + array([pack("i", 0)])])
    for version, has_none in [("2.1.1", True), ("2.2.0-rdkafka-2.2.0", True), ("2.12.1", False)]:
        answer = Connection(site.nodes).name_library("librdkafka", version).ask(9, 5, request)
        assert (answer[-10:-6] == pack("i", -1)) == has_none, version


def test_an_offset_of_a_namesake_is_committed_with_the_old_epoch(site, consumer):
    topic, reader = site.create("kept-epoch", 1), consumer("kept-epoch")
    reader.commit(offsets=[TopicPartition(topic, 0, 0)], asynchronous=False)
    (kept,) = reader.committed([TopicPartition(topic, 0)], 60)
    make_again(site, topic, 1, 3)
    for node in range(3):
        wait_for(
            lambda n=node: Connection(site.nodes, n).offsets(topic, [0], -1) == [(0, SECOND + 3)],
            lambda: "old",
        )
    kept.offset = SECOND + 1
    reader.commit(offsets=[kept], asynchronous=False)
    assert reader.committed([TopicPartition(topic, 0)], 60)[0].offset == SECOND + 1


def test_franz_gos_group_is_put_at_the_start_of_a_topic_that_was_made_again(
    site: Site, consumer: Callable[[str], Consumer]
) -> None:
    """Without an offset, a successor that begins at the end would skip records."""
    topic, left = site.create("stranded", 1), site.create("no-longer-read", 1)
    asker = consumer(topic)
    asker.commit(offsets=[TopicPartition(left, 0, 0)], asynchronous=False)

    def offsets(slots: int) -> list[int]:
        return [it.offset for it in asker.committed([TopicPartition(topic, it) for it in range(slots)], 60)]

    write(site, topic, 0, batch("old", key="van"))
    reader = site.client("franz", "read", topic, {"group.id": topic})
    wait_for(lambda: offsets(1) == [1], reader.complaint)
    make_again(site, left, 1, 3)
    make_again(site, topic, 2, 3)
    wait_for(lambda: min(offsets(2)) >= 0, lambda: offsets(2), 60)
    assert asker.committed([TopicPartition(left, 0)], 60)[0].offset == OFFSET_INVALID


# It shows a limit: docs/limits.md#a-running-franz-go-commits
@known_issue("it keeps the old topic's id, and refuses its own commits")
def test_franz_go_commits_in_a_topic_that_was_made_again(site, consumer):
    topic = site.create("uncommitted", 1)
    write(site, topic, 0, batch("old", key="van"))
    reader = site.client("franz", "read", topic, {"group.id": topic})
    wait_for(reader.lines, reader.complaint)
    make_again(site, topic, 1, 3)
    wait_for(lambda: any("new-0-2" in it for it in reader.lines()), reader.complaint)
    # It commits as it closes.
    reader.stop()
    if consumer(topic).committed([TopicPartition(topic, 0)], 60)[0].offset != SECOND + 3:
        raise WrongLog(reader.complaint())


def test_kafka_python_3_reads_a_topic_that_was_made_again_from_its_start(site, consumer):
    topic = site.create("kept-place", 1)
    asker, slot = consumer(topic), TopicPartition(topic, 0)
    asker.commit(offsets=[TopicPartition(topic, 0, 0)], asynchronous=False)
    write(site, topic, 0, batch(["old"] * 2, key="van"))
    reader = site.start("kafka-python", *PYTHON_MEMBER, 60_000, site.bootstrap, topic, topic, "latest")
    wait_for(lambda: asker.committed([slot], 60)[0].offset == 2, reader.complaint)
    reader.process.send_signal(signal.SIGSTOP)
    make_again(site, topic, 1, 3)
    for node in range(3):
        wait_for(
            lambda n=node: Connection(site.nodes, n).offsets(topic, [0], -1) == [(0, SECOND + 3)],
            lambda: "old",
        )
    reader.process.send_signal(signal.SIGCONT)
    wait_for(lambda: asker.committed([slot], 60)[0].offset == SECOND + 3, reader.complaint)
    assert any("new-0-0" in it for it in reader.lines())


def test_an_old_offset_that_an_old_librdkafka_commits_to_a_namesake_skips_nothing(site, consumer):
    topic = site.create("too-old", 1)
    member = Connection(site.nodes).name_library("librdkafka", "2.0.2")
    wait_for(lambda: member.offsets(topic, [0], -1) == [(0, 0)], lambda: "it is unknown")
    protocols = array([text("range") + blob(b"")])
    answer = member.ask(11, 0, text(topic) + pack("i", 120_000) + text("") + text("consumer") + protocols)
    member_id = text(take_text(take_text(answer[6:])[1])[0])
    speaker = text(topic) + answer[2:6] + member_id
    assert member.ask(14, 0, speaker + array([member_id + blob(b"own")])) == b"\0\0" + blob(b"own")
    make_again(site, topic, 1, 3)
    wait_for(lambda: member.offsets(topic, [0], -1) == [(0, SECOND + 3)], lambda: "old")
    member.ask(8, 2, speaker + pack("q", -1) + array([text(topic) + array([pack("iq", 0, 2) + text("")])]))
    successor = consumer(topic)
    successor.assign([TopicPartition(topic, 0)])
    assert successor.poll(60).value() == b"new-0-0"


def test_new_consumers_read_a_namesake_whole_and_old_offsets_hold_until_its_records_expire(
    site: Site,
) -> None:
    topic = site.create("third", 2)
    make_again(site, topic, 2, 1)
    site.nodes.tidelog("stream", "delete", topic)
    site.create(topic, 2)

    def ends() -> list[list[tuple[int, int]]]:
        return [Connection(site.nodes).offsets(topic, [0], mark) for mark in (-2, -1)]

    wait_for(lambda: ends() == [[(0, 0)], [(0, 2 * SECOND)]], ends)
    readers = [
        site.client(it, "read", topic, {"group.id": f"third-{it}"})
        for it in ["java", "confluent", "franz", "kafkajs"]
    ]
    for sarama in ["application", "old-application"]:
        words = ["read", site.bootstrap, topic, f"third-{sarama}", "earliest"]
        readers.append(site.start(sarama, TOOLS / sarama, *words))
    write(site, topic, 0, batch([f"new-{n}" for n in range(300)], key="van"))
    for reader in readers:
        wait_for(
            lambda it=reader: len([line for line in it.lines() if "new-" in line]) == 300, reader.complaint
        )
    assert Connection(site.nodes).offsets(topic, [0], 1) == [(0, 2 * SECOND)]

    site.nodes.tidelog("stream", "configure", topic, "--retention", "1s")
    wait_for(lambda: ends() == [[(0, 2 * SECOND + 300)]] * 2, ends)
    # Only the first slot has lost records that a consumer of an earlier topic would have got.
    answers = fetch_until(
        Connection(site.nodes),
        [(topic, 0, SECOND + 1)],
        lambda it: it[topic, 0].has_records or it[topic, 0].error,
    )
    assert answers[-1][topic, 0].error == OFFSET_OUT_OF_RANGE
    # A fetch by hand is too old to be sent a gap.
    settings = {"group.id": topic, "enable.partition.eof": True, "auto.offset.reset": "error"}
    consumer = Consumer(site.settings() | settings)
    consumer.assign([TopicPartition(topic, 1, SECOND + 1)])
    end = consumer.poll(60)
    assert (end.error().name(), end.offset()) == ("_PARTITION_EOF", 2 * SECOND)
    consumer.close()
