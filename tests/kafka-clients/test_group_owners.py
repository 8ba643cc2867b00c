"""A group is its owner's alone to join and to commit to, and a right may be a pattern."""

import subprocess
from collections.abc import Callable
from contextlib import closing

import pytest
from confluent_kafka import Consumer, KafkaError, KafkaException, Producer, TopicPartition
from nodes import PROGRAM
from programs import Site, wait_for

Login = tuple[str, str]
#: Each test has a group of either kind that is named after its topic.
Use = Callable[[Site, str, str], bool]


@pytest.fixture
def site(secured_site: Site) -> Site:
    return secured_site


def topic_with_readings(site: Site, name: str) -> str:
    topic: str = site.create(name, 1)
    site.nodes.produce(topic, [("van", f"km {n}") for n in range(10)])
    return topic


def consumer(site: Site, holder: str, group: str, **more: str) -> closing[Consumer]:
    settings = {"group.id": group, "auto.offset.reset": "earliest", "log_level": 0} | more
    return closing(Consumer(site.settings(credential=site.nodes.login(holder)) | settings))


def is_allowed(call: Callable[[], object]) -> bool:
    try:
        call()
    except KafkaException as error:
        assert error.args[0].code() == KafkaError.GROUP_AUTHORIZATION_FAILED, error
        return False
    return True


def commits(site: Site, holder: str, topic: str) -> bool:
    with consumer(site, holder, topic) as client:
        return is_allowed(lambda: client.commit(offsets=[TopicPartition(topic, 0, 1)], asynchronous=False))


def joins_by(protocol: str) -> Use:
    def joins(site: Site, holder: str, topic: str) -> bool:
        site.nodes.produce(topic, [("van", "unread")])
        with consumer(site, holder, topic, **{"group.protocol": protocol}) as client:
            client.subscribe([topic])
            message = client.poll(60)
            assert message
            if error := message.error():
                assert "Group authorization failed" in error.str(), error
            else:
                client.commit(message, asynchronous=False)
            return not error

    return joins


def commits_in_a_transaction(site: Site, holder: str, topic: str) -> bool:
    settings = {"transactional.id": f"{topic}-{holder}", "log_level": 0}
    producer = Producer(site.settings(credential=site.nodes.login(holder)) | settings)
    producer.init_transactions(60)
    producer.begin_transaction()
    with consumer(site, holder, topic) as client:
        offsets, group = [TopicPartition(topic, 0, 1)], client.consumer_group_metadata()
        is_staged = is_allowed(lambda: producer.send_offsets_to_transaction(offsets, group, 60))
    (producer.commit_transaction if is_staged else producer.abort_transaction)(60)
    return is_staged


def tidelog_as(site: Site, holder: str, *args: str) -> subprocess.CompletedProcess[str]:
    command = [PROGRAM, *args, "--credentials", site.nodes.secrets / f"{holder}.toml"]
    return subprocess.run(command, env=site.nodes.environment, capture_output=True, text=True, timeout=120)


def consumes_natively(site: Site, holder: str, topic: str) -> bool:
    run = tidelog_as(site, holder, "consume", topic, "--group", topic, "--until-end")
    assert run.returncode == 0 or "ask for a credential with `--groups`" in run.stderr, run.stderr
    return run.returncode == 0


USES: dict[str, Use] = {
    "commit": commits,
    "classic": joins_by("classic"),
    "consumer": joins_by("consumer"),
    "transaction": commits_in_a_transaction,
    "native": consumes_natively,
}


@pytest.mark.parametrize("way", USES)
def test_a_group_is_its_first_users_until_another_reserves_it(site: Site, way: str) -> None:
    topic = topic_with_readings(site, f"owned-{way}")
    billing, analyst, heir, claimant = (f"{it}-{way}" for it in ["billing", "analyst", "heir", "claimant"])
    rights = ["--consume", f"owned-{way[0]}*", "--produce", topic]

    def allowed(*holders: str) -> list[bool]:
        return [USES[way](site, holder, topic) for holder in holders]

    first, _ = site.nodes.issue(billing, *rights)
    site.nodes.issue(analyst, *rights)
    assert allowed(billing, analyst, "admin", billing) == [True, False, True, True]

    site.nodes.issue(heir, *rights, "--replaces", first)
    site.nodes.tidelog("credential", "revoke", first)
    site.nodes.tidelog(
        "credential", "create", billing, *rights, "--out", site.nodes.secrets / f"new-{billing}.toml"
    )
    assert allowed(analyst, heir, f"new-{billing}") == [False, True, True]

    site.nodes.issue(claimant, *rights, "--groups", f"{topic}*")
    assert allowed(claimant, heir) == [True, False]


@pytest.mark.parametrize("protocol", ["classic", "consumer"])
def test_an_administrator_of_a_groups_topic_takes_no_slot_of_another(site: Site, protocol: str) -> None:
    scratch, readings = (topic_with_readings(site, f"{it}-{protocol}") for it in ["scratch", "readings"])
    tenant, billing, group = f"tenant-{protocol}", f"billing-of-{protocol}", f"bills-{protocol}"
    site.nodes.issue(tenant, "--admin", scratch, "--consume", readings)
    site.nodes.issue(billing, "--consume", "*", "--groups", group)
    for holder in billing, tenant:
        with consumer(site, holder, group) as client:
            client.commit(offsets=[TopicPartition(scratch, 0, 1)], asynchronous=False)
    with consumer(site, tenant, group, **{"group.protocol": protocol}) as client:
        client.subscribe([readings])
        message = client.poll(60)
        assert message and "Group authorization failed" in str(message.error()), "it took billing's slot"


def test_a_reader_sees_the_offsets_that_it_cannot_move(site: Site) -> None:
    topic = topic_with_readings(site, "watched")
    for name in "watched-billing", "watcher":
        site.nodes.issue(name, "--consume", topic)
    assert commits(site, "admin", topic), "an operator sets the offsets for whoever comes next"
    assert commits(site, "watched-billing", topic) and consumes_natively(site, "watched-billing", topic)
    with consumer(site, "watcher", topic) as watcher:
        assert not is_allowed(
            lambda: watcher.commit(offsets=[TopicPartition(topic, 0, 9)], asynchronous=False)
        )
        assert watcher.committed([TopicPartition(topic, 0)], 60)[0].offset == 1
    assert tidelog_as(site, "watcher", "group", "describe", topic, topic).returncode == 0


def test_a_pattern_opens_the_streams_that_match_it_and_no_others(site: Site) -> None:
    site.nodes.issue("region", "--admin", "fleet.eu.*")
    ours, theirs = (topic_with_readings(site, f"fleet.{it}.readings") for it in ["eu", "us"])
    assert len(tidelog_as(site, "region", "consume", ours, "--until-end").stdout.splitlines()) == 10
    assert "lacks the right" in tidelog_as(site, "region", "consume", theirs, "--until-end").stderr
    assert tidelog_as(site, "region", "stream", "create", "fleet.eu.trips").returncode == 0
    with consumer(site, "region", "region") as client:
        wait_for(lambda: ours in client.list_topics(timeout=60).topics, lambda: "it is not listed")
        assert theirs not in client.list_topics(timeout=60).topics
    kinesis = site.nodes.kinesis(0, site.nodes.login("region"))
    kinesis.put_record(StreamName="fleet.eu.trips", Data="1", PartitionKey="van")
    with pytest.raises(kinesis.exceptions.AccessDeniedException):
        kinesis.put_record(StreamName=theirs, Data="1", PartitionKey="van")
    refused = tidelog_as(
        site, "admin", "credential", "create", "odd", "--consume", "fleet.??", "--out", "unused"
    )
    assert "stands for any text" in refused.stderr
