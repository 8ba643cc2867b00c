"""Consumers of a cluster that has been restored from its object store."""

import contextlib
import shutil

from confluent_kafka import Consumer, TopicCollection, TopicPartition
from confluent_kafka.admin import AdminClient
from nodes import Nodes
from programs import Site, wait_for
from test_failover import paused
from test_known_issues import WrongLog, known_issue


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
        site.nodes.tidelog("partition", "roll", topic, partition["id"])
    wait_for(
        lambda: all(it["archived"] for it in partitions("--lineage") if it["state"] == "sealed"), partitions
    )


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


@known_issue("its member asks for its offsets as that of a new group does")
def test_a_group_that_no_catalogue_has_does_not_begin_at_the_end(tmp_path):
    def member(site):
        return contextlib.closing(Consumer(site.settings() | {"group.id": "young"}))

    with cluster(tmp_path / "old", "--object-store", f"file://{tmp_path}/store") as site:
        topic = site.create("young", 1)
        site.nodes.produce(topic, [("van", "reading")])
        archive(site, topic)
        with paused(*site.nodes.nodes):
            shutil.copytree(tmp_path / "store", tmp_path / "as-it-was")
        with member(site) as old:
            old.commit(offsets=[TopicPartition(topic, 0, 1)], asynchronous=False)
    with cluster(tmp_path / "new", "--restore", f"file://{tmp_path}/as-it-was") as site, member(site) as new:
        if new.committed([TopicPartition(topic, 0)], 60)[0].offset < 0:
            raise WrongLog("it skips what is saved before it is back")
