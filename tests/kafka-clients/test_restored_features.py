"""Rights, the audit trail, lag and small reads work on after a restore from a cut."""

import shutil
from contextlib import closing
from pathlib import Path

from confluent_kafka import Consumer, KafkaError, Producer, TopicPartition
from nodes import SecuredNodes
from programs import Site, wait_for
from test_restores import archive

SCRAM = {"sasl.mechanism": "SCRAM-SHA-512", "log_level": 0}


def write(site: Site, login: tuple[str, str], topic: str, numbers: range) -> set[int | None]:
    """Each tenth is a fault. It gives the codes of their errors."""
    producer, codes = Producer(site.settings(credential=login) | SCRAM), set()
    for number in numbers:
        producer.produce(
            topic,
            f'{{"n":{number},"speed":{number % 90}.5}}',
            f"van-{number % 4}",
            headers={"kind": "fault" if number % 10 == 0 else "position"},
            on_delivery=lambda error, _: codes.add(error and error.code()),
        )
    assert producer.flush(120) == 0
    return codes


def numbers(nodes: SecuredNodes, *flags: object) -> list[int]:
    values = [it["value"] for it in nodes.json("consume", "vans", *flags) if "value" in it]
    return [int(it.partition(":")[2].partition(",")[0]) for it in values]


def test_rights_the_trail_lag_and_small_reads_outlast_a_restore_from_a_cut(tmp_path: Path) -> None:
    nodes, store = SecuredNodes(tmp_path / "nodes"), f"file://{tmp_path}/store"
    nodes.up_flags = ["--object-store", store]
    with nodes:
        old = Site(nodes, tmp_path)
        vans, other, last = old.create("vans", 1), old.create("other", 1), old.create("last", 1)
        login = nodes.issue("gateway", "--produce", other)
        nodes.tidelog("credential", "grant", login[0], "--produce", vans)
        nodes.tidelog("credential", "withdraw", login[0], "--produce", other)
        assert write(old, login, vans, range(200)) == {None}
        with closing(Consumer(old.settings() | {"group.id": "billing", "log_level": 0})) as billing:
            billing.commit(offsets=[TopicPartition(vans, 0, 150)], asynchronous=False)
        trail = nodes.json("audit")
        # Commits reach the metadata leader once a period, and so are in the second catalogue from now.
        for _ in range(2):
            nodes.produce(last, [("van", "marks the time")])
            archive(old, last)
        wait_for(lambda: nodes.json("status")[0]["object_store"]["cut_age_ms"] == 0, lambda: "it has no cut")
        nodes.tidelog("cluster", "down", "--dir", nodes.folder / "data")
        shutil.rmtree(nodes.folder / "data")

        nodes.up_flags = ["--restore", store]
        nodes.up()
        new = Site(nodes, tmp_path)
        assert nodes.json("audit")[: len(trail)] == trail
        wait_for(
            lambda: any("restore" in it["action"] for it in nodes.json("audit")), lambda: "it is not noted"
        )
        assert write(new, login, other, range(1)) == {KafkaError.TOPIC_AUTHORIZATION_FAILED}
        assert numbers(nodes, "--key", "van-3", "--last", 2) == [195, 199]
        assert write(new, login, vans, range(200, 204)) == {None}
        assert numbers(nodes, "--key", "van-3", "--last", 3) == [195, 199, 203]
        assert sorted(numbers(nodes, "--header", "kind=fault", "--until-end")) == [*range(0, 201, 10)]

        def group() -> dict[str, object]:
            return nodes.json("group", "describe", vans, "billing")[0]

        wait_for(lambda: group().get("lag") == 54 and group().get("lag_seconds"), group)
