"""What an operator sees of a Kafka group's backlog, and may skip, where offsets have no committed record."""

import subprocess
from pathlib import Path
from urllib.request import urlopen

import pytest
from confluent_kafka import ConsumerGroupTopicPartitions, TopicPartition
from confluent_kafka.admin import AdminClient
from positions import Topic
from programs import Site, wait_for
from test_records import produce
from test_restores import cluster
from test_transactions import begin


def commit(site: Site, group: str, topic: str, offset: int) -> None:
    admin, place = AdminClient(site.settings()), [TopicPartition(topic, 0, offset)]
    admin.alter_consumer_group_offsets([ConsumerGroupTopicPartitions(group, place)])[group].result(60)


def test_a_jump_that_a_slot_has_forgotten_is_no_lag(tmp_path: Path) -> None:
    with cluster(tmp_path / "nodes") as site:
        topic, nodes = Topic(site, "moved", "transacted"), site.nodes
        produce(site, "moved", [{"value": "early", "partition": 0}] * 10)
        produce(site, "moved", [{"value": "neighbour", "partition": 1}] * 500)
        commit(site, "quick", "moved", 10)
        commit(site, "slow", "moved", 3)
        for move in range(10):
            topic.move(lambda: None)
            if move == 0:
                produce(site, "moved", [{"value": "neighbour", "partition": 1}] * 500)
                produce(site, "moved", [{"value": "late", "partition": 0}] * 2)

        def metrics() -> str:
            return "".join(urlopen(f"{nodes.url(node)}/metrics").read().decode() for node in range(3))

        def expect(group: str, lag: int) -> None:
            def described() -> int:
                return nodes.json("group", "describe", "moved", group)[0]["lag"]

            line = f'tidelog_group_lag_records{{stream="moved",group="{group}",protocol="kafka"}} {lag}\n'
            wait_for(lambda: described() == lag, described, 30)
            wait_for(lambda: line in metrics(), metrics)

        expect("quick", 2)
        expect("slow", 9)


def test_an_operator_skips_an_aborted_record_and_no_other(site: Site) -> None:
    topic = site.create("poisoned", 1)

    def skip(offset: int, slot: int = 0) -> list[int] | None:
        try:
            site.nodes.json("group", "skip", topic, topic, "--partition", slot, "--offset", offset)
        except subprocess.CalledProcessError as error:
            assert error.returncode == 1
            return None
        return site.nodes.json("group", "describe", topic, topic)[0]["offsets"]

    commit(site, topic, topic, 0)
    produce(site, topic, [{"value": "sound"}])
    begin(site, topic, "poison").abort_transaction(60)
    site.nodes.tidelog("consume", topic, "--until-end")  # This waits for the marker, at offset 2.
    assert [skip(it) for it in [1, 0, 2, 3, 1, 1, 0]] == [None, [1], None, None, [2], None, None]
    assert skip(0, slot=1) is None


def test_a_skip_beside_an_open_transaction_names_it(site: Site, capfd: pytest.CaptureFixture[str]) -> None:
    topic = site.create("waiting", 1)
    commit(site, topic, topic, 0)
    site.nodes.tidelog("group", "reset", topic, "native", "--from", "earliest")
    job = begin(site, topic, "undecided", **{"transactional.id": "slow-job"})
    partition = site.nodes.json("stream", "describe", topic)[0]["partitions"][0]["id"]
    for group, place in [(topic, 0), ("native", partition)]:
        skip = ["group", "skip", topic, group, "--partition", place, "--offset", 0, "--timeout", 3]
        with pytest.raises(subprocess.CalledProcessError):
            site.nodes.tidelog(*skip)
        assert "`slow-job`, from offset 0 of slot 0" in capfd.readouterr().err
    job.commit_transaction(60)
    site.nodes.tidelog("group", "skip", topic, topic, "--partition", 0, "--offset", 0)
