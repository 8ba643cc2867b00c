"""Wrong answers that are left in transactions. docs/limits.md says why."""

import shutil
from pathlib import Path

import pytest
from by_hand import Connection
from programs import Site
from test_after_an_abort import Job, rest, values
from test_failover import paused
from test_known_issues import WrongLog, known_issue
from test_restores import archive, cluster
from test_transactions import begin


@known_issue("the marker is lost with the open partition, and no catalogue says yet how it ended")
def test_a_restore_keeps_a_prefix_of_a_key_whose_commit_is_in_no_catalogue(tmp_path: Path) -> None:
    store = f"file://{tmp_path}/store"
    with cluster(tmp_path / "old", "--object-store", store) as site:
        topic = site.create("pay", 1)
        slow = begin(site, topic, "1")
        begin(site, topic, "2", **{"transactional.id": "quick"}).commit_transaction(60)
        archive(site, topic)
        with paused(*site.nodes.nodes):
            shutil.copytree(tmp_path / "store", tmp_path / "before")
        slow.commit_transaction(60)
        del slow
    shutil.rmtree(tmp_path / "store")
    (tmp_path / "before").rename(tmp_path / "store")
    with cluster(tmp_path / "new", "--restore", store) as site:
        site.nodes.tidelog("stream", "accept-torn-transactions", topic)
        site.nodes.produce(topic, [("later", "3")])
        if (stored := values(site, topic)) == ["2", "3"]:
            raise WrongLog(stored)


@known_issue("no turn fences an earlier connection within a transaction")
def test_a_late_first_try_without_a_key_is_not_committed_beside_its_retry(site: Site) -> None:
    job = Job(Connection(site.nodes), site.create("held-and-spread", 3))
    old, new = (Connection(site.nodes, it) for it in (0, 1))
    for slot in range(3):
        job.add(slot)
    errors = [job.send(old, "credit", 0, 0), job.send(new, "debit", 0, 1), job.send(old, "debit", 0, 2)]
    job.end(commits=not any(errors[:2]))
    if (stored := values(site, job.topic)).count("debit") > 1:
        raise WrongLog(stored)


@known_issue("the node sees the same when a proxy has held the batch since before the abort")
def test_a_rested_old_librdkafka_with_old_timestamps_is_not_refused_for_an_earlier_abort(site: Site) -> None:
    job = Job(Connection(site.nodes).name_library("librdkafka"), site.create("old-times", 1))
    job.add(0)
    job.end(commits=False)
    rest()
    job.add(0)
    if error := job.send(job.coordinator, "reading", 0):
        raise WrongLog(error)


@known_issue("the node sees the same when the batch was sent just after the abort")
def test_a_batch_that_is_given_up_at_once_does_not_commit_with_the_next_transaction(site: Site) -> None:
    job = Job(Connection(site.nodes), site.create("hasty", 1))
    held = Connection(site.nodes, 1).name_library("sarama")
    job.add(0)
    job.end(commits=False)
    job.add(0)
    if job.send(held, "aborted", 0, timestamp=None):
        pytest.skip("this machine is too busy to send it in time")
    assert job.send(held, "kept", 1, timestamp=None) == 0
    job.end(commits=True)
    if (stored := values(site, job.topic)) != ["kept"]:
        raise WrongLog(stored)


@known_issue("a place cannot be before a transaction's records and after the others among them")
def test_a_native_reader_from_the_end_gets_all_of_an_open_transaction(site: Site) -> None:
    topic = site.create("halves", 1)
    producer = begin(site, topic, "debit")
    *_, last = site.nodes.json("consume", topic, "--from", "latest", "--until-end")
    producer.produce(topic, "credit", "van")
    producer.commit_transaction(60)
    assert sorted(values(site, topic)) == ["credit", "debit"]
    lines = site.nodes.json("consume", topic, "--checkpoint", last["checkpoint"], "--until-end")
    if (read := [it["value"] for it in lines if "value" in it]) == ["credit"]:
        raise WrongLog(read)
