"""A private network: each node in a namespace of its own, and the clients in ours, all behind one router.

A cut is a rule in the router, so packets vanish and nothing is reset.
"""

import contextlib
import os
import subprocess
import tempfile
from pathlib import Path

from . import memory
from .record import within

CLIENTS = "10.201.0.2"


class Namespace:
    def __init__(self):
        self.pid = subprocess.Popen(["unshare", "--net", "sleep", "infinity"]).pid
        ours = os.readlink("/proc/self/ns/net")
        within(30, lambda: os.readlink(f"/proc/{self.pid}/ns/net") != ours, every_s=0.005)
        self.enter = ["nsenter", "--target", str(self.pid), "--net"]


def _ip(enter, *commands):
    subprocess.run([*enter, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


class Network:
    def __init__(self):
        memory.isolate()
        self._router = Namespace()
        self._rules = []
        self.hosts = []
        subprocess.run([*self._router.enter, "sh", "-c", "echo 1 > /proc/sys/net/ipv4/ip_forward"], check=True)
        self._plug_in(os.getpid(), [])

    def add_host(self):
        """Returns the host's address, and the prefix that runs a command on it."""
        namespace = Namespace()
        host = self._plug_in(namespace.pid, namespace.enter)
        return host, [*namespace.enter, *memory.fit(host)]

    def _plug_in(self, pid, enter):
        n = len(self.hosts)
        _ip(
            self._router.enter,
            f"link add port{n} type veth peer name eth0 netns {pid}",
            f"addr add 10.201.{n}.1/24 dev port{n}",
            f"link set port{n} up",
        )
        _ip(
            enter,
            "link set lo up",
            f"addr add 10.201.{n}.2/24 dev eth0",
            "link set eth0 up",
            f"route add default via 10.201.{n}.1",
        )
        self.hosts.append(f"10.201.{n}.2")
        return self.hosts[-1]

    def drop(self, pairs):
        """Loses every packet from the first host of each pair to the second."""
        rules = [f"from {source} to {target} blackhole" for source, target in pairs]
        _ip(self._router.enter, *(f"rule add {rule}" for rule in rules))
        self._rules += rules

    def heal(self):
        _ip(self._router.enter, *(f"rule del {rule}" for rule in self._rules))
        self._rules = []

    @contextlib.contextmanager
    def hinder(self, pairs, delay_ms, largest_bytes):
        """Sends the packets from the first host of each pair to the second through slow_wire.c. One use at a time."""
        with tempfile.TemporaryDirectory() as folder:
            subprocess.run(["cc", "-o", f"{folder}/wire", Path(__file__).with_name("slow_wire.c")], check=True)
            argv = [*self._router.enter, f"{folder}/wire", str(delay_ms), str(largest_bytes)]
            wire = subprocess.Popen(argv, stdout=subprocess.PIPE)
            assert wire.stdout.readline(), "the audit needs /dev/net/tun"
        lenient = "for each in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 > $each; done"
        subprocess.run([*self._router.enter, "sh", "-c", lenient], check=True)
        # The rules of later cuts come before these.
        rules = [
            f"pref 32000 from {source} to {target} iif port{self.hosts.index(source)} table 7"
            for source, target in pairs
        ]
        _ip(self._router.enter, "link set wire up txqueuelen 10000", "route add default dev wire table 7")
        _ip(self._router.enter, *(f"rule add {rule}" for rule in rules))
        yield
        _ip(self._router.enter, *(f"rule del {rule}" for rule in rules))
        wire.kill()
        wire.wait()
