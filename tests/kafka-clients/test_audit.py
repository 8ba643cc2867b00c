"""The audit trail has every port's changes, refusals and failed logins, and no caller can alter it."""

import json
import os
import secrets
import shutil
import signal
import tempfile
import urllib.error
from collections.abc import Iterator
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

import pytest
from botocore.exceptions import ClientError
from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic
from nodes import SecuredNodes
from programs import Site, wait_for
from test_group_owners import tidelog_as
from test_metrics import scrape_secured

Entry = dict[str, Any]
Login = tuple[str, str]


@pytest.fixture
def site(secured_site: Site) -> Site:
    return secured_site


@pytest.fixture
def archiving(tmp_path: Path) -> Iterator[Site]:
    nodes = SecuredNodes(tmp_path / "nodes")
    nodes.up_flags = ["--object-store", f"file://{tmp_path}/store"]
    with nodes, Site(nodes, tmp_path) as site:
        yield site


def entries(site: Site, holder: str | None) -> list[Entry]:
    return [it for it in site.nodes.json("audit") if it["credential"] == holder]


def summary(site: Site, holder: str) -> list[tuple[str, str, str]]:
    assert {it["address"] for it in entries(site, holder)} <= {"127.0.0.1"}
    return [(it["port"], it["action"], it["outcome"]) for it in entries(site, holder)]


def admin_client(site: Site, login: Login) -> AdminClient:
    return AdminClient(site.settings(credential=login) | {"log_level": 0})


def test_each_ports_changes_are_there_by_the_time_that_they_are_answered(site: Site) -> None:
    login = site.nodes.issue("operator", "--admin", "ops-*")
    kafka, kinesis = admin_client(site, login), site.nodes.kinesis(1, login)
    kafka.create_topics([NewTopic("ops-a", 2)])["ops-a"].result(60)
    kinesis.add_tags_to_stream(StreamName="ops-a", Tags={"password": "hunter2"})
    tidelog_as(site, "operator", "stream", "configure", "ops-a", "--retention", "1h")
    tidelog_as(site, "operator", "stream", "create", "ops-a")
    for group in "billing", "line\nbreak":
        tidelog_as(site, "operator", "group", "reset", "ops-a", group, "--from", "latest")
    with closing(Consumer(site.settings(credential=login) | {"group.id": "ops"})) as tool:
        tool.commit(offsets=[TopicPartition("ops-a", 0, 0)], asynchronous=False)
    kafka.delete_consumer_groups(["ops"])["ops"].result(60)
    kinesis.delete_stream(StreamName="ops-a")
    found = [(port, action.split(": ")[0], outcome) for port, action, outcome in summary(site, "operator")]
    assert found == [
        ("kafka", "create stream `ops-a`", "done"),
        ("kinesis", "configure stream `ops-a`", "done"),
        ("native", "configure stream `ops-a`", "done"),
        ("native", "create stream `ops-a`", "failed"),
        ("native", "reset group `billing` of `ops-a`", "done"),
        ("native", "reset group `line\nbreak` of `ops-a`", "failed"),
        ("kafka", "set the offsets of Kafka group `ops` in `ops-a`", "done"),
        ("kafka", "delete Kafka group `ops`", "done"),
        ("kinesis", "delete stream `ops-a`", "done"),
    ]
    text = site.nodes.tidelog("audit")
    assert (
        "retention.age=3600s" in text and f"create credential `operator` {login[0]} with admin:ops-*" in text
    )
    assert "hunter2" not in text and len(text.splitlines()) == len(site.nodes.json("audit"))
    assert not site.nodes.json("audit", "--until", "1h") and site.nodes.json("audit", "--from", "1h")


def test_a_kinesis_change_that_fails_goes_by_its_own_name(site: Site) -> None:
    kinesis = site.nodes.kinesis(1, site.nodes.issue("scaler", "--admin", "scaled*"))
    site.nodes.tidelog("stream", "create", "scaled")
    scaling = dict(TargetShardCount=2, ScalingType="UNIFORM_SCALING")
    kinesis.update_shard_count(StreamName="scaled", **scaling)
    with pytest.raises(ClientError, match="ResourceNotFound"):
        kinesis.update_shard_count(StreamName="scaled-2", **scaling)
    with pytest.raises(ClientError, match="ResourceNotFound"):
        kinesis.delete_stream(StreamName="scaled-2")
    found = entries(site, "scaler")
    assert found[-3]["action"].startswith("split partition") and "deregister" not in str(found)
    assert [(it["action"], it["outcome"], it["reason"]) for it in found[-2:]] == [
        ("UpdateShardCount `scaled-2`", "failed", None),
        ("DeleteStream `scaled-2`", "failed", None),
    ]
    arn = site.nodes.kinesis(1, site.nodes.admin).describe_stream_summary(StreamName="scaled")
    with pytest.raises(ClientError, match="may not begin"):
        kinesis.register_stream_consumer(
            StreamARN=arn["StreamDescriptionSummary"]["StreamARN"], ConsumerName="__tidelog.End.1"
        )


def test_writes_and_another_credentials_group_are_refused_in_the_trail(site: Site) -> None:
    topic = site.create("guarded", 1)
    site.nodes.tidelog("consume", topic, "--group", "billing", "--until-end")
    login = site.nodes.issue("analyst", "--consume", topic)
    assert tidelog_as(site, "analyst", "consume", topic, "--group", "billing", "--until-end").returncode
    for stream in topic, "unseen":
        assert f"admin:{stream}" in tidelog_as(site, "analyst", "stream", "delete", stream).stderr
    producer = Producer(site.settings(credential=login) | {"log_level": 0})
    producer.produce(topic, "forged")
    producer.flush(60)
    expected = {
        ("native", "use a group or a transactional id", "refused"),
        ("native", "delete stream `guarded`", "refused"),
        ("native", "delete stream `unseen`", "refused"),
        ("kafka", "Produce `guarded`", "refused"),
    }
    wait_for(lambda: expected <= set(summary(site, "analyst")), lambda: summary(site, "analyst"), 60)


def fail_to_log_in(site: Site, login: Login) -> None:
    """Once on each port."""
    saved = (site.nodes.secrets / "admin.toml").read_text()
    for ours, theirs in zip(site.nodes.admin, login, strict=True):
        saved = saved.replace(ours, theirs)
    (site.nodes.secrets / "guess.toml").write_text(saved)
    assert tidelog_as(site, "guess", "stream", "list").returncode
    with pytest.raises(KafkaException):
        admin_client(site, login).list_topics(timeout=2)
    with pytest.raises(ClientError):
        site.nodes.kinesis(0, login).list_streams()
    with pytest.raises(urllib.error.HTTPError, match="401"):
        scrape_secured(site.nodes, login)


def test_failed_logins_on_every_port_are_there_without_their_secrets(site: Site) -> None:
    (user, password), guess = site.nodes.issue("target", "--monitor"), secrets.token_hex(32)
    revoked = site.nodes.issue("revoked", "--monitor")
    site.nodes.tidelog("credential", "revoke", revoked[0])
    for login in (user, guess), (password[:32], guess), revoked:
        fail_to_log_in(site, login)

    def ports(holder: str | None) -> set[str]:
        return {it["port"] for it in entries(site, holder) if it["outcome"] in ("login_failed", "refused")}

    for holder in "target", None, "revoked":
        wait_for(lambda it=holder: len(ports(it)) == 4, lambda it=holder: f"{it}: {ports(it)}", 60)
    kept = site.nodes.tidelog("consume", "@audit", "--until-end")
    kept += "".join(Path(node["log"]).read_text() for node in site.nodes.nodes)
    assert not [it for it in (password[:32], guess, revoked[1], site.nodes.admin[1]) if it in kept]


def test_nobody_alters_it_and_only_those_who_are_given_it_read_it(site: Site) -> None:
    site.nodes.issue("everything", "--produce", "*", "--consume", "*", "--admin", "**")
    site.nodes.issue("siem", "--consume", "@audit", "--produce", "*")
    for holder in "admin", "everything", "siem":
        forger = [site.nodes.secrets / f"{holder}.toml"]
        with pytest.raises(Exception, match="exit status"):
            site.nodes.tidelog("produce", "@audit", "--credentials", *forger, input="van forged\n")
        for change in ["delete"], ["configure", "--retention", "1s"], ["create"]:
            why = tidelog_as(site, holder, "stream", *change, "@audit").stderr
            assert "only the nodes" in why or (holder == "everything" and "lacks the right" in why)
    assert "lacks the right" in tidelog_as(site, "everything", "audit").stderr
    lines = tidelog_as(site, "siem", "consume", "@audit", "--group", "siem", "--until-end", "--json").stdout
    values = [json.loads(it["value"]) for it in map(json.loads, lines.splitlines()) if "value" in it]
    assert {"asked", "done", "refused"} <= {it["outcome"] for it in values}
    assert "@audit" not in site.nodes.tidelog("stream", "list") and "siem" in site.nodes.tidelog(
        "group", "list"
    )


def test_a_flood_is_counted_and_the_trail_outlasts_each_node_and_a_restore(archiving: Site) -> None:
    site, nodes = archiving, archiving.nodes
    login = nodes.issue("flooder", "--monitor")
    with closing(nodes.kinesis(0, login)) as flooder:
        for number in range(500):
            with suppress(ClientError):
                flooder.describe_stream(StreamName=f"guess-{number % 400}")
    nodes.dying.append(os.pidfd_open(nodes.nodes[0]["pid"]))
    os.kill(nodes.nodes[0]["pid"], signal.SIGTERM)
    nodes.up()
    for node in range(3):
        nodes.tidelog("stream", "create", f"payroll-{node}")
        nodes.kinesis(node, nodes.admin).delete_stream(StreamName=f"payroll-{node}")
        nodes.kill(node)
        assert ("kinesis", f"delete stream `payroll-{node}`", "done") in summary(site, "admin")
        nodes.up()
        wait_for(lambda: not nodes.json("status")[0]["problems"], lambda: "it is not healthy")
    flood = entries(site, "flooder")
    assert len(flood) < 350 and sum(it["count"] for it in flood) == 500

    before = nodes.json("audit")
    last = nodes.led_partitions("@audit")[0]["id"]
    nodes.reshard("roll", "@audit", last)

    def is_archived() -> bool:
        partitions = nodes.json("stream", "describe", "@audit", "--lineage")[0]["partitions"]
        return any(it["id"] == last and it.get("archived") for it in partitions)

    wait_for(is_archived, lambda: "it is not archived")
    nodes.tidelog("cluster", "down", "--dir", nodes.folder / "data")
    for node in nodes.nodes:
        shutil.rmtree(node["dir"])
    nodes.environment["TIDELOG_RUN_DIR"], nodes.up_flags[0] = tempfile.mkdtemp(dir=site.folder), "--restore"
    nodes.up()
    nodes.tidelog("stream", "create", "afterwards")
    after = nodes.json("audit")
    assert after[: len(before)] == before
    assert {"restore the cluster", "create stream `afterwards`"} <= {
        it["action"] for it in after[len(before) :]
    }
