"""A write quota holds no request until its client gives up, and is not spent on one that it has."""

import struct
import time

import pytest
from by_hand import Connection, batch
from confluent_kafka import Producer
from programs import Site, wait_for
from test_known_issues import WrongLog


def values(site: Site, topic: str) -> list[str]:
    return [it["value"] for it in site.nodes.json("consume", topic, "--until-end") if "value" in it]


def overdraw(connection: Connection, topic: str) -> None:
    """Leaves a quota of 1 kB with a debt of minutes."""

    def is_throttled() -> bool:
        connection.begin_produce(topic, batch("x" * 500_000))
        return int.from_bytes(connection.receive()[-4:]) > 0

    wait_for(is_throttled, lambda: "the quota does not hold")


def test_requests_that_were_hung_up_on_use_up_no_quota(secured_site: Site) -> None:
    site, topic = secured_site, secured_site.create("abandoned", 1)
    tenant = site.nodes.issue("abandoning", "--produce", topic, "--write-quota", "10kB")
    live, *others = (Connection(site.nodes, credential=tenant) for _ in range(8))
    time.sleep(1)
    assert live.produce(topic, batch("x" * 50_000))[0] == 0
    for other in others:
        other.begin_produce(topic, batch("y" * 200_000))
    time.sleep(0.2)
    for other in others:
        other.answers.close()
        other.socket.close()
    # They are worth over two minutes, and its socket waits for one.
    assert live.produce(topic, batch("last"))[0] == 0


def test_a_backlog_that_outlasts_librdkafkas_timeout_is_stored_once_and_in_order(secured_site: Site) -> None:
    site, topic, told = secured_site, secured_site.create("backlog", 1), []
    tenant = site.nodes.issue("backlogged", "--produce", topic, "--write-quota", "100kB")
    settings = {"request.timeout.ms": 9000, "socket.timeout.ms": 9000, "batch.size": 20_000}
    producer = Producer(site.settings(credential=tenant) | settings | {"error_cb": told.append})
    sent = [f"{it:01000}" for it in range(2000)]
    for value in sent:
        producer.produce(topic, value, "van-7", on_delivery=lambda error, _: error and told.append(error))
    assert (producer.flush(200), told) == (0, [])
    assert values(site, topic) == sent


def test_a_quota_holds_no_request_of_javas_past_its_timeout_and_charges_for_each(secured_site: Site) -> None:
    site, topic = secured_site, secured_site.create("held", 1)
    tenant = site.nodes.issue("held", "--produce", topic, "--write-quota", "1kB")
    java = Connection(site.nodes, credential=tenant).name_library("apache-kafka-java")
    time.sleep(1)
    sent = [str(it) * 100_000 for it in range(7)]
    for value in sent:
        java.begin_produce_many(topic, {0: batch(value)}, timeout_ms=2000)
    for count in range(1, 7):
        error, *_, pause_ms = struct.unpack(">hqqi", java.receive()[-22:])
        assert error == 0 and pause_ms > 100_000 * count - 60_000
    # No client has a sixth in flight before it hears of its pause.
    time.sleep(2)
    assert values(site, topic) == sent[:6]


def test_a_backlog_that_outlasts_javas_timeout_is_stored_once_and_in_order(secured_site: Site) -> None:
    site, topic = secured_site, secured_site.create("javas-backlog", 1)
    tenant = site.nodes.issue("javas", "--produce", topic, "--write-quota", "10kB")
    settings = {"enable.idempotence": "false", "request.timeout.ms": 9000, "linger.ms": 0, "retries": 0}
    writer = site.client("java", "write", topic, settings, tenant)
    writer.send(["van-7 0"])
    wait_for(writer.lines, writer.complaint)
    for node in range(3):
        assert Connection(site.nodes, node, tenant).produce(topic, batch("x" * 140_000))[0] == 0
    writer.send(f"van-7 {it}" for it in range(1, 100))
    assert len(writer.finish().records()) == 100
    assert [it for it in values(site, topic) if it.isdigit()] == list(map(str, range(100)))


def test_a_client_that_may_not_pause_gets_no_loan(secured_site: Site) -> None:
    site, topic = secured_site, secured_site.create("not-lent", 1)
    tenant = site.nodes.issue("not-lent", "--produce", topic, "--write-quota", "1kB")
    unknown = Connection(site.nodes, credential=tenant)
    time.sleep(1)
    assert unknown.produce(topic, batch("x" * 100_000))[0] == 0
    unknown.begin_produce_many(topic, {0: batch("next")}, timeout_ms=1000)
    time.sleep(2)
    assert len(values(site, topic)) == 1


def test_librdkafkas_small_requests_do_not_each_wait_out_a_large_one(secured_site: Site) -> None:
    """It sends one for each slot. When they timed out, it sent stored records again."""
    site, topic = secured_site, secured_site.create("light", 1)
    tenant = site.nodes.issue("light", "--produce", topic, "--write-quota", "1kB")
    heavy, light = (Connection(site.nodes, credential=tenant) for _ in range(2))
    light.name_library("librdkafka")
    overdraw(heavy, topic)
    assert [light.produce(topic, batch(str(it)))[0] for it in range(20)] == [0] * 20
    light.begin_produce(topic, batch("y" * 100_000))
    time.sleep(1)
    assert values(site, topic)[-1] == "19"


KAFKAJS = """
    const [broker, topic, username, password, ca] = process.argv.slice(1);
    const ssl = { ca: [require("fs").readFileSync(ca)] }, sasl = { mechanism: "plain", username, password };
    const timeouts = { connectionTimeout: 30000, authenticationTimeout: 30000 };
    // After a refusal it asks any broker for metadata, and may first sit out that one's pause of minutes.
    const logCreator = () => ({ log }) => {
      if (log.message.startsWith("Response Produce")) console.log(log.error), process.exit();
    };
    const kafka = new (require("kafkajs").Kafka)({ brokers: [broker], logCreator, ssl, sasl, ...timeouts });
    const producer = kafka.producer({ retry: { retries: 0 } });
    const send = (value, timeout) => producer.send({ topic, timeout, messages: [{ key: "van", value }] });
    producer.connect().then(async () => {
      await send("reading", 1000).catch((it) => console.log(it.message));
      process.exit();
    });"""


def test_kafkajs_is_refused_what_its_quota_would_hold_beyond_its_timeout(secured_site: Site) -> None:
    """It would give the request up and stay connected, so its retry would be stored too."""
    site, topic = secured_site, secured_site.create("outwaited", 1)
    tenant = site.nodes.issue("outwaited", "--produce", topic, "--write-quota", "1kB")
    clients = [Connection(site.nodes, node, tenant) for node in range(3)]
    for client in clients:
        overdraw(client, topic)
    access = (*tenant, site.settings(credential=tenant)["ssl.ca.location"])
    kafkajs = site.start("kafkajs", "node", "-e", KAFKAJS, site.nodes.nodes[0]["kafka"], topic, *access)
    told = kafkajs.finish().lines()
    site.nodes.tidelog("credential", "quota", tenant[0], "--write-quota", "off")
    assert [it.produce(topic, batch("last"))[0] for it in clients] == [0] * 3
    assert "fewer in-sync replicas" in "".join(told) and "reading" not in values(site, topic)


# It shows a limit: docs/limits.md#a-write-quota-can-double
@pytest.mark.xfail(
    strict=True, raises=WrongLog, reason="no node knows for how long a request has lain unread"
)
def test_known_issue_a_quota_doubles_no_record_of_a_client_that_gives_up_and_stays_connected(
    secured_site: Site,
) -> None:
    """KafkaJS does, with many sends at once."""
    site, topic = secured_site, secured_site.create("unread", 1)
    tenant = site.nodes.issue("unread", "--produce", topic, "--write-quota", "1kB")
    client = Connection(site.nodes, credential=tenant)
    overdraw(client, topic)
    for value in ["earlier"] * 99 + ["reading"]:
        client.begin_produce_many(topic, {0: batch(value)}, timeout_ms=1000)
    time.sleep(1)
    client.begin_produce(topic, batch("reading"))
    site.nodes.tidelog("credential", "quota", tenant[0], "--write-quota", "off")
    assert [client.produced()[0] for _ in range(101)][-1] == 0
    if values(site, topic).count("reading") > 1:
        raise WrongLog
