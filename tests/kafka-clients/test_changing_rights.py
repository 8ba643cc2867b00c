"""Rights change under running clients, by the command line and by Kafka's ACLs."""

import subprocess
import threading
from contextlib import closing

import pytest
from confluent_kafka import Consumer, KafkaError, KafkaException, Message, Producer, TopicPartition
from nodes import PROGRAM
from programs import JAVA, Site, wait_for
from test_failover import paused
from test_group_owners import tidelog_as

DENIED = KafkaError.TOPIC_AUTHORIZATION_FAILED


@pytest.fixture
def site(secured_site: Site) -> Site:
    return secured_site


def rights_of(site: Site, name: str) -> set[str]:
    (listed,) = (it for it in site.nodes.json("credential", "list") if it["name"] == name)
    return {*listed["grants"], *(f"groups:{it}" for it in listed["groups"])}


def test_running_readers_get_nothing_that_is_written_after_a_withdrawal(site: Site) -> None:
    topic = site.create("fleet.eu.readings", 2)
    login = site.nodes.issue("region", "--describe", topic)
    assert "lacks the right" in tidelog_as(site, "region", "consume", topic, "--until-end").stderr
    site.nodes.tidelog("credential", "grant", login[0], "--consume", "fleet.eu.*")
    site.nodes.produce(topic, [("van", "before")])
    native = site.start(
        "native", PROGRAM, "consume", topic, "--credentials", site.nodes.secrets / "region.toml"
    )
    settings = {"group.id": "region", "enable.auto.commit": False, "log_level": 0}
    with closing(Consumer(site.settings(credential=login) | settings)) as kafka:
        kafka.assign([TopicPartition(topic, slot, 0) for slot in (0, 1)])
        assert kafka.poll(60).value() == b"before"
        wait_for(native.lines, native.complaint)

        site.nodes.tidelog("credential", "withdraw", login[0], "--consume", "fleet.eu.*")
        site.nodes.produce(topic, [("van", "after")])
        assert kafka.poll(60).error().code() == DENIED
        assert native.process.wait(60) == 1 and "lacks the right" in native.complaint()
        assert native.output.read_text().split() == ["van", "before"]

        site.nodes.tidelog("credential", "grant", login[0], "--consume", topic)
        while (message := kafka.poll(60)).error():
            pass
        assert message.value() == b"after"


def test_no_record_that_is_denied_is_stored_while_rights_and_partitions_change(site: Site) -> None:
    topic = site.create("flapping", 8)
    login = site.nodes.issue("flapping", "--describe", topic)
    outcomes: dict[str, int] = {}
    is_over = threading.Event()

    def note(error: KafkaError | None, message: Message) -> None:
        outcomes[message.value().decode()] = error.code() if error else 0

    def write() -> None:
        settings = {"retries": 0, "linger.ms": 0, "log_level": 0, "queue.buffering.max.messages": 500}
        producer, number = Producer(site.settings(credential=login) | settings), 0
        while not is_over.is_set():
            try:
                producer.produce(topic, str(number := number + 1), f"van-{number % 50}", on_delivery=note)
            except (BufferError, KafkaException):
                producer.poll(0.01)
            producer.poll(0.0005)
        producer.flush(60)

    writer = threading.Thread(target=write)
    writer.start()
    try:
        for turn in range(8):
            verb, awaited = ("withdraw", DENIED) if turn % 2 else ("grant", 0)
            site.nodes.tidelog("credential", verb, login[0], "--produce", topic)
            seen = len(outcomes)
            wait_for(lambda it=awaited, at=seen: it in list(outcomes.values())[at:], lambda: "no change")
            site.nodes.reshard("roll", topic, site.nodes.led_partitions(topic)[0]["id"])
    finally:
        is_over.set()
        writer.join()
    stored = [line.split()[1] for line in site.nodes.tidelog("consume", topic, "--until-end").splitlines()]
    assert len(stored) == len(set(stored)) and not [it for it in stored if outcomes[it] == DENIED]
    assert {value for value, code in outcomes.items() if code == 0} <= set(stored)


def test_kafkas_own_tool_grants_lists_and_withdraws(site: Site) -> None:
    user, _ = site.nodes.issue("team", "--monitor")
    properties = site.folder / "admin.properties"
    properties.write_text("".join(f"{name}={it}\n" for name, it in site.settings("java").items()))

    def acls(*words: str) -> str:
        tool = ["org.apache.kafka.tools.AclCommand", "--bootstrap-server", site.bootstrap]
        program = site.start("acls", *JAVA, *tool, "--command-config", properties, *words)
        return program.finish().output.read_text()

    whom = ["--allow-principal", f"User:{user}", "--topic", "team.", "--resource-pattern-type", "prefixed"]
    acls("--add", *whom, "--producer", "--consumer", "--group", "bills")
    rights = {f"{it}:team.*" for it in ["produce", "consume", "describe", "create"]} | {"groups:bills*"}
    assert rights_of(site, "team") == rights
    assert tidelog_as(site, "team", "stream", "create", "team.trips").returncode == 0
    assert "lacks the right" in tidelog_as(site, "team", "stream", "delete", "team.trips").stderr
    assert acls("--list", "--principal", f"User:{user}").count("permissionType=ALLOW") == len(rights)
    acls("--remove", "--force", *whom, "--operation", "Write")
    assert rights_of(site, "team") == rights - {"produce:team.*"}
    acls("--add", "--allow-principal", f"User:{user}", "--topic", "*", "--operation", "All")
    assert "lacks the right" in tidelog_as(site, "team", "credential", "list").stderr
    assert ("kafka", f"withdraw produce:team.* from credential {user}") in {
        (it["port"], it["action"]) for it in site.nodes.json("audit")
    }


def test_a_bad_change_changes_nothing_and_a_withdrawal_names_a_node_that_has_not_heard(site: Site) -> None:
    user, _ = site.nodes.issue("fixed", "--consume", "fleet.*,trips")
    for words, why in {
        ("withdraw", user, "--consume", "trips,fleet.eu"): "does not list consume:fleet.eu",
        ("grant", user, "--produce", ",".join(f"s{n}" for n in range(99))): "at most 100",
        ("grant", user): "required",
        ("grant", "abc", "--produce", "s"): "there is no credential",
        ("withdraw", site.nodes.admin[0], "--admin", "*"): "never change",
    }.items():
        assert why in tidelog_as(site, "admin", "credential", *words).stderr
    assert "lacks the right" in tidelog_as(site, "fixed", "credential", "grant", user, "--admin", "*").stderr
    assert rights_of(site, "fixed") == {"consume:fleet.*", "consume:trips"}

    awake = ["--cluster", site.nodes.nodes[0]["listen"]]
    with paused(site.nodes.nodes[2]):
        site.nodes.tidelog("credential", "grant", user, "--produce", "trips", *awake)
        words = ["credential", "withdraw", user, "--consume", "trips", "--timeout", "8", *awake]
        refusal: subprocess.CompletedProcess[str] = tidelog_as(site, "admin", *words)
    assert refusal.returncode and site.nodes.nodes[2]["listen"] in refusal.stderr
    assert rights_of(site, "fixed") == {"consume:fleet.*", "produce:trips"}
