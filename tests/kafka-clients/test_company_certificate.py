"""The Kafka and HTTP ports show a company's own certificate, which is renewed while the node runs."""

import re
import shutil
import socket
import ssl
import subprocess
from pathlib import Path

from confluent_kafka import Producer
from nodes import PROGRAM, SecuredNodes
from programs import Site, wait_for


def certify(folder: Path, name: str, *more: object) -> None:
    files = ["-keyout", folder / f"{name}.key", "-out", folder / f"{name}.pem"]
    command = [
        "openssl",
        "req",
        "-x509",
        "-newkey",
        "rsa:2048",
        "-nodes",
        "-subj",
        f"/CN={name}",
        *files,
        *more,
    ]
    subprocess.run(list(map(str, command)), check=True, capture_output=True)


def test_it_is_shown_and_renewed_and_a_bad_pair_changes_nothing(tmp_path: Path) -> None:
    certify(tmp_path, "company")
    signed = ["-CA", tmp_path / "company.pem", "-CAkey", tmp_path / "company.key"]
    signed += ["-addext", "basicConstraints=CA:FALSE"]
    certify(tmp_path, "other", *signed, "-addext", "subjectAltName=DNS:other.example")
    signed += ["-addext", "subjectAltName=IP:127.0.0.1"]
    for name, days in ("old", 2), ("new", 20):
        certify(tmp_path, name, *signed, "-days", days)
    chain, key = (shutil.copy(tmp_path / f"old.{it}", tmp_path / f"live.{it}") for it in ("pem", "key"))
    nodes = SecuredNodes(tmp_path / "nodes")
    wrong = [*nodes.node_flags, "--client-certificate", chain, "--client-key", tmp_path / "new.key"]
    refusal = subprocess.run(
        [PROGRAM, "node", "--dir", tmp_path / "unused", *wrong], capture_output=True, text=True
    )
    assert "does not go with" in refusal.stderr and not (tmp_path / "unused").exists()

    nodes.count, nodes.authority = 1, str(tmp_path / "company.pem")
    nodes.node_flags += ["--client-certificate", chain, "--client-key", key]
    with nodes, Site(nodes, tmp_path) as site:
        trust = ssl.create_default_context(cafile=nodes.authority)
        trust.verify_flags &= ~ssl.VERIFY_X509_STRICT

        def shown() -> set[str]:
            names = set()
            for host, port in (nodes.nodes[0][it].split(":") for it in ("kafka", "http")):
                with trust.wrap_socket(
                    socket.create_connection((host, int(port))), server_hostname=host
                ) as link:
                    names.add(link.getpeercert()["subject"][0][0][1])
            return names

        def metric(name: str) -> int:
            login, url = ":".join(nodes.admin), f"{nodes.url()}/metrics"
            command = ["curl", "-s", "--noproxy", "*", "--cacert", nodes.authority, "-u", login, url]
            page = subprocess.run(command, check=True, capture_output=True, text=True).stdout
            return int(re.findall(rf"^tidelog_{name} (\d+)$", page, re.MULTILINE)[0])

        topic, producer = site.create("readings", 1, "--replicas", 1), Producer(site.settings())
        producer.produce(topic, "before", "van")
        assert producer.flush(60) == 0 and shown() == {"old"}
        expiry = metric("certificate_expiry_timestamp_seconds")

        shutil.copy(tmp_path / "new.pem", chain)
        wait_for(lambda: metric("identity_file_rejected"), lambda: "half of a renewal is not reported")
        assert shown() == {"old"}
        shutil.copy(tmp_path / "new.key", key)
        wait_for(
            lambda: shown() == {"new"} and not metric("identity_file_rejected"), lambda: "it is not renewed"
        )
        assert metric("certificate_expiry_timestamp_seconds") > expiry + 17 * 86_400

        for source, live in ("other.key", key), ("other.pem", chain):
            shutil.copy(tmp_path / source, live)
        log = Path(nodes.nodes[0]["log"])
        wait_for(lambda: "does not name 127.0.0.1" in log.read_text(), lambda: "another host's is taken", 60)
        assert shown() == {"new"}

        producer.produce(topic, "after", "van")
        assert producer.flush(60) == 0
        nodes.kinesis(0, nodes.admin).put_record(StreamName=topic, PartitionKey="van", Data=b"last")
        assert nodes.tidelog("consume", topic, "--until-end").split()[1::2] == ["before", "after", "last"]
