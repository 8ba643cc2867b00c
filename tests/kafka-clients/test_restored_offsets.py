"""Whether a restore keeps a transaction's records and its group's offsets together."""

import contextlib
import shutil
import time
from pathlib import Path

import pytest
from confluent_kafka import Consumer, TopicPartition
from programs import Site, wait_for
from test_answers import values
from test_failover import paused
from test_known_issues import WrongLog
from test_restores import archive, cluster
from test_transactions import begin


def member(site: Site, group: str) -> contextlib.closing[Consumer]:
    return contextlib.closing(Consumer(site.settings() | {"group.id": group}))


@pytest.mark.xfail(raises=WrongLog, strict=False, reason="a catalogue's offsets are older than its commits")
def test_known_issue_a_restore_keeps_no_transactions_records_without_its_offsets(tmp_path: Path) -> None:
    """It passes if no commit falls between the last catalogue's offsets and its map."""
    with cluster(tmp_path / "old", "--object-store", f"file://{tmp_path}/store") as site:
        topic = site.create("pay", 1)
        # A new cluster's timers are in step, which hides it.
        for node in range(3):
            site.nodes.kill(node)
            time.sleep(1)
            site.nodes.up()
        jobs = {it: begin(site, topic, it, **{"transactional.id": it}) for it in "abcdefghijklmnopqrst"}
        for name, job in jobs.items():
            with member(site, name) as consumer:
                group = consumer.consumer_group_metadata()
                job.send_offsets_to_transaction([TopicPartition(topic, 0, 1)], group, 60)
        archive(site, topic)
        for job in jobs.values():
            job.commit_transaction(60)
            time.sleep(0.4)
        with paused(*site.nodes.nodes):
            shutil.copytree(tmp_path / "store", tmp_path / "as-it-was")
        del jobs, job
    with cluster(tmp_path / "new", "--restore", f"file://{tmp_path}/as-it-was") as site:
        site.nodes.tidelog("stream", "accept-torn-transactions", topic)
        site.nodes.produce(topic, [("van", "last")])
        wait_for(lambda: "last" in values(site, topic), lambda: values(site, topic))
        for name in values(site, topic)[:-1]:
            with member(site, name) as consumer:
                if consumer.committed([TopicPartition(topic, 0)], 60)[0].offset < 0:
                    raise WrongLog(f"job {name} has its record and no offset, so it writes it again")
