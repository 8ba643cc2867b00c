"""Whether a restore keeps a transaction's records and its group's offsets together."""

import contextlib
import shutil
import time
from pathlib import Path

from confluent_kafka import Consumer, Producer, TopicPartition
from programs import Site, wait_for
from test_answers import values
from test_failover import paused
from test_restores import archive, cluster
from test_transactions import begin


def member(site: Site, group: str) -> contextlib.closing[Consumer]:
    return contextlib.closing(Consumer(site.settings() | {"group.id": group}))


def stage_offset(site: Site, topic: str, group: str, job: Producer) -> None:
    with member(site, group) as consumer:
        job.send_offsets_to_transaction([TopicPartition(topic, 0, 1)], consumer.consumer_group_metadata(), 60)


def has_offset(site: Site, topic: str, group: str) -> bool:
    site.nodes.tidelog("group", "admit", topic)
    with member(site, group) as consumer:
        return consumer.committed([TopicPartition(topic, 0)], 60)[0].offset == 1


def test_a_restore_keeps_no_transactions_records_without_its_offsets(tmp_path: Path) -> None:
    with cluster(tmp_path / "old", "--object-store", f"file://{tmp_path}/store") as site:
        topic = site.create("pay", 1)
        # A new cluster's timers are in step, which would hide offsets that lag.
        for node in range(3):
            site.nodes.kill(node)
            time.sleep(1)
            site.nodes.up()
        jobs = {it: begin(site, topic, it, **{"transactional.id": it}) for it in "abcdefghijklmnopqrst"}
        archive(site, topic)
        for name, job in jobs.items():
            stage_offset(site, topic, name, job)
            job.commit_transaction(60)
            time.sleep(0.4)
        with paused(*site.nodes.nodes):
            shutil.copytree(tmp_path / "store", tmp_path / "as-it-was")
        del jobs, job
    with cluster(tmp_path / "new", "--restore", f"file://{tmp_path}/as-it-was") as site:
        site.nodes.tidelog("stream", "accept-torn-transactions", topic)
        site.nodes.produce(topic, [("van", "last")])
        wait_for(lambda: "last" in values(site, topic), lambda: values(site, topic))
        would_write_again = [it for it in values(site, topic)[:-1] if not has_offset(site, topic, it)]
        assert not would_write_again
