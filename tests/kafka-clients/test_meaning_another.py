"""Requests that name the cluster or the topic which they mean, and have reached another."""

import shutil
from pathlib import Path

from comparison.side import Side, System
from nodes import Nodes, SecuredNodes
from programs import wait_for
from test_comparison import ports_of
from test_failover import paused
from test_restores import archive, cluster

REBOOTSTRAP_REQUIRED, FENCED_LEADER_EPOCH, UNKNOWN_TOPIC_OR_PARTITION = 129, 74, 3
JAVA = dict(ClientSoftwareName="apache-kafka-java", ClientSoftwareVersion="4.4.0")


def id_of(nodes: Nodes) -> str:
    with Side(System(ports_of(nodes))) as side:
        return side.call("DescribeCluster", 0)["ClusterId"]


def greet(nodes: Nodes, meant: str) -> int:
    """No node has this id, since any may stand in for one that is down."""
    with Side(System(ports_of(nodes), nodes.authority)) as side:
        return side.call("ApiVersions", 5, ClusterId=meant, NodeId=12345, **JAVA)["ErrorCode"]


def test_a_client_of_another_cluster_is_sent_back(nodes: Nodes, secured_nodes: SecuredNodes) -> None:
    assert [greet(it, id_of(nodes)) for it in (nodes, secured_nodes)] == [0, REBOOTSTRAP_REQUIRED]


def test_clients_may_follow_a_real_restore_and_no_drill(tmp_path: Path) -> None:
    with cluster(tmp_path / "old", "--object-store", f"file://{tmp_path}/store") as site:
        topic, original = site.create("followed", 1), id_of(site.nodes)
        site.nodes.produce(topic, [("van", "reading")])
        archive(site, topic)
        with paused(*site.nodes.nodes):
            shutil.copytree(tmp_path / "store", tmp_path / "copy")
    for purpose, store, answer in [("drill", "copy", REBOOTSTRAP_REQUIRED), ("real", "store", 0)]:
        (tmp_path / purpose).mkdir()
        restored = Nodes(tmp_path / purpose)
        restored.up_flags = ["--restore", f"file://{tmp_path}/{store}"]
        restored.environment["TIDELOG_RESTORE_AS"] = purpose
        with restored:
            assert greet(restored, original) == answer


def test_a_node_that_is_down_is_listed_as_fenced_for_those_who_ask(tmp_path: Path) -> None:
    with cluster(tmp_path / "nodes") as site, Side(System(ports_of(site.nodes))) as side:

        def listed(with_fenced: bool) -> list[bool]:
            brokers = side.call("DescribeCluster", 2, IncludeFencedBrokers=with_fenced)["Brokers"]
            return sorted(it["IsFenced"] for it in brokers)

        site.nodes.kill(2)
        wait_for(
            lambda: listed(True) == [False, False, True] and not any(listed(False)), lambda: listed(True)
        )


def test_an_offset_with_a_namesakes_epoch_is_neither_fetched_from_nor_committed(nodes: Nodes) -> None:
    with Side(System(ports_of(nodes)), name="meaning-a-namesake") as side:
        side.call("ApiVersions", 3, **JAVA)
        topic = side.topic()
        nodes.produce(topic.name, [("van", "reading")])
        begun = side.prepare("InitProducerId", 4, TransactionalId=side.name, TransactionTimeoutMs=60_000)
        job = dict(TransactionalId=side.name, GroupId=side.name)
        job |= {it: begun[it] for it in ("ProducerId", "ProducerEpoch")}
        side.prepare("AddOffsetsToTxn", 3, **job)

        def errors(epoch: int) -> list[int]:
            read = dict(Partition=0, FetchOffset=1, LastFetchedEpoch=epoch, PartitionMaxBytes=1000)
            fetched = side.call("Fetch", 12, Topics=[dict(Topic=topic.name, Partitions=[read])])["Responses"]
            place = dict(PartitionIndex=0, CommittedOffset=1, CommittedLeaderEpoch=epoch)
            staged = side.call(
                "TxnOffsetCommit", 3, Topics=[dict(Name=topic.name, Partitions=[place])], **job
            )
            return [it[0]["Partitions"][0]["ErrorCode"] for it in (fetched, staged["Topics"])]

        assert errors(topic.epoch + 1) == [FENCED_LEADER_EPOCH, UNKNOWN_TOPIC_OR_PARTITION]
        assert errors(topic.epoch) == [0, 0]
