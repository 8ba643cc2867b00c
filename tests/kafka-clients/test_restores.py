"""Consumers of a cluster that has been restored from its object store."""

import contextlib
from collections.abc import Iterable
from pathlib import Path

from confluent_kafka import TopicCollection
from confluent_kafka.admin import AdminClient
from nodes import Nodes
from programs import CLIENTS, Site, read, wait_for


@contextlib.contextmanager
def cluster(folder, *flags):
    folder.mkdir()
    nodes = Nodes(folder)
    nodes.up_flags = list(flags)
    with nodes, Site(nodes, folder) as site:
        yield site


def archive(site, topic):
    """Waits until the store has all of it, and a catalogue says so."""

    def partitions(*flags):
        return site.nodes.json("stream", "describe", topic, *flags)[0]["partitions"]

    for partition in partitions():
        site.nodes.reshard("roll", topic, partition["id"])
    wait_for(
        lambda: all(it["archived"] for it in partitions("--lineage") if it["state"] == "sealed"), partitions
    )


def spoil_tails(store: Path) -> None:
    """A restore then has no whole cut, and only the records that are in objects."""
    for tail in store.glob("tails/*"):
        tail.write_bytes(bytes(tail.stat().st_size))


def test_a_topic_keeps_its_id_through_restores(tmp_path):
    """franz-go would commit nothing more, and librdkafka 2.6 read nothing."""
    store, known = f"file://{tmp_path}/store", {}
    for number, flag in enumerate(["--object-store", "--restore", "--restore"]):
        with cluster(tmp_path / str(number), flag, store) as site:
            topic, admin = site.create(f"made-in-{number}", 1), AdminClient(site.settings())
            site.nodes.produce(topic, [("van", "reading")])
            archive(site, topic)
            answers = admin.describe_topics(TopicCollection([*known, topic]))
            ids = {name: str(it.result(60).topic_id) for name, it in answers.items()}
            assert known.items() <= ids.items()
            known = ids


def test_a_group_that_no_catalogue_has_waits_until_it_is_reset_or_admitted(tmp_path: Path) -> None:
    """The first would skip the reading. The last asks for no stable offsets, and gets another error."""
    store = f"file://{tmp_path}/store"
    with cluster(tmp_path / "old", "--object-store", store) as site:
        topic = site.create("young", 1)
        site.nodes.produce(topic, [("van", "reading")])
        archive(site, topic)
    with cluster(tmp_path / "new", "--restore", store) as site:

        def until_waiting(groups: Iterable[str]) -> None:
            def warnings() -> str:
                return " ".join(site.nodes.json("status")[0]["warnings"])

            wait_for(lambda: all(f'group "{it}" waits' in warnings() for it in groups), warnings)

        lost = {"group.id": "lost", "auto.offset.reset": "latest"}
        member = site.client("confluent", "read", topic, lost)
        newcomers = {it: site.client(it, "read", topic, {"group.id": it}) for it in CLIENTS}
        unstable = {"group.id": "uncommitted", "isolation.level": "read_uncommitted"}
        newcomers["uncommitted"] = site.client("confluent", "read", topic, unstable)
        until_waiting(["lost", *newcomers])

        member.stop()
        reset = [
            "--reset-offsets",
            "--group",
            "lost",
            "--topic",
            topic,
            "--to-datetime",
            "2020-01-01T00:00:00.000",
        ]
        site.tool("consumer.group.ConsumerGroupCommand", *reset, "--execute")
        assert [it.value for it in read(site.client("confluent", "read", topic, lost), 1)] == ["reading"]
        assert not any(it.lines() for it in newcomers.values())

        site.nodes.tidelog("group", "admit", "--all")
        for newcomer in newcomers.values():
            assert [it.value for it in read(newcomer, 1)] == ["reading"]
