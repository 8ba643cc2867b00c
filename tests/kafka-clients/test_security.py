"""SASL over TLS, with tidelog's credentials and their rights."""

import secrets

import pytest
from confluent_kafka import KafkaException
from confluent_kafka.admin import AdminClient, NewTopic
from programs import Site, read, wait_for


@pytest.fixture
def site(secured_site):
    return secured_site


def first_line(program):
    wait_for(program.lines, program.complaint)
    return program.lines()[0]


@pytest.mark.parametrize("client", ["java", "confluent", "franz"])
def test_a_credential_writes_or_reads_its_own_topic(site, client):
    topic = site.create(client, 4)
    producing = site.nodes.issue(f"{client}-producer", "--produce", topic)
    consuming = site.nodes.issue(f"{client}-consumer", "--consume", topic)
    reader = site.client(client, "read", topic, credential=consuming)
    writer = site.client(client, "write", topic, credential=producing)
    writer.send(f"van-{n} reading" for n in range(100))
    assert sorted(writer.finish().records()) == sorted(read(reader, 100))


def test_a_credential_can_do_no_more(site):
    ours, theirs = site.create("ours", 1), site.create("theirs", 1)
    producing = site.nodes.issue("producer", "--produce", ours)
    consuming = site.nodes.issue("consumer", "--consume", ours)
    site.nodes.produce(ours, [("van", "secret")])
    for mode, topic, credential in [
        ("write", theirs, producing),
        ("write", ours, consuming),
        ("read", theirs, consuming),
        ("read", ours, producing),
    ]:
        program = site.client("franz", mode, topic, credential=credential)
        program.send(["van forged"])
        assert "AUTHORIZATION_FAILED" in first_line(program), (mode, topic)

    admin = AdminClient(site.settings(credential=producing))
    for futures in [admin.create_topics([NewTopic("more", 1)]), admin.delete_topics([ours])]:
        with pytest.raises(KafkaException, match="TOPIC_AUTHORIZATION_FAILED"):
            next(iter(futures.values())).result(60)
    assert theirs not in admin.list_topics(timeout=60).topics
    assert [it["value"] for it in site.nodes.json("consume", ours, "--until-end") if "key" in it] == [
        "secret"
    ]


def test_a_wrong_password_is_refused(site):
    user, _ = site.nodes.admin
    reader = site.client("java", "read", "any", credential=(user, "00" * 32))
    assert "SaslAuthenticationException" in reader.finish().complaint()


def test_tls_alone_is_not_enough(site):
    admin = AdminClient(site.settings() | {"security.protocol": "SSL"})
    with pytest.raises(KafkaException):
        admin.list_topics(timeout=2)


def test_a_revoked_credential_stops_working(site):
    topic = site.create("revoked", 1)
    credential = site.nodes.issue("revoked", "--produce", topic, "--consume", topic)
    writer, reader = (site.client("franz", it, topic, credential=credential) for it in ["write", "read"])
    writer.send(["van before"])
    read(reader, 1)
    site.nodes.tidelog("credential", "revoke", credential[0])

    def has_failed(program):
        writer.send(["van after"])
        return "_FAILED" in program.lines()[-1]

    wait_for(lambda: has_failed(writer) and has_failed(reader), lambda: writer.lines() + reader.lines())
    newcomer = site.client("java", "read", topic, credential=credential)
    assert "SaslAuthenticationException" in newcomer.finish().complaint()


@pytest.mark.parametrize("client", ["java", "confluent", "franz"])
def test_a_client_that_overdraws_its_quotas_loses_and_repeats_nothing(site, client):
    topic = site.create(f"{client}-quota", 4)
    quotas = ["--write-quota", "200kB", "--read-quota", "200kB"]
    tenant = site.nodes.issue(f"{client}-tenant", "--admin", topic, *quotas)
    writer = site.client(client, "write", topic, credential=tenant)
    writer.send(f"van-{n} {secrets.token_hex(500)}" for n in range(800))
    written = writer.finish().records()
    reader = site.client(client, "read", topic, credential=tenant)
    assert len(written) == 800 and sorted(written) == sorted(read(reader, 800))


@pytest.mark.parametrize(
    ("client", "bits"), [("java", 256), ("java", 512), ("confluent", 256), ("confluent", 512), ("franz", 512)]
)
def test_scram_takes_a_credentials_secret_and_no_other(site: Site, client: str, bits: int) -> None:
    topic = site.create(f"scram-{client}-{bits}", 1)
    user, password = site.nodes.issue(topic, "--produce", topic)

    def write(secret: str):
        settings = site.settings(client, (user, secret)) | {"sasl.mechanism": f"SCRAM-SHA-{bits}"}
        settings = {name: it.replace("plain.Plain", "scram.Scram") for name, it in settings.items()}
        writer = site.client(client, "write", topic, settings, (user, secret))
        writer.send([f"van {secret}"])
        return writer

    def failures() -> list[dict]:
        return [it for it in site.nodes.json("audit") if it["credential"] == topic]

    write(secrets.token_hex(32))
    wait_for(failures, lambda: "no login has failed")
    assert {it["outcome"] for it in failures()} == {"login_failed"}
    assert len(write(password).finish().records()) == 1
    assert site.nodes.tidelog("consume", topic, "--until-end").split() == ["van", password]
