"""The Kubernetes manifest's commands and probes, and the Grafana dashboard's queries, on local processes."""

import http.client
import json
import math
import random
import re
import shutil
import ssl
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

import pytest
import yaml
from nodes import Nodes, SecuredNodes
from test_metrics import TOP, eventually

from cluster import PROGRAM
from ports import free_ports


def get(connection: http.client.HTTPConnection, path: str) -> tuple[int, bytes]:
    try:
        connection.request("GET", path)
        response = connection.getresponse()
        return response.status, response.read()
    except OSError:
        return 0, b""
    finally:
        connection.close()


class Pod:
    """The first pod of a StatefulSet, with an address on loopback and folders for its volumes."""

    def __init__(self, stateful_set: dict[str, Any], address: str, folder: Path) -> None:
        metadata, spec = stateful_set["metadata"], stateful_set["spec"]
        self.name, self.address, self.template = f"{metadata['name']}-0", address, spec["template"]
        self.host = f"{self.name}.{spec['serviceName']}.{metadata['namespace']}.svc"
        (self.container,) = self.template["spec"]["containers"]
        volumes = [
            *self.template["spec"]["volumes"],
            *(it["metadata"] for it in spec["volumeClaimTemplates"]),
        ]
        self.volumes = {it["name"]: folder / self.name / it["name"] for it in volumes}
        for volume in self.volumes.values():
            volume.mkdir(parents=True)
            volume.chmod(0o3777)

    def start(self, pods: list["Pod"], cleanup: ExitStack) -> None:
        labels = self.template["metadata"]["labels"]
        fields = {"metadata.name": self.name} | {f"metadata.labels['{k}']": v for k, v in labels.items()}
        env = {it["name"]: fields[it["valueFrom"]["fieldRef"]["fieldPath"]] for it in self.container["env"]}
        text = re.sub(r"\$\((\w+)\)", lambda it: env[it[1]], "\n".join(self.container["args"]))
        mounts = {it["mountPath"]: str(self.volumes[it["name"]]) for it in self.container["volumeMounts"]}
        for theirs, ours in (
            {"0.0.0.0": self.address} | {it.host: it.address for it in pods} | mounts
        ).items():
            text = text.replace(theirs, ours)
        assert ".svc" not in text, "a name is of no pod"
        self.process = cleanup.enter_context(subprocess.Popen([PROGRAM, *text.split("\n")], env=env))
        cleanup.callback(self.process.kill)

    def passes(self, probe: str, authority: Path) -> bool:
        request = self.container[f"{probe}Probe"]["httpGet"]
        assert request["scheme"] == "HTTPS"
        port = {it["name"]: it["containerPort"] for it in self.container["ports"]}[request["port"]]
        context = ssl.create_default_context(cafile=authority)
        connection = http.client.HTTPSConnection(self.address, port, timeout=5, context=context)
        return get(connection, request["path"])[0] == 200


def test_the_manifests_pods_form_a_cluster_and_one_can_be_replaced(tmp_path: Path) -> None:
    items = yaml.safe_load((TOP / "deploy/kubernetes.yaml").read_text())["items"]
    network, secrets = f"127.{random.randrange(1, 250)}.{random.randrange(250)}", tmp_path / "secrets"
    sets = [it for it in items if it["kind"] == "StatefulSet"]
    pods = [Pod(it, f"{network}.{n}", tmp_path) for n, it in enumerate(sets, 1)]
    assert ",".join(pod.host for pod in pods) in (TOP / "docs/kubernetes.md").read_text()
    operator, authority = Nodes(tmp_path), secrets / "ca.pem"
    operator.tidelog("certs", "--dir", secrets, "--hosts", ",".join(pod.address for pod in pods))
    operator.environment["TIDELOG_CLUSTER"] = ",".join(f"{pod.address}:7450" for pod in pods)
    operator.environment["TIDELOG_CREDENTIALS"] = str(secrets / "admin.toml")
    with ExitStack() as cleanup:
        for pod in pods:
            for identity in secrets.glob("node-*.toml"):
                Path(shutil.copy(identity, pod.volumes["identities"])).chmod(0o440)
            pod.start(pods, cleanup)
        eventually(lambda: all(pod.passes("startup", authority) for pod in pods))
        assert all(it.passes("liveness", authority) and not it.passes("readiness", authority) for it in pods)
        operator.tidelog("init")
        eventually(lambda: all(pod.passes("readiness", authority) for pod in pods))
        assert sorted(node["zone"] for node in operator.json("status")[0]["nodes"]) == ["a", "b", "c"]
        operator.tidelog("stream", "create", "readings")
        operator.produce("readings", [("van-7", "before")])

        pods[0].process.terminate()
        assert pods[0].process.wait(pods[0].template["spec"]["terminationGracePeriodSeconds"]) == 0
        for kept in pods[0].volumes["run"].iterdir():
            shutil.rmtree(kept)
        pods[0].start(pods, cleanup)
        eventually(lambda: pods[0].passes("readiness", authority))
        operator.produce("readings", [("van-7", "after")])
        lines = operator.json("consume", "readings", "--until-end")
        assert [line["value"] for line in lines if "key" in line] == ["before", "after"]


@pytest.mark.skipif(not shutil.which("prometheus"), reason="Grafana's queries need prometheus")
def test_every_query_of_the_grafana_dashboard_has_an_answer(
    secured: SecuredNodes, name: str, tmp_path: Path
) -> None:
    secured.tidelog("stream", "create", name)
    secured.tidelog("group", "reset", name, "billing", "--from", "earliest")
    secured.issue("fleet", "--produce", name, "--consume", name)
    fleet = ["--credentials", secured.secrets / "fleet.toml"]
    username, password = secured.issue("grafana", "--monitor")
    job = {
        "job_name": "tidelog",
        "scheme": "https",
        "tls_config": {"ca_file": secured.authority},
        "basic_auth": {"username": username, "password": password},
        "static_configs": [{"targets": [node["http"] for node in secured.nodes]}],
    }
    settings = {"global": {"scrape_interval": "1s"}, "scrape_configs": [job]}
    (tmp_path / "prometheus.yml").write_text(json.dumps(settings))
    address = f"127.0.0.1:{free_ports(1)[0]}"

    def is_answered(query: str) -> bool:
        query = query.replace("$job", "tidelog").replace("$__rate_interval", "1m")
        status, body = get(
            http.client.HTTPConnection(address), f"/api/v1/query?{urlencode({'query': query})}"
        )
        series = json.loads(body)["data"]["result"] if status == 200 else []
        return bool(series) and all(math.isfinite(float(it["value"][1])) for it in series)

    panels = json.loads((TOP / "deploy/grafana.json").read_text())["panels"]
    unanswered = [target["expr"] for panel in panels for target in panel["targets"]]
    assert len(unanswered) >= len(panels) > 0
    flags = ["--config.file=prometheus.yml", "--storage.tsdb.path=data", f"--web.listen-address={address}"]
    with subprocess.Popen(["prometheus", *flags], cwd=tmp_path) as prometheus, ExitStack() as cleanup:
        cleanup.callback(prometheus.kill)
        deadline = time.monotonic() + 90
        while unanswered := [query for query in unanswered if not is_answered(query)]:
            assert time.monotonic() < deadline, unanswered
            secured.tidelog("produce", name, *fleet, input="van-7 reading\n")
            secured.tidelog("consume", name, "--until-end", *fleet)
            time.sleep(0.5)
