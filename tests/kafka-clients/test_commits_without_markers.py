"""A transaction has committed, and a restore gets its records without its marker."""

import select
import shutil
import struct
import subprocess
import time
from pathlib import Path

import pytest
from by_hand import Connection, pack, text
from nodes import Nodes
from programs import read, wait_for
from test_after_an_abort import Job, values
from test_failover import paused
from test_restored_offsets import has_offset, stage_offset
from test_restores import archive, cluster, spoil_tails
from test_transactions import begin

from cluster import freeze

THREE_CATALOGUES_S = 15


def test_a_restore_keeps_the_outcomes_whose_markers_were_not_archived(tmp_path: Path) -> None:
    store = f"file://{tmp_path}/store"
    with cluster(tmp_path / "old", "--object-store", store) as site:
        topic = site.create("pay", 1)
        names = ["late", "aborted", "open", "early"]
        jobs = {it: begin(site, topic, it, **{"transactional.id": it}) for it in names}
        jobs["early"].commit_transaction(60)
        archive(site, topic)
        jobs["late"].commit_transaction(60)
        jobs["aborted"].abort_transaction(60)
        time.sleep(THREE_CATALOGUES_S)
        del jobs
    # The first restore's markers are not archived either.
    for name in ("first", "second"):
        spoil_tails(tmp_path / "store")
        with cluster(tmp_path / name, "--restore", store) as site:
            site.nodes.tidelog("stream", "accept-torn-transactions", topic)
            site.nodes.produce(topic, [("van", name)])
            wait_for(lambda name=name: name in values(site, topic), lambda: values(site, topic))
            assert values(site, topic) == sorted(["late", "early", name])


def client_id_that_avoids(nodes: Nodes, node: int) -> str:
    """A client's coordinator goes by that id."""

    def coordinator(client_id: str) -> str:
        (port,) = struct.unpack(">i", Connection(nodes, client_id=client_id).ask(10, 0, text("any"))[-4:])
        return f"127.0.0.1:{port}"

    ids = (f"job-{it}" for it in range(100))
    return next(it for it in ids if coordinator(it) != nodes.nodes[node]["kafka"])


def withdraw_salvage(node: dict) -> None:
    marker = Path(node["dir"], "salvaged")
    assert marker.exists()
    with subprocess.Popen(node["argv"]) as process:
        try:
            wait_for(lambda: not marker.exists(), lambda: "the salvage stands")
        finally:
            process.kill()


def salvage_untold_commits(
    tmp_path: Path,
    with_offsets: bool,
    has_backups: bool = False,
    of_copies: bool = False,
) -> set[str]:
    """Gives the confirmed transactions whose records are then missing."""
    store = f"file://{tmp_path}/store"
    with cluster(tmp_path / "old", "--object-store", store) as site:
        nodes, topic = site.nodes, site.create("pay", 1, "--replicas", 1)
        holder = nodes.leader_of(topic)
        settings = {"client.id": client_id_that_avoids(nodes, holder)}
        jobs = {it: begin(site, topic, it, **settings, **{"transactional.id": it}) for it in "abcdefgh"}
        if with_offsets:
            for name in jobs:
                stage_offset(site, topic, name, jobs[name])
        freeze(nodes.nodes[holder]["pid"])
        committed = "abcdefg"
        for name in committed:
            jobs[name].commit_transaction(60)
        for node in range(3):
            nodes.kill(node)
        del jobs
        for dying in nodes.dying:
            select.select([dying], [], [], 60)
        for place, node in enumerate(nodes.nodes):
            folder = shutil.copytree(node["dir"], tmp_path / f"copy-{place}") if of_copies else node["dir"]
            nodes.tidelog("salvage", folder, *["--restored"] * (has_backups and place != holder))
    with cluster(tmp_path / "new", "--restore", store) as site:
        site.nodes.tidelog("stream", "accept-torn-transactions", topic)
        site.nodes.produce(topic, [("van", "last")])
        wait_for(lambda: "last" in values(site, topic), lambda: values(site, topic))
        stored = set(values(site, topic))
        assert "h" not in stored
        if with_offsets:
            assert {it for it in "abcdefgh" if has_offset(site, topic, it)} == set(committed)
        return set(committed) - stored


def test_a_salvage_keeps_a_commit_that_its_slot_had_not_heard_of(tmp_path: Path) -> None:
    assert not salvage_untold_commits(tmp_path, with_offsets=False)


def test_a_salvage_keeps_a_last_commit_that_has_a_groups_offsets(tmp_path: Path) -> None:
    assert not salvage_untold_commits(tmp_path, with_offsets=True)


def test_a_salvage_of_copies_keeps_the_last_commits_and_their_offsets(tmp_path: Path) -> None:
    assert not salvage_untold_commits(tmp_path, with_offsets=True, of_copies=True)


def test_a_salvage_of_one_intact_folder_keeps_the_last_commit(tmp_path: Path) -> None:
    """The two backups have had it in its own term, so no later leader can have aborted it."""
    assert not salvage_untold_commits(tmp_path, with_offsets=False, has_backups=True)


def lose_untold_commits(tmp_path: Path, are_archived: bool) -> tuple[str, list[Path]]:
    """Gives a lagging copy of the store, and the folders. Three of four transactions have committed."""
    with cluster(tmp_path / "old", "--object-store", f"file://{tmp_path}/store") as site:
        nodes, topic = site.nodes, site.create("pay", 1, "--replicas", 1)

        def copy_the_store() -> None:
            archive(site, topic)
            with paused(*nodes.nodes):
                shutil.copytree(tmp_path / "store", tmp_path / "copy")

        if not are_archived:
            copy_the_store()
        jobs = {it: begin(site, topic, it, **{"transactional.id": it}) for it in "abcd"}
        if are_archived:
            copy_the_store()
        holder = nodes.leader_of(topic)
        nodes.kill(holder)
        select.select(nodes.dying, [], [], 60)
        for name in "abc":
            jobs[name].commit_transaction(60)
        for node in {0, 1, 2} - {holder}:
            nodes.kill(node)
        del jobs
        for dying in nodes.dying:
            select.select([dying], [], [], 60)
        folders = [shutil.copytree(it["dir"], tmp_path / str(n)) for n, it in enumerate(nodes.nodes)]
    return f"file://{tmp_path}/copy", folders


def expect_untold_commits_back(tmp_path: Path, are_archived: bool) -> None:
    topic, (store, folders) = "pay", lose_untold_commits(tmp_path, are_archived)
    with cluster(tmp_path / "new", "--restore", store) as site:
        salvage = ["salvage", *folders, "--after", store]
        assert [it["commits"] for it in site.nodes.json(*salvage) if it["stream"] == topic] == [3]
        lines = site.nodes.tidelog(*salvage, "--stream", topic, "--transactions", "print")
        # The last was still open.
        with pytest.raises(subprocess.CalledProcessError):
            site.nodes.tidelog("produce", topic, input=lines)
        assert values(site, topic) == ["a", "b", "c"]


def test_the_old_folders_count_an_untold_commit_whose_records_were_archived(tmp_path: Path) -> None:
    expect_untold_commits_back(tmp_path, are_archived=True)


def test_the_old_folders_give_back_a_commit_that_its_slot_had_not_heard_of(tmp_path: Path) -> None:
    expect_untold_commits_back(tmp_path, are_archived=False)


def test_after_a_salvage_of_one_folder_a_jobs_group_waits_until_it_is_reset(tmp_path: Path) -> None:
    """That folder may have the job's output without its offsets. Its input has had no transaction."""
    store = f"file://{tmp_path}/store"
    with cluster(tmp_path / "old", "--object-store", store) as site:
        source, output = site.create("readings", 1), site.create("bills", 1)
        site.nodes.produce(source, [("van", "billed"), ("van", "next")])
        job = begin(site, output, "bill")
        stage_offset(site, source, "job", job)
        job.commit_transaction(60)
        del job
        archive(site, source)
        folder = site.nodes.nodes[0]["dir"]
        for node in range(3):
            site.nodes.kill(node)
        for dying in site.nodes.dying:
            select.select([dying], [], [], 60)
        site.nodes.tidelog("salvage", folder)
    with cluster(tmp_path / "new", "--restore", store) as site:

        def warnings() -> str:
            return " ".join(site.nodes.json("status")[0]["warnings"])

        site.nodes.tidelog("group", "admit", "--all")
        waiting = site.client("confluent", "read", source, {"group.id": "job"})
        wait_for(lambda: 'group "job" waits, since its commits' in warnings(), warnings)
        assert not waiting.lines()
        waiting.stop()
        reset = ["--reset-offsets", "--group", "job", "--topic", source, "--to-offset", "1", "--execute"]
        site.tool("consumer.group.ConsumerGroupCommand", *reset)
        resumed = site.client("confluent", "read", source, {"group.id": "job"})
        assert [it.value for it in read(resumed, 1)] == ["next"]


@pytest.mark.parametrize("witnesses", ["backups", "withdrawn"])
def test_a_salvage_keeps_no_commit_that_only_a_deposed_leader_has(tmp_path: Path, witnesses: str) -> None:
    """The other two nodes may have gone on without it since, and aborted what its log commits."""
    store = f"file://{tmp_path}/store"
    with cluster(tmp_path / "old", "--object-store", store) as site:
        nodes, topic = site.nodes, site.create("pay", 1)
        offices = [Path(it["log"]).read_text().count("coordinating consumer groups") for it in nodes.nodes]
        leader = offices.index(max(offices))
        assert offices[leader]
        jobs = [Job(Connection(nodes, leader), topic, f"job-{it}") for it in range(16)]
        for job in jobs:
            job.add(0)
            # A salvage names a transaction's groups only beside its commit.
            assert job.coordinator.ask(25, 0, job.speaker + text("tell-tale"))[-2:] == b"\0\0"
            assert job.send(job.coordinator, "unconfirmed", 0, timestamp=None) == 0
        for node in {0, 1, 2} - {leader}:
            freeze(nodes.nodes[node]["pid"])
        # It puts these in the logs of the shards that it leads. Nothing tells when it has.
        for job in jobs:
            job.coordinator.send(26, 0, job.speaker + pack("?", True))
        time.sleep(1)
        for node in range(3):
            nodes.kill(node)
        for dying in nodes.dying:
            select.select([dying], [], [], 60)
        for place, node in enumerate(nodes.nodes):
            earlier = set(tmp_path.glob("store/salvage/*"))
            nodes.tidelog(
                "salvage", node["dir"], *["--restored"] * (place != leader and witnesses == "backups")
            )
            lists = set(tmp_path.glob("store/salvage/*")) - earlier
            has_a_commit = any(b"tell-tale" in it.read_bytes() for it in lists)
            assert has_a_commit == (place == leader), "only the leader must have logged a commit"
            if place != leader and witnesses == "withdrawn":
                withdraw_salvage(node)
    with cluster(tmp_path / "new", "--restore", store) as site:
        site.nodes.tidelog("stream", "accept-torn-transactions", topic)
        site.nodes.produce(topic, [("van", "last")])
        wait_for(lambda: "last" in values(site, topic), lambda: values(site, topic))
        assert values(site, topic) == ["last"]
