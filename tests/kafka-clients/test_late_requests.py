"""Requests that come after their clients have given them up.

A connection that is simply used later is what a node sees of a proxy that holds a request and its hang-up.
One that is `deaf` is what it sees after a cut, until the hang-up comes.
"""

import contextlib
import ctypes
import socket
import struct
import time
from collections.abc import Callable, Iterator

import kafka
import pytest
from by_hand import Connection, array, batch, blob, crc32c, pack, text
from confluent_kafka import TopicPartition
from confluent_kafka.admin import AdminClient, AlterConfigOpType, ConfigEntry, ConfigResource, NewTopic
from programs import Site, wait_for

UNKNOWN_TOPIC, NOT_LEADER, LOADING, NOT_CONTROLLER = 3, 6, 14, 41
STRAY_ANSWER = blob(pack("i", -1))
SO_ATTACH_FILTER, SO_DETACH_FILTER = 26, 27
#: A key, a version and a body. Each one's answer is read by `error_of`.
Request = tuple[int, int, bytes]


def deletion(topic: str) -> Request:
    return 20, 1, array([text(topic)]) + pack("i", 30000)


def creation(topic: str) -> Request:
    return 19, 2, array([text(topic) + pack("ihii", 1, -1, 0, 0)]) + pack("ib", 30000, 0)


def emptying(topic: str) -> Request:
    return 21, 0, array([text(topic) + array([pack("iq", 0, -1)])]) + pack("i", 30000)


def retention(topic: str, ms: int) -> Request:
    return 44, 0, array([b"\2" + text(topic) + array([text("retention.ms") + b"\0" + text(str(ms))])]) + b"\0"


def commit(group: str, topic: str, offset: int) -> Request:
    offsets = array([text(topic) + array([pack("iq", 0, offset) + text("")])])
    return 8, 2, text(group) + pack("i", -1) + text("") + pack("q", -1) + offsets


def error_of(key: int, answer: bytes) -> int:
    return struct.unpack_from(">h", answer, {22: 4, 44: 8}.get(key, len(answer) - 2))[0]


def ask(connection: Connection, request: Request) -> int:
    return error_of(request[0], connection.ask(*request))


def insist(connection: Connection, request: Request) -> None:
    """As a live client does."""
    assert ask(connection, request) in (0, LOADING) and ask(connection, request) == 0


def connect(site: Site, node: int = 0, library: str = "librdkafka") -> Connection:
    return Connection(site.nodes, node).name_library(library)


def write(site: Site, topic: str, value: str) -> None:
    site.nodes.produce(topic, [("van-7", value)])


def values(site: Site, topic: str) -> list[str]:
    return [it["value"] for it in site.nodes.json("consume", topic, "--until-end") if "value" in it]


def committed(site: Site, group: str, topic: str) -> int:
    answer = connect(site).ask(9, 1, text(group) + array([text(topic) + array([pack("i", 0)])]))
    return struct.unpack(">q", answer[-12:-4])[0]


def make_again(site: Site, topic: str) -> None:
    site.nodes.tidelog("stream", "delete", topic)
    site.create(topic, 1)


@contextlib.contextmanager
def deaf(connection: Connection) -> Iterator[None]:
    """Its kernel sends, and drops all that comes."""
    program = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))
    connection.socket.setsockopt(
        socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(program))
    )
    yield
    connection.socket.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)


def test_no_change_is_made_until_its_clients_socket_has_shown_that_it_is_open(site: Site) -> None:
    topics = {it: site.create(f"deaf-{it}", 1) for it in ("deleted", "emptied", "shortened", "read")}
    write(site, topics["emptied"], "saved")
    for group in ("deaf-deleted", "deaf-forgetful"):
        insist(connect(site), commit(group, topics["read"], 7))
    listed = lambda topic: topic in str(site.nodes.json("stream", "list"))  # noqa: E731
    configs = 32, 1, array([b"\2" + text(topics["shortened"]) + pack("i", -1)]) + b"\0"
    slots = array([text(topics["read"]) + array([pack("i", 0)])])
    changes: list[tuple[Request, Callable[[], bool]]] = [
        (creation("deaf-made"), lambda: listed("deaf-made")),
        (deletion(topics["deleted"]), lambda: not listed(topics["deleted"])),
        (emptying(topics["emptied"]), lambda: connect(site).offsets(topics["emptied"], [0], -2) != [(0, 0)]),
        (retention(topics["shortened"], 123000), lambda: b"123000" in connect(site).ask(*configs)),
        ((42, 0, array([text("deaf-deleted")])), lambda: committed(site, "deaf-deleted", topics["read"]) < 0),
        (
            (47, 0, text("deaf-forgetful") + slots),
            lambda: committed(site, "deaf-forgetful", topics["read"]) < 0,
        ),
    ]
    connections = [connect(site) for _ in changes]
    with contextlib.ExitStack() as cuts:
        for connection, (request, _) in zip(connections, changes, strict=True):
            cuts.enter_context(deaf(connection))
            connection.send(*request)
        time.sleep(2)
        assert [request[0] for request, is_made in changes if is_made()] == []
    for connection, (request, is_made) in zip(connections, changes, strict=True):
        connection.receive()
        wait_for(is_made, lambda it=request: f"{it} is not made", 30)


@pytest.mark.parametrize("has_greeted", [True, False], ids=["dated", "held from its start"])
def test_a_held_deletion_spares_the_next_topic_of_its_name(site: Site, has_greeted: bool) -> None:
    topic = site.create(f"again-{has_greeted}", 1)
    early = connect(site)
    make_again(site, topic)
    write(site, topic, "saved")
    held = early if has_greeted else Connection(site.nodes)
    assert ask(held, deletion(topic)) == NOT_CONTROLLER
    assert values(site, topic) == ["saved"]
    assert ask(held, deletion(topic)) == 0


def test_a_client_that_greets_no_broker_and_dials_again_to_retry_can_delete_a_namesake(site: Site) -> None:
    """Sarama 1.45 does."""
    topic = site.create("redialled", 1)
    make_again(site, topic)
    assert [ask(Connection(site.nodes), deletion(topic)) for _ in range(2)] == [NOT_CONTROLLER, 0]


def test_a_held_deletion_spares_a_topic_that_was_made_since_if_its_client_would_ask_again(site: Site) -> None:
    held = connect(site, library="apache-kafka-java")
    topic = site.create("made-since", 1)
    assert [ask(held, deletion(topic)) for _ in range(2)] == [NOT_CONTROLLER, 0]


@pytest.mark.parametrize("had_records", [True, False])
def test_a_held_request_to_empty_a_slot_spares_what_was_saved_after_its_repeat(
    site: Site, had_records: bool
) -> None:
    topic = site.create(f"emptied-{had_records}", 1)
    if had_records:
        write(site, topic, "old")
    held = connect(site)
    assert ask(connect(site, 1), emptying(topic)) == 0
    write(site, topic, "saved")
    assert ask(held, emptying(topic)) == NOT_LEADER
    assert held.offsets(topic, [0], -2) == [(0, int(had_records))]
    assert ask(held, emptying(topic)) == 0


def test_a_held_change_does_not_bring_back_a_short_retention(site: Site) -> None:
    topic = site.create("lengthened", 1)
    held, other = connect(site), connect(site, 1)
    assert [ask(other, retention(topic, ms)) for ms in (1000, 10**9)] == [0, 0]
    assert [ask(held, retention(topic, 1000)) for _ in range(2)] == [NOT_CONTROLLER, 0]


@pytest.mark.parametrize("whole", [True, False], ids=["the group", "one offset"])
def test_a_held_deletion_spares_what_a_group_has_committed_after_its_repeat(site: Site, whole: bool) -> None:
    name, held, other = site.create(f"regrouped-{whole}", 1), connect(site), connect(site)
    slots = array([text(name) + array([pack("i", 0)])])
    request = (42, 0, array([text(name)])) if whole else (47, 0, text(name) + slots)
    insist(other, commit(name, name, 7))
    other.ask(*request)
    assert committed(site, name, name) == -1
    insist(other, commit(name, name, 8))
    for left in (8, -1):
        held.ask(*request)
        assert committed(site, name, name) == left


def test_clients_that_do_not_retry_make_change_and_delete_topics_over_any_connections(site: Site) -> None:
    one, other = (AdminClient(site.settings() | {"client.id": it}) for it in ("one", "other"))
    python = kafka.KafkaAdminClient(bootstrap_servers=site.settings()["bootstrap.servers"])

    def keep(admin: AdminClient, ms: int) -> list:
        entry = ConfigEntry("retention.ms", str(ms), incremental_operation=AlterConfigOpType.SET)
        return [
            *admin.incremental_alter_configs(
                [ConfigResource("topic", "plain", incremental_configs=[entry])]
            ).values()
        ]

    for maker, user in [(one, one), (one, one), (one, other), (one, other)]:
        for admin in (maker, user):
            admin.describe_cluster().result(60)
        maker.create_topics([NewTopic("plain", 8)])["plain"].result(60)
        for answer in keep(user, 10**9) + keep(user, 10**8) + keep(user, 10**7):
            answer.result(60)
        for _ in range(2):
            write(site, "plain", "old")
            for answer in user.delete_records([TopicPartition("plain", it, -1) for it in range(8)]).values():
                answer.result(60)
        user.delete_topics(["plain"])["plain"].result(60)
    site.create("plain", 1)
    python.delete_topics(["plain"])
    assert "'plain'" not in str(site.nodes.json("stream", "list"))


class Job:
    """A transactional producer, whose requests a test sends over the connections that it likes."""

    def __init__(self, site: Site, name: str) -> None:
        self.site, self.name, self.topic, self.next = site, name, site.create(name, 1), 0
        self.home, self.start = connect(site, 1), (22, 0, text(name) + pack("i", 60000))
        error, *self.producer = struct.unpack(">hqh", self.home.ask(*self.start)[4:])
        assert error == 0
        self.head = text(name) + pack("qh", *self.producer)
        self.add_slot = 24, 0, self.head + array([text(self.topic) + array([pack("i", 0)])])
        self.add_group = 25, 0, self.head + text(name)
        self.commit, self.abort = (26, 0, self.head + b"\1"), (26, 0, self.head + b"\0")

    def offset(self, offset: int) -> Request:
        offsets = array([text(self.topic) + array([pack("iq", 0, offset) + text("")])])
        return 28, 0, text(self.name) * 2 + pack("qh", *self.producer) + offsets

    def write(self, value: str) -> None:
        insist(self.home, self.add_slot)
        plain = batch(value, self.producer[0], self.next, self.producer[1], key="van-7")
        checked, self.next = pack("h", 16) + plain[23:], self.next + 1
        slots = array([pack("i", 0) + blob(plain[:17] + pack("I", crc32c(checked)) + checked)])
        self.home.send(0, 3, text(self.name) + pack("hi", -1, 30000) + array([text(self.topic) + slots]))
        assert self.home.produced()[0] == 0


@pytest.mark.parametrize("copies", [1, 2], ids=["alone", "behind another"])
def test_a_held_commit_does_not_decide_the_next_transaction(site: Site, copies: int) -> None:
    job, held = Job(site, f"ended-{copies}"), connect(site)
    job.write("committed")
    insist(job.home, job.commit)
    job.write("aborted")
    key, version, body = job.commit
    held.socket.sendall(blob(pack("hhi", key, version, 1) + text("by-hand") + body) * copies)
    assert [error_of(key, held.receive()) for _ in range(copies)] == [LOADING] * copies
    insist(job.home, job.abort)
    assert values(site, job.topic) == ["committed"]


def test_a_commit_that_is_held_after_a_refusal_does_not_decide_the_next_transaction(site: Site) -> None:
    job, held = Job(site, "refused-first"), connect(site)
    job.write("committed")
    job.home = connect(site, 2)
    assert ask(held, job.commit) == LOADING
    insist(job.home, job.commit)
    job.write("aborted")
    assert ask(held, job.commit) == LOADING
    insist(job.home, job.abort)
    assert values(site, job.topic) == ["committed"]


def test_a_held_start_fences_nobody_and_a_held_slot_opens_no_transaction(site: Site) -> None:
    starter, adder = connect(site), connect(site)
    job = Job(site, "started")
    assert ask(starter, job.start) == LOADING
    job.write("committed")
    insist(job.home, job.commit)
    assert ask(adder, job.add_slot) == LOADING
    assert ask(job.home, job.commit) == 0


def test_kafkajs_commits_on_a_new_connection_once_its_socket_has_shown_that_it_is_open(site: Site) -> None:
    """It gives no name, sends version 1, and never retries."""
    job, moved = Job(site, "moved"), Connection(site.nodes)
    job.write("committed")
    with deaf(moved):
        moved.send(26, 1, job.commit[2])
        time.sleep(1)
        job.write("committed too")
    assert error_of(26, moved.receive()) == 0
    assert values(site, job.topic) == ["committed", "committed too"]


def kafkajs_commit(group: str, topic: str, offset: int) -> Request:
    offsets = array([text(topic) + array([pack("iq", 0, offset) + text("")])])
    return 8, 5, text(group) + pack("i", -1) + text("") + offsets


def segments_received(connection: Connection) -> int:
    """Those with data: Linux's `tcpi_data_segs_in`."""
    return struct.unpack_from("I", connection.socket.getsockopt(socket.SOL_TCP, socket.TCP_INFO, 160), 152)[0]


def test_kafkajs_gets_each_answer_in_one_piece(site: Site) -> None:
    """If its connection ended between two, it would keep the first, and crash on its next connection."""
    job, kafkajs = Job(site, "whole"), Connection(site.nodes)
    insist(kafkajs, job.add_slot)
    configs = array([b"\2" + text("whole-made") + array([text("retention.ms") + text("123000")])]) + b"\0"
    requests: list[Request] = [
        *((key, 1, body) for key, _, body in (job.add_group, job.offset(1), job.commit)),
        kafkajs_commit("whole-group", job.topic, 0),
        (19, 3, creation("whole-made")[2]),
        (33, 1, configs),
        (21, 1, emptying(job.topic)[2]),
        (42, 1, array([text("whole-group")])),
        deletion("whole-made"),
    ]
    pieces = {}
    for key, version, body in requests:
        before = segments_received(kafkajs)
        kafkajs.ask(key, version, body)
        pieces[key] = segments_received(kafkajs) - before
    assert pieces == dict.fromkeys(pieces, 1)


# It shows a limit: docs/limits.md#after-a-cut-a-commit
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the start of an answer can crash KafkaJS")
def test_known_issue_kafkajs_first_commit_from_a_cut_undoes_no_later_one(site: Site) -> None:
    name, late = site.create("unproved", 1), Connection(site.nodes)
    insist(connect(site, 1), commit(name, name, 100))
    with deaf(late):
        late.send(*kafkajs_commit(name, name, 2))
        for _ in range(100):
            assert committed(site, name, name) == 100
            time.sleep(0.1)


def test_kafkajs_gets_only_whole_answers_when_its_transaction_moves(site: Site) -> None:
    job, moved = Job(site, "moved-whole"), Connection(site.nodes)
    job.write("committed")
    moved.send(26, 1, job.commit[2])
    assert moved.answers.read(len(STRAY_ANSWER)) == STRAY_ANSWER
    assert error_of(26, moved.receive()) == 0


def test_kafkajs_commits_on_a_connection_that_it_comes_back_to(site: Site) -> None:
    job, kept = Job(site, "came-back"), Connection(site.nodes)
    kept.send(18, 2, b"", correlation_id=0)
    offered = {key: min(latest, 1) for key, _, latest in struct.iter_unpack(">hhh", kept.receive()[6:-4])}

    def as_kafkajs(request: Request) -> Request:
        return request[0], offered[request[0]], request[2]

    insist(kept, as_kafkajs(job.add_slot))
    for request in (job.add_group, job.commit):
        job.write("committed")
        assert ask(kept, as_kafkajs(request)) == 0
    assert values(site, job.topic) == ["committed"] * 2


def test_kafkajs_offsets_are_refused_with_the_one_error_that_it_retries(site: Site) -> None:
    job, moved = Job(site, "moved-offsets"), Connection(site.nodes)
    assert [ask(job.home, it) for it in (job.add_group, job.abort, job.add_group)] == [0, 0, 0]
    assert [ask(moved, (28, 1, job.offset(2)[2])) for _ in range(2)] == [UNKNOWN_TOPIC, 0]


def test_an_older_sarama_that_hangs_up_at_kafkajs_proof_commits_on_its_next_connection(site: Site) -> None:
    job, first = Job(site, "redialled-sarama"), Connection(site.nodes)
    job.write("committed")
    first.send(25, 1, job.add_group[2])
    assert first.answers.read(len(STRAY_ANSWER)) == STRAY_ANSWER
    first.socket.shutdown(socket.SHUT_RDWR)
    second = Connection(site.nodes)
    assert [ask(second, (25, 1, job.add_group[2])) for _ in range(2)] == [LOADING, 0]
    assert ask(second, (26, 1, job.commit[2])) == 0


def test_an_older_sarama_is_told_from_kafkajs_by_the_version_of_its_additions(site: Site) -> None:
    job, held = Job(site, "own-id"), Connection(site.nodes)
    insist(held, (24, 1, job.add_slot[2]))
    job.write("open")
    assert ask(held, (26, 1, job.commit[2])) == LOADING
    insist(job.home, job.abort)


def test_older_saramas_held_commit_is_not_taken_for_kafkajs(site: Site) -> None:
    job, held = Job(site, "unnamed"), Connection(site.nodes, client_id="sarama")
    job.write("open")
    assert ask(held, (26, 1, job.commit[2])) == LOADING
    insist(job.home, job.abort)


def test_an_unnamed_client_may_set_a_retention_again_over_a_connection_that_has_rested(site: Site) -> None:
    """aiokafka sends each change to any node, and raises no error."""
    topic = site.create("spread", 1)
    rested, other = Connection(site.nodes), Connection(site.nodes, 1)
    assert rested.count_brokers(topic)
    assert [ask(other, retention(topic, ms)) for ms in (10**6, 10**9)] == [0, 0]
    assert ask(rested, retention(topic, 10**6)) == 0


def test_a_producer_that_dials_again_for_each_retry_can_restart(site: Site) -> None:
    """Sarama does."""
    job, held = Job(site, "restarted"), connect(site)
    assert [ask(connect(site), job.start) for _ in range(2)] == [LOADING, 0]
    assert ask(held, job.start) == LOADING


@pytest.mark.parametrize("has_staged", [True, False], ids=["a used connection", "a new one"])
def test_held_offsets_of_an_aborted_transaction_do_not_count_in_the_next(
    site: Site, has_staged: bool
) -> None:
    job, held = Job(site, f"staged-{has_staged}"), connect(site)
    if has_staged:
        assert [ask(job.home, job.add_group), ask(held, job.offset(1)), ask(job.home, job.commit)] == [
            0,
            0,
            0,
        ]
    assert [ask(job.home, it) for it in (job.add_group, job.abort, job.add_group)] == [0, 0, 0]
    assert ask(held, job.offset(1000)) == LOADING
    # KafkaJS has one connection for all, and would not retry this.
    assert [ask(job.home, it) for it in (job.offset(2), job.commit)] == [0, 0]
    wait_for(lambda: committed(site, job.name, job.topic) == 2, lambda: "the offset is not stored", 30)


# It shows a limit: docs/limits.md#a-kafka-request-that-a
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is the same bytes as a tool's reset")
def test_known_issue_a_first_commit_that_a_proxy_holds_undoes_no_later_one(site: Site) -> None:
    name, held = site.create("held-first", 1), connect(site)
    insist(connect(site, 1), commit(name, name, 100))
    held.ask(*commit(name, name, 2))
    assert committed(site, name, name) == 100


# It shows a limit: docs/limits.md#a-kafka-request-that-a
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is the same bytes as a new call")
def test_known_issue_a_trim_that_a_proxy_holds_and_nobody_repeats_spares_later_records(site: Site) -> None:
    topic, held = site.create("held-once", 1), connect(site)
    write(site, topic, "saved")
    held.ask(*emptying(topic))
    assert held.offsets(topic, [0], -2) == [(0, 0)]
