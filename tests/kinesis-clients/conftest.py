"""One run in which all the clients write and read while their stream is resharded.

The KCL is slow to start, so they share it.
"""

import contextlib
import os
import subprocess
import sys
import time
from pathlib import Path

import pytest
from nodes import Nodes, SecuredNodes
from shards import merge, open_shards, split

from ports import free_ports

HERE, STREAM = Path(__file__).parent, "readings"


class Program:
    """A client, with its output in files."""

    def __init__(self, path, command, environment):
        self.output, self.log = path.with_suffix(".out"), path.with_suffix(".log")
        with self.output.open("w") as output, self.log.open("w") as log:
            self.process = subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=output, stderr=log, env=environment
            )

    def lines(self):
        assert self.process.poll() in (None, 0), self.complaint()
        return self.output.read_text().split("\n")[:-1]

    def complaint(self):
        return f"{self.log} ends:\n{self.log.read_text()[-5000:]}"

    def finish(self):
        """For a writer: its rounds, and how many records it sent again."""
        self.process.communicate(timeout=120)
        return tuple(map(int, self.lines()[-1].split()))

    def end(self):
        self.process.kill()
        self.process.communicate()


class Site:
    """A cluster, its stream, and the programs that use it."""

    def __init__(self, nodes, folder, stand_in, programs):
        self.nodes, self.folder, self.stand_in, self.programs = nodes, folder, stand_in, programs
        self.writers, self.readers, self.written = {}, {}, {}
        self.producing = self.consuming = admin = ("any", "any")
        # The KCL looks for EC2's metadata service. A proxy that is not there keeps that on this machine.
        self.java = [
            "java",
            "-Xmx400m",
            "-XX:TieredStopAtLevel=1",
            "-Dhttp.proxyHost=127.0.0.1",
            "-Dhttp.proxyPort=1",
        ]
        self.java += ["-Dhttp.nonProxyHosts=127.0.0.1"]
        if nodes.authority:
            admin, store = nodes.admin, folder / "trusted.p12"
            self.producing = nodes.issue("producer", "--produce", STREAM)
            self.consuming = nodes.issue("consumer", "--consume", STREAM)
            trust = ["keytool", "-importcert", "-noprompt", "-file", nodes.authority, "-storepass", "tidelog"]
            subprocess.run([*trust, "-keystore", store], check=True, capture_output=True)
            self.java += [f"-Djavax.net.ssl.trustStore={store}", "-Djavax.net.ssl.trustStorePassword=tidelog"]
        self.kinesis = nodes.kinesis(credential=admin)
        self.kinesis.create_stream(StreamName=STREAM, ShardCount=5)

    def start(self, name, credential, *command):
        environment = {key: value for key, value in os.environ.items() if not key.startswith("AWS_")}
        environment |= {
            "AWS_ENDPOINT_URL_KINESIS": self.nodes.url(len(self.writers | self.readers) % 3),
            "AWS_REGION": "eu-west-1",
            "AWS_ACCESS_KEY_ID": credential[0],
            "AWS_SECRET_ACCESS_KEY": credential[1],
            "AWS_EC2_METADATA_DISABLED": "true",
            "NODE_EXTRA_CA_CERTS": self.nodes.authority or "",
        }
        program = Program(self.folder / f"{self.nodes.scheme}-{name}", command, environment)
        self.programs.callback(program.end)
        return program

    def start_javascript(self):
        script = ["node", HERE / "sdk.mjs"]
        self.writers["js"] = self.start("js", self.producing, *script, "write", STREAM, "js")
        for mode in ["poll", "subscribe"]:
            self.readers[f"js-{mode}"] = self.start(f"js-{mode}", self.consuming, *script, mode, STREAM)

    def start_kcl(self, mode):
        command = [
            *self.java,
            HERE / "KclReader.java",
            STREAM,
            f"{self.nodes.scheme}-{mode}",
            self.stand_in,
            mode,
        ]
        self.readers[f"kcl-{mode}"] = self.start(f"kcl-{mode}", self.consuming, *command)

    def start_java(self):
        command = [*self.java, HERE / "SdkWriter.java", STREAM, "java"]
        self.writers["java"] = self.start("java", self.producing, *command)

    def start_kpl(self, name, aggregates):
        command = [*self.java, HERE / "KplWriter.java", STREAM, name, str(aggregates)]
        self.writers[name] = self.start(name, self.producing, *command)

    def is_under_way(self):
        """Whether every writer is writing, and every reader has got to a shard."""
        outputs = {name: program.lines() for name, program in (self.writers | self.readers).items()}
        seen = {line.split("-")[0] for line in outputs["kcl-fan-out"]}
        return seen == set(self.writers) and all(outputs[reader] for reader in self.readers)

    def roll(self, place):
        partitions = self.nodes.json("stream", "describe", STREAM)[0]["partitions"]
        self.nodes.reshard("roll", STREAM, partitions[place]["id"])

    def reshard(self):
        """Each kind of reshard, and then each kind again on a child of another kind."""
        for splits, merges, rolls in [(0, 3, 2), (4, 2, 0)]:
            shards = open_shards(self.kinesis, STREAM)
            self.roll(rolls)
            split(self.kinesis, STREAM, shards[splits])
            merge(self.kinesis, STREAM, shards[merges], shards[merges + 1])
            time.sleep(2)


def start_stand_in(folder, programs):
    """The KCL keeps its leases in DynamoDB, and reports to CloudWatch."""
    (port,) = free_ports(1)
    moto = Program(folder / "moto", [sys.executable, "-m", "moto.server", "-p", str(port)], None)
    programs.callback(moto.end)
    wait_for(lambda: "Running on" in moto.log.read_text(), moto.complaint)
    return f"http://127.0.0.1:{port}"


def wait_for(condition, complaint):
    deadline = time.monotonic() + 400
    while not condition():
        assert time.monotonic() < deadline, complaint()
        time.sleep(0.5)


@pytest.fixture(scope="session")
def sites(tmp_path_factory):
    folder = tmp_path_factory.mktemp("clients")
    with (
        Nodes(tmp_path_factory.mktemp("open")) as plain,
        SecuredNodes(tmp_path_factory.mktemp("secured")) as secured,
        contextlib.ExitStack() as programs,
    ):
        stand_in = start_stand_in(folder, programs)
        sites = {nodes.scheme: Site(nodes, folder, stand_in, programs) for nodes in [plain, secured]}
        for site in sites.values():
            site.start_kcl("fan-out")
        sites["http"].start_kcl("polling")
        sites["http"].start_java()
        # The KPL speaks only TLS.
        sites["https"].start_kpl("kpl", aggregates=False)
        sites["https"].start_kpl("aggregated", aggregates=True)
        for site in sites.values():
            site.start_javascript()

        def complaints():
            everyone = [it for site in sites.values() for it in (site.writers | site.readers).values()]
            return "\n".join(program.complaint() for program in everyone)

        wait_for(lambda: all(site.is_under_way() for site in sites.values()), complaints)
        for site in sites.values():
            site.reshard()
            site.written = {name: writer.finish() for name, writer in site.writers.items()}
        yield sites
