"""The clients, each as a program that is run as `PROGRAM write|read TOPIC SETTING=VALUE...`.

A writer sends a record for each line `KEY VALUE` of its input. For each record that is acknowledged, or that
a reader is given, the program prints `SLOT OFFSET KEY VALUE`, and for each error a line that begins `failed`.
A reader starts at the beginning, in a group if it is given a `group.id`.
Readers other than KafkaJS close cleanly on SIGTERM.
"""

import os
import subprocess
import sys
import time
from pathlib import Path
from typing import NamedTuple

HERE = Path(__file__).parent
TOOLS = HERE.parents[1] / ".tools/kafka-clients"
JAVA = [
    "java",
    "-Xmx400m",
    "-XX:TieredStopAtLevel=1",
    "-XX:+UseSerialGC",
    "-cp",
    f"{TOOLS}/jars/*:{TOOLS}:{HERE}",
]
JAVA += [f"-Dlog4j2.configurationFile={HERE}/log4j2.properties"]
CLIENTS = {
    "java": [*JAVA, "JavaClient"],
    "confluent": [sys.executable, HERE / "confluent_client.py"],
    "franz": [TOOLS / "franz"],
    "kafkajs": ["node", HERE / "kafkajs_client.cjs"],
}
PYTHON_MEMBER = [sys.executable, HERE / "python_member.py"]


class Record(NamedTuple):
    slot: int
    offset: int
    key: str
    value: str


class Program:
    """A process, with its output in files."""

    def __init__(self, path, command, environment):
        self.output, self.log = path.with_suffix(".out"), path.with_suffix(".log")
        with self.output.open("w") as output, self.log.open("w") as log:
            pipes = dict(stdin=subprocess.PIPE, stdout=output, stderr=log)
            self.process = subprocess.Popen(list(map(str, command)), env=environment, text=True, **pipes)

    def send(self, lines):
        self.process.stdin.write("".join(f"{line}\n" for line in lines))
        self.process.stdin.flush()

    def lines(self):
        assert self.process.poll() in (None, 0), self.complaint()
        return self.output.read_text().split("\n")[:-1]

    def records(self):
        lines = self.lines()
        assert not (failures := [it for it in lines if it.startswith("failed")]), (
            failures[0] + self.complaint()
        )
        return [
            Record(int(slot), int(offset), key, value) for slot, offset, key, value in map(str.split, lines)
        ]

    def complaint(self):
        return f"\n{self.log} ends:\n{self.log.read_text()[-3000:]}"

    def finish(self, seconds=180):
        """Ends its input, and waits for it to exit."""
        self.process.communicate(timeout=seconds)
        return self

    def stop(self):
        self.process.terminate()
        return self.finish()

    def end(self):
        if self.process.returncode is None:
            self.process.kill()
            self.process.communicate()


class Site:
    """A cluster, and the programs that have been started against it."""

    def __init__(self, nodes, folder):
        self.nodes, self.folder, self.programs = nodes, folder, []
        self.bootstrap = ",".join(node["kafka"] for node in nodes.nodes)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for program in self.programs:
            program.end()

    def settings(self, client="confluent", credential=None):
        """All that a client needs in order to connect."""
        settings = {"bootstrap.servers": self.bootstrap}
        if not self.nodes.authority:
            return settings
        user, password = credential or self.nodes.admin
        settings |= {"security.protocol": "SASL_SSL", "sasl.mechanism": "PLAIN"}
        if client != "java":
            login = {"sasl.username": user, "sasl.password": password}
            return settings | login | {"ssl.ca.location": self.nodes.authority}
        module = "org.apache.kafka.common.security.plain.PlainLoginModule"
        return settings | {
            "sasl.jaas.config": f'{module} required username="{user}" password="{password}";',
            "ssl.truststore.type": "PEM",
            "ssl.truststore.location": self.nodes.authority,
        }

    def start(self, name, *command):
        environment = self.nodes.environment | {"NODE_PATH": str(TOOLS / "node_modules")}
        environment["SSL_CERT_FILE"] = self.nodes.authority or os.devnull
        self.programs.append(Program(self.folder / f"{len(self.programs)}-{name}", command, environment))
        return self.programs[-1]

    def client(self, client, mode, topic, settings=None, credential=None):
        first = {"auto.offset.reset": "earliest"} if mode == "read" else {}
        settings = self.settings(client, credential) | first | (settings or {})
        words = [f"{name}={value}" for name, value in settings.items()]
        return self.start(f"{client}-{mode}", *CLIENTS[client], mode, topic, *words)

    def tool(self, name, *args):
        """Runs one of Kafka's own, such as `TopicCommand` for `kafka-topics`, and gives what it prints."""
        command = [*JAVA, f"org.apache.kafka.tools.{name}", "--bootstrap-server", self.bootstrap, *args]
        return self.start(name, *command).finish().lines()

    def create(self, topic, slots, *flags, partitions=1):
        self.nodes.tidelog("stream", "create", topic, "--slots", slots, "--partitions", partitions, *flags)
        return topic


def wait_for(condition, complaint, seconds=180):
    deadline = time.monotonic() + seconds
    while not condition():
        assert time.monotonic() < deadline, complaint()
        time.sleep(0.2)


def read(reader, count):
    """Its records, once it has so many."""
    wait_for(
        lambda: len(reader.lines()) >= count, lambda: f"{len(reader.lines())} of {count}{reader.complaint()}"
    )
    return reader.records()
