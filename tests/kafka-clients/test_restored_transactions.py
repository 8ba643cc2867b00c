"""What a restore says of records whose transactions had not ended in the store."""

import json
import shutil
import subprocess
import time
from collections.abc import Iterable
from pathlib import Path

import pytest
from programs import JAVA, Program, Site, read, wait_for
from test_failover import paused
from test_restores import archive, cluster, spoil_tails
from test_transactions import begin, natively
from upheaval import check_exactly_once


def test_a_restore_lists_the_records_whose_marker_was_not_archived(tmp_path: Path) -> None:
    store = f"file://{tmp_path}/store"
    with cluster(tmp_path / "old", "--object-store", store) as site:
        topic = site.create("pay", 1)
        site.nodes.produce(topic, [("account", "decided")])
        archive(site, topic)
        slow = begin(site, topic, "undecided")
        archive(site, topic)
        site.nodes.produce(topic, [("account", "later")])
        archive(site, topic)
        slow.commit_transaction(60)
        del slow
    spoil_tails(tmp_path / "store")
    with cluster(tmp_path / "new", "--restore", store) as site:
        lost = site.nodes.json("init", "--restore", store)[0]["restored"]["lost"]
        assert min(it["from_offset"] for it in lost if it["stream"] == topic) == 1


def test_the_old_folders_tell_of_transactions_that_were_open_at_the_cut(tmp_path: Path) -> None:
    store = f"file://{tmp_path}/copy"
    with cluster(tmp_path / "old", "--object-store", f"file://{tmp_path}/store") as site:
        pay, early, hung = (site.create(name, 1) for name in ("pay", "early", "hung"))
        begin(site, pay, "done", **{"transactional.id": "done"}).commit_transaction(60)
        spanning = begin(site, pay, "first", **{"transactional.id": "spanning"})
        undone = begin(site, pay, "undone", **{"transactional.id": "undone"})
        archive(site, pay)
        spanning.produce(pay, "second", "van")
        spanning.flush(60)
        written = begin(site, early, "written", **{"transactional.id": "written"})
        archive(site, site.create("clock", 1))
        with paused(*site.nodes.nodes):
            shutil.copytree(tmp_path / "store", tmp_path / "copy")
        spanning.produce(pay, "third", "van")
        spanning.commit_transaction(60)
        written.commit_transaction(60)
        undone.produce(pay, "undone too", "van")
        undone.flush(60)
        undone.abort_transaction(60)
        unfinished = begin(site, hung, "unfinished", **{"transactional.id": "unfinished"})
        wait_for(lambda: len(natively(site.nodes, pay) + natively(site.nodes, early)) == 5, lambda: "unread")
        time.sleep(1)
        with paused(*site.nodes.nodes):
            folders = [shutil.copytree(it["dir"], tmp_path / str(n)) for n, it in enumerate(site.nodes.nodes)]
        del spanning, undone, written, unfinished
    with cluster(tmp_path / "new", "--restore", store) as site:
        nodes, salvage = site.nodes, ["salvage", *folders, "--after", store]
        counts = map(json.loads, nodes.tidelog(*salvage, "--json").splitlines())
        lacking = {it["stream"]: (it["records"], it["in_transactions"], it["commits"]) for it in counts}
        assert [lacking[it] for it in (pay, early, hung)] == [(0, 3, 1), (0, 1, 1), (0, 1, 0)]
        with pytest.raises(subprocess.CalledProcessError):
            nodes.tidelog(*salvage, "--stream", early)

        def put_back(topic: str) -> None:
            lines = nodes.tidelog(*salvage, "--stream", topic, "--transactions", "print")
            nodes.tidelog("produce", topic, input=lines)

        put_back(pay)
        put_back(early)
        # Nothing says how that one ended.
        with pytest.raises(subprocess.CalledProcessError):
            put_back(hung)

        def values() -> list[list[str]]:
            return [[value for _, value in natively(nodes, topic)] for topic in (pay, early, hung)]

        wait_for(lambda: values() == [["done", "first", "second", "third"], ["written"], []], values)
        # The restore hides what they had written before the cut, and still has it.
        hidden = site.client("confluent", "read", pay, {"isolation.level": "read_uncommitted"})
        restored, replayed = ["done", "first", "undone", "second"], ["first", "second", "third"]
        assert [it.value for it in read(hidden, 7)] == restored + replayed


def test_no_transaction_is_taken_for_plain_records_once_it_is_compacted(
    tmp_path: Path, capfd: pytest.CaptureFixture[str]
) -> None:
    store = f"file://{tmp_path}/copy"
    with cluster(tmp_path / "old", "--object-store", f"file://{tmp_path}/store") as site:
        topic = site.create("totals", 1)
        begin(site, topic, "0").commit_transaction(60)
        archive(site, topic)
        with paused(*site.nodes.nodes):
            shutil.copytree(tmp_path / "store", tmp_path / "copy")
        for total in "12":
            begin(site, topic, total).commit_transaction(60)
        wait_for(lambda: len(natively(site.nodes, topic)) == 3, lambda: "unread")
        archive(site, topic)
        site.nodes.tidelog("stream", "configure", topic, "--compaction", "on")
        wait_for(lambda: natively(site.nodes, topic) == [("van", "2")], lambda: "it is not compacted")
        with paused(*site.nodes.nodes):
            folders = [shutil.copytree(it["dir"], tmp_path / str(n)) for n, it in enumerate(site.nodes.nodes)]
    with cluster(tmp_path / "new", "--restore", store) as site:
        salvage = ["salvage", *folders, "--after", store, "--stream", topic, "--transactions"]
        # "1" is lost too, and compaction has dropped it.
        with pytest.raises(subprocess.CalledProcessError) as printed:
            site.nodes.tidelog(*salvage, "print")
        assert '"value":"2"' in printed.value.stdout
        assert "may have lost more" in capfd.readouterr().err
        with pytest.raises(subprocess.CalledProcessError) as skipped:
            site.nodes.tidelog(*salvage, "skip")
        assert not skipped.value.stdout
        assert "nothing shows which were of transactions" in capfd.readouterr().err


def test_streams_counts_each_reading_once_though_its_region_is_lost(tmp_path: Path) -> None:
    """The nodes are killed under load, and the vans then send all their readings again."""
    store, vans, rounds = f"file://{tmp_path}/store", 50, 0

    def send(site: Site, numbers: Iterable[int]) -> None:
        readings = ({"key": f"van-{n}", "value": "v", "key_seq": it} for it in numbers for n in range(vans))
        site.nodes.tidelog("produce", "readings", input="".join(json.dumps(it) + "\n" for it in readings))

    def count(site: Site) -> Program:
        return site.start(
            "streams", *JAVA, "Totals", site.bootstrap, "readings", "totals", site.folder / "state"
        )

    with cluster(tmp_path / "old", "--object-store", store) as site:
        for topic in ("readings", "totals"):
            site.create(topic, 4, partitions=2)
        job, deadline = count(site), None
        while deadline is None or time.monotonic() < deadline:
            assert job.process.poll() is None and rounds < 5000, job.complaint()
            send(site, [rounds])
            rounds += 1
            # A cut is made every 5 s.
            if deadline is None and natively(site.nodes, "totals"):
                deadline = time.monotonic() + 12
        for node in range(site.nodes.count):
            site.nodes.kill(node)
    with cluster(tmp_path / "new", "--restore", store) as site:
        send(site, range(rounds + 10))
        site.nodes.tidelog("group", "admit", "--all")
        assert natively(site.nodes, "totals"), "the cut has nothing of the job's"
        count(site)
        sent = {(f"van-{n}", str(number)) for n in range(vans) for number in range(rounds + 10)}
        totals = site.client("java", "read", "totals", {"isolation.level": "read_committed"})
        check_exactly_once(read(totals, len(sent)), sent)
