"""Real clusters, and ways to their HTTP ports."""

import json
import os
import re
import select
import signal
import socket
import subprocess

import boto3
import tomllib
from botocore.config import Config

from cluster import PROGRAM, delete_all_but_logs, wait_until
from ports import Leases

ROLLED = re.compile(r"partition (\d+) is sealed, and its keys went on to (\d+)")


class Nodes:
    """Three nodes on loopback, with no security."""

    scheme, authority = "http", None

    def __init__(self, folder):
        self.folder, self.node_flags, self.environment = (
            folder,
            [],
            os.environ | {"TIDELOG_RESTORE_AS": "real", "TIDELOG_TIMEOUT": "60"},
        )
        self.up_flags, self.count = [], 3
        self.dying: list[int] = []
        self.leases = Leases()

    def __enter__(self):
        self.up()
        return self

    def __exit__(self, *_):
        self.tidelog("cluster", "down", "--dir", self.folder / "data")
        self.leases.close()
        delete_all_but_logs(self.folder)

    def peak_mib(self, node: int = 0) -> int:
        """The most memory that a node has had."""
        with open(f"/proc/{self.nodes[node]['pid']}/status") as status:
            return next(int(line.split()[1]) >> 10 for line in status if line.startswith("VmHWM"))

    def tidelog(self, *args, input=None):
        command = [PROGRAM, *map(str, args)]
        options = dict(env=self.environment, input=input, text=True, timeout=120, check=True)
        return subprocess.run(command, stdout=subprocess.PIPE, **options).stdout

    def json(self, *args, input=None):
        return [json.loads(line) for line in self.tidelog(*args, "--json", input=input).splitlines()]

    def up(self):
        """Start the nodes that are not running."""
        # A killed node has its ports until its last thread has ended.
        while self.dying:
            select.select(self.dying[-1:], [], [], 60)
            os.close(self.dying.pop())
        flags = ["--nodes", self.count, "--dir", self.folder / "data", "--json", "--", *self.node_flags]
        started = json.loads(self.tidelog("cluster", "up", *self.up_flags, *flags))
        self.nodes, self.environment["TIDELOG_CLUSTER"] = started["nodes"], started["cluster"]
        self.leases.keep(self.nodes)

    def led_partitions(self, stream: str) -> list[dict]:
        """The stream's open partitions, once each has a leader. None is named during an election."""
        partitions: list[dict] = []

        def all_are_led() -> bool:
            partitions[:] = self.json("stream", "describe", stream)[0]["partitions"]
            return all(it["leader"] for it in partitions)

        wait_until(all_are_led, "every partition has a leader")
        return partitions

    def leader_of(self, stream: str) -> int:
        """The number of the node that leads the stream's only partition."""
        (partition,) = self.led_partitions(stream)
        return [node["listen"] for node in self.nodes].index(partition["leader"])

    def reshard(self, verb: str, stream: str, *partitions: int) -> list[int]:
        """Splits, merges or rolls, and gives the children.

        At any time the controller may roll a partition by itself, for retention or to leave a node that the
        machine has slowed. That does for a roll, and a split or a merge takes the child in its place.
        """
        parents, children = [int(it) for it in partitions], []

        def is_done() -> bool:
            command = [PROGRAM, "partition", verb, stream, *map(str, parents), "--json"]
            ran = subprocess.run(command, env=self.environment, stdout=subprocess.PIPE, timeout=120)
            answer = json.loads(ran.stdout)
            if answer["outcome"] == "done":
                children.extend(answer["children"])
            elif rolled := ROLLED.fullmatch(answer["reason"]):
                parent, child = map(int, rolled.groups())
                parents[parents.index(parent)] = child
                children.extend([child] if verb == "roll" else [])
            elif answer["outcome"] != "rolled_back" and "being resharded" not in answer["reason"]:
                ran.check_returncode()
            return bool(children)

        wait_until(is_done, f"the {verb} of {partitions} is done")
        return children

    def kill(self, node):
        self.dying.append(os.pidfd_open(self.nodes[node]["pid"]))
        os.kill(self.nodes[node]["pid"], signal.SIGKILL)

    def is_listening(self, node):
        host, port = self.nodes[node]["http"].split(":")
        with socket.socket() as probe:
            return probe.connect_ex((host, int(port))) == 0

    def url(self, node=0):
        return f"{self.scheme}://{self.nodes[node]['http']}"

    def produce(self, stream, records):
        lines = "".join(json.dumps({"key": key, "value": value}) + "\n" for key, value in records)
        assert all(answer["outcome"] == "saved" for answer in self.json("produce", stream, input=lines))

    def kinesis(self, node=0, credential=("any", "any"), **config):
        """A boto3 client. It does not retry, so a test sees every error and no record is sent twice."""
        return boto3.client(
            "kinesis",
            endpoint_url=self.url(node),
            region_name="eu-west-1",
            aws_access_key_id=credential[0],
            aws_secret_access_key=credential[1],
            verify=self.authority,
            config=Config(**{"retries": {"total_max_attempts": 1}} | config),
        )


class SecuredNodes(Nodes):
    """The same with TLS and credentials."""

    scheme = "https"

    def __init__(self, folder):
        super().__init__(folder)
        self.secrets = folder / "secrets"
        self.tidelog("certs", "--dir", self.secrets, "--hosts", "127.0.0.1")
        self.node_flags = ["--identity", self.secrets / "node-127.0.0.1.toml"]
        self.environment["TIDELOG_CREDENTIALS"] = str(self.secrets / "admin.toml")
        self.authority, self.admin = str(self.secrets / "ca.pem"), self.login("admin")

    def issue(self, name, *rights):
        """A new credential's id and secret."""
        self.tidelog("credential", "create", name, *rights, "--out", self.secrets / f"{name}.toml")
        return self.login(name)

    def login(self, name: str) -> tuple[str, str]:
        """The id and the secret in the file of this name."""
        saved = tomllib.loads((self.secrets / f"{name}.toml").read_text())
        return saved["id"], saved["secret"]
