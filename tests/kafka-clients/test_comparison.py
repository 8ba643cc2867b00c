"""The same requests to tidelog and to Apache Kafka. docs/kafka-differences.md lists what differs."""

import dataclasses
import shutil
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest
from comparison import apache, cluster, groups, reads, rights, topics, transactions, writes  # noqa: F401
from comparison.codec import Message, is_among, schema
from comparison.differences import Difference, compare, listed
from comparison.side import CASES, Case, Side, System
from confluent_kafka import Consumer, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic
from nodes import Nodes, SecuredNodes
from programs import wait_for

APIS = sorted({case.api for case in CASES})
CASES_AT_ONCE = 4
TOPIC, GROUP, LITERAL, READ, ALLOW = 2, 3, 3, 3, 3


@pytest.fixture(scope="module")
def kafka(tmp_path_factory: pytest.TempPathFactory) -> Iterator[System]:
    def for_consumer_of(names: list[str]) -> System:
        right = dict(Principal=f"User:{apache.USER[0]}", Host="*", Operation=READ, PermissionType=ALLOW)
        wanted = [
            right | dict(ResourceType=kind, ResourceName=name, ResourcePatternType=LITERAL)
            for kind, name in [(GROUP, "*"), *((TOPIC, it) for it in names)]
        ]
        with Side(system) as admin:
            admin.prepare("CreateAcls", 3, Creations=wanted)
        return System([secured_port], login=apache.USER)

    folder = tmp_path_factory.mktemp("kafka")
    with apache.broker(folder) as (port, secured_port):
        system = System([port], for_consumer_of=for_consumer_of)
        with Side(system) as side:
            # It makes its coordinators when they are first asked for.
            for kind in (0, 1):
                side.prepare("FindCoordinator", 3, Key="first", KeyType=kind)
            side.prepare("OffsetFetch", 4, GroupId="first")
            side.prepare("InitProducerId", 4, TransactionalId="first", TransactionTimeoutMs=1000)
        yield system
    shutil.rmtree(folder)


def ports_of(nodes: Nodes) -> list[int]:
    return [int(node["kafka"].rpartition(":")[2]) for node in nodes.nodes]


@pytest.fixture(scope="module")
def tidelog(nodes: Nodes) -> System:
    return System(ports_of(nodes))


@pytest.fixture(scope="module")
def secured(secured_nodes: SecuredNodes) -> System:
    def for_consumer_of(names: list[str]) -> System:
        flags = [word for name in names for word in ("--consume", name)]
        return dataclasses.replace(system, login=secured_nodes.issue(uuid.uuid4().hex, *flags))

    system = System(ports_of(secured_nodes), secured_nodes.authority, secured_nodes.admin, for_consumer_of)
    return system


def advertised(system: System) -> dict[int, range]:
    with Side(system) as side:
        served = side.call("ApiVersions", 0)["ApiKeys"]
    return {it["ApiKey"]: range(it["MinVersion"], it["MaxVersion"] + 1) for it in served}


def test_every_request_that_is_advertised_has_a_case(tidelog: System) -> None:
    assert advertised(tidelog).keys() == {schema(f"{api}Request")["apiKey"] for api in APIS}
    assert {row.api for row in listed()} <= set(APIS)


@pytest.mark.parametrize("api", APIS)
def test_answers_differ_only_as_listed(api: str, kafka: System, tidelog: System, secured: System) -> None:
    def play(case: Case, version: int, system: System) -> dict[str, Message]:
        with Side(system, api, version, f"{api}-{case.play.__name__}-{version}") as side:
            case.play(side)
            return side.transcript()

    request = schema(f"{api}Request")
    versions = advertised(tidelog)[request["apiKey"]]
    assert set(versions) <= set(advertised(kafka)[request["apiKey"]])
    # Both list versions of Produce that neither serves, since older librdkafka looks for them.
    versions = [it for it in versions if is_among(it, request["validVersions"])]
    with ThreadPoolExecutor(CASES_AT_ONCE) as pool:
        plays = [
            (version, [pool.submit(play, case, version, it) for it in (kafka, ours)])
            for case in CASES
            if case.api == api
            for ours in [secured if case.is_secured else tidelog]
            for version in versions
        ]
    found: dict[Difference, set[int]] = {}
    for version, both in plays:
        theirs, ours = (it.result() for it in both)
        assert theirs.keys() == ours.keys()
        for label in theirs:
            for difference in compare(theirs[label], ours[label]):
                found.setdefault(Difference(api, label, *difference), set()).add(version)

    rows = [row for row in listed() if row.api == api]
    complaints = [
        f"not listed: {' | '.join(it)} (versions {sorted(at)})"
        for it, at in found.items()
        if not any(row.covers(it) for row in rows)
    ]
    complaints += [
        f"listed, but not so: {' | '.join(row)}" for row in rows if not any(map(row.covers, found))
    ]
    if complaints:
        pytest.fail("\n".join(["request | case | field | Kafka | tidelog", *complaints]), pytrace=False)


@pytest.mark.parametrize("name", ["kafka", "tidelog"])
def test_a_committed_reader_from_the_end_can_begin_inside_a_transaction(
    name: str, request: pytest.FixtureRequest
) -> None:
    """It begins at the first record of the open transaction, whatever lies around that."""
    system: System = request.getfixturevalue(name)
    settings = {"bootstrap.servers": f"127.0.0.1:{system.ports[0]}"}
    admin, topic = AdminClient(settings), "halves"
    admin.create_topics([NewTopic(topic, 1)])[topic].result(60)
    payer, slow = (Producer(settings | {"transactional.id": f"halves-{it}"}) for it in ("payer", "slow"))
    for producer in (payer, slow):
        producer.init_transactions(60)
        producer.begin_transaction()
    for producer, value in [
        (payer, "debit"),
        (slow, "slow"),
        (payer, "credit"),
        (Producer(settings), "earlier"),
    ]:
        producer.produce(topic, value, "van")
        assert producer.flush(60) == 0
    payer.commit_transaction(60)

    consumer, slot = Consumer(settings | {"group.id": topic}), TopicPartition(topic, 0)
    # Markers are written after a commit is answered.
    wait_for(lambda: consumer.get_watermark_offsets(slot, 60)[1] > 0, lambda: "the commit has no marker")
    consumer.assign([TopicPartition(topic, 0, consumer.get_watermark_offsets(slot, 60)[1])])
    slow.commit_transaction(60)
    assert [it.value() for it in consumer.consume(3, 60)] == [b"slow", b"credit", b"earlier"]
    consumer.close()


def test_a_topic_takes_all_that_kafka_lists_by_default_and_reads_it_back(kafka: System, nodes: Nodes) -> None:
    def configs_of(side: Side, only_set: bool = False) -> dict[str, str]:
        resource = dict(ResourceType=TOPIC, ResourceName=side.name, ConfigurationKeys=None)
        (result,) = side.prepare("DescribeConfigs", 4, Resources=[resource])["Results"]
        return {
            it["Name"]: it["Value"] for it in result["Configs"] if it["ConfigSource"] == 1 or not only_set
        }

    with Side(kafka, name="moving-in") as theirs:
        theirs.topic()
        configs = configs_of(theirs)
    configs |= {"min.insync.replicas": "2", "remote.storage.enable": "true", "local.retention.ms": "3600000"}
    of_kafka_3 = {"message.format.version": "3.0-IV1", "message.downconversion.enable": "true"}
    configs |= of_kafka_3 | {"message.timestamp.difference.max.ms": str(2**63 - 1)}
    with Side(System(ports_of(nodes)), name="moving-in") as ours:
        ours.topic(4, configs=configs)
        nodes.reshard("roll", ours.name, nodes.led_partitions(ours.name)[0]["id"])
        assert len(configs) > 30 and configs_of(ours, only_set=True) == configs
        nodes.tidelog("stream", "configure", ours.name, "--retention", "1h")
        assert configs_of(ours, only_set=True) == configs | {"retention.ms": "3600000"}
        only_one = dict(
            ResourceType=TOPIC, ResourceName=ours.name, Configs=[dict(Name="flush.ms", Value="5")]
        )
        ours.prepare("AlterConfigs", 2, Resources=[only_one])
        assert configs_of(ours, only_set=True) == {"flush.ms": "5"}
