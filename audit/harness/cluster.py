"""Node processes, and the faults that befall them.

Each change is a `fault` in the record, with two lists. `impaired` nodes may be of no use: with two or more, a majority
may be gone, and time limits do not run. `unable` nodes are certainly of no use, so they must be part of no majority.
"""

import base64
import contextlib
import random
import re
import signal
import ssl
import subprocess
import threading
import time
import urllib.request
from pathlib import Path

from .network import CLIENTS, Network
from .record import within

HEALTHY_WITHIN_S = 30
DEFAULT_MEMORY_MIB = 512


class Node:
    def __init__(self, name, folder, machine, port=7450):
        self.flags, self.security, self.secrets = [], ["--insecure"], None
        self.host, self.enter = machine
        self.address, self.http = f"{self.host}:{port}", f"{self.host}:{port + 1}"
        self.dir, self.log = folder / "data" / name, folder / f"{name}.log"
        self.process = self.program = self.before_start = None

    def open(self, path, body=None, headers=None, patience_s=10):
        scheme, headers, handlers = "http", dict(headers or {}), [urllib.request.ProxyHandler({})]
        if self.secrets:
            scheme, basic = "https", base64.b64encode(":".join(self.id_and_secret()).encode()).decode()
            headers.setdefault("Authorization", f"Basic {basic}")
            trust = ssl.create_default_context(cafile=self.secrets / "ca.pem")
            handlers.append(urllib.request.HTTPSHandler(context=trust))
        request = urllib.request.Request(f"{scheme}://{self.http}{path}", body, headers)
        return urllib.request.build_opener(*handlers).open(request, timeout=patience_s)

    def fetch(self, path):
        return self.open(path).read().decode()

    def id_and_secret(self):
        fields = dict(re.findall(r'^(id|secret) = "(.*)"', (self.secrets / "admin.toml").read_text(), re.MULTILINE))
        return fields["id"], fields["secret"]

    def metric(self, name):
        return next(
            float(line.split()[1]) for line in self.fetch("/metrics").splitlines() if line.startswith(name + " ")
        )


class Cluster:
    def __init__(self, cli, folder, scenario):
        self._cli, self._record, self._folder = cli, cli.record, folder
        self._memory_mib, self._flags = scenario.memory_mib or DEFAULT_MEMORY_MIB, scenario.node_flags
        if scenario.memory_mib:
            self._flags += ("--memory", f"{scenario.memory_mib}MiB")
        self._network = Network()
        self._impaired, self._unable = set(), set()
        machines = [self._network.add_host() for _ in range(scenario.machines or scenario.nodes)]
        self.nodes = [
            Node(f"node-{n}", folder, machines[n % len(machines)], 7450 + 2 * (n // len(machines)))
            for n in range(scenario.nodes)
        ]
        self.bootstrap_nodes = self.nodes[: len(machines)]
        cli.addresses = [node.address for node in self.nodes]

    def secure(self):
        secrets = self._folder / "secrets"
        hosts = ",".join(node.host for node in self.nodes)
        assert self._cli.call("certs", "--dir", secrets, "--hosts", hosts, json_flag=()).code == 0
        self._cli.variables["TIDELOG_CREDENTIALS"] = str(secrets / "admin.toml")
        for node in self.nodes:
            node.security = ["--identity", secrets / f"node-{node.host}.toml"]
            node.secrets = secrets

    def at(self, address):
        return next(node for node in self.nodes if node.address == address)

    def note(self, what, impaired=(), unable=(), well=(), **facts):
        self._impaired = self._impaired - set(well) | set(impaired) | set(unable)
        self._unable = self._unable - set(well) - set(impaired) | set(unable)
        self._record.add(
            "fault",
            what=what,
            impaired=sorted(node.address for node in self._impaired),
            unable=sorted(node.address for node in self._unable),
            **facts,
        )

    def launch(self, node, *flags):
        self.run(
            node,
            "node",
            "--dir",
            node.dir,
            "--listen",
            node.address,
            "--http",
            node.http,
            *node.security,
            "--seeds",
            ",".join(self._cli.addresses[:3]),
            *self._flags,
            *node.flags,
            *flags,
        )

    def run(self, node, *args):
        argv = self._cli.argv(*args)
        argv[0] = node.program or argv[0]
        if node.before_start:
            node.before_start(node)
        with open(node.log, "a") as log:
            node.process = subprocess.Popen([*node.enter, *argv], stdout=log, stderr=log)
        return node.process

    def stranger(self, name):
        """A node on a new machine, which is neither started nor counted among `nodes`."""
        return Node(name, self._folder, self._network.add_host())

    def add(self, *flags):
        self.nodes.append(self.stranger(f"node-{len(self.nodes)}"))
        self.nodes[-1].flags = flags
        self.launch(self.nodes[-1])
        return self.nodes[-1]

    def start(self, *nodes):
        self.note("start", well=nodes)
        for node in nodes:
            self.launch(node)

    def kill(self, *nodes, **facts):
        for node in nodes:
            self.expect_running(node)
            self.note_memory(node)
        for node in nodes:
            node.process.kill()
        for node in nodes:
            node.process.wait()
            node.process = None
        self.note("kill", unable=nodes, **facts)

    def terminate(self, node):
        """Returns the exit code, and how long the node took."""
        self.note("terminate", impaired=[node])
        self.note_memory(node)
        began = self._record.now()
        node.process.terminate()
        code, node.process = node.process.wait(60), None
        return code, self._record.now() - began

    def pause(self, *nodes):
        for node in nodes:
            node.process.send_signal(signal.SIGSTOP)
        self.note("pause", unable=nodes)

    def resume(self, *nodes):
        self.note("resume", well=nodes)
        for node in nodes:
            node.process.send_signal(signal.SIGCONT)

    @contextlib.contextmanager
    def starved(self, *nodes, runs_s, waits_s):
        """Each node gets the processor only in snatches. Freezing it, unlike a rival for its core, spares others."""
        over = threading.Event()

        def ration(node):
            while not over.is_set():
                if process := node.process:
                    process.send_signal(signal.SIGSTOP)
                    over.wait(waits_s * random.uniform(0.5, 1.5))
                    process.send_signal(signal.SIGCONT)
                time.sleep(runs_s)

        self.note("starve", impaired=nodes)
        threads = [self._record.background(ration, node) for node in nodes]
        yield
        over.set()
        for thread in threads:
            thread.join()
        self.note("feed", well=nodes)

    @contextlib.contextmanager
    def slow_syncs(self, *nodes, delay_ms):
        self.note(f"syncs take {delay_ms} ms", impaired=nodes)
        for node in nodes:
            (node.dir / "sync-delay-ms").write_text(str(delay_ms))
        yield
        for node in nodes:
            (node.dir / "sync-delay-ms").unlink()
        self.note("syncs are quick again", well=nodes)

    @contextlib.contextmanager
    def thin_link(self, node, kbit_s):
        """What the node sends waits in a queue, and is lost if that is over half a second long."""
        self.note(f"sends {kbit_s} kbit/s", impaired=[node])
        qdisc = [*node.enter, "tc", "qdisc"]
        subprocess.run([*qdisc, *f"add dev eth0 root tbf rate {kbit_s}kbit burst 4k latency 500ms".split()], check=True)
        yield
        subprocess.run([*qdisc, *"del dev eth0 root".split()], check=True)
        self.note("sends freely", well=[node])

    def cut_off(self, nodes, clients):
        """The nodes still reach each other. They are a zone, so every partition has a majority elsewhere."""
        outside = [peer.host for peer in self.nodes if peer not in nodes] + [CLIENTS] * clients
        pairs = [(node.host, host) for node in nodes for host in outside]
        self._network.drop(pairs + [pair[::-1] for pair in pairs])
        self.note("cut off", impaired=nodes, spared="all", clients=clients)

    def cut(self, node, peers=None, clients=True, inbound=True, outbound=True):
        """Cuts `node` off from `peers` (by default all), and perhaps from the clients."""
        others = [peer.host for peer in (self.nodes if peers is None else peers) if peer is not node]
        others += [CLIENTS] * clients
        self._network.drop(
            [(other, node.host) for other in others if inbound] + [(node.host, other) for other in others if outbound]
        )
        self.note("cut", impaired=[node], hosts=others, clients=clients, inbound=inbound, outbound=outbound)

    def sever(self, links, spared):
        """Loses all that the first node of each link sends to the second. Clients still reach every node."""
        pairs = [(sender.host, receiver.host) for sender, receiver in links]
        self._network.drop(pairs)
        self.note("sever", impaired={node for link in links for node in link}, spared=spared, links=pairs)

    def distance(self, pairs, round_trip_ms=0, largest_bytes=1500):
        """What the first node of each pair sends to the second is late, and is lost if large. See `Network.hinder`."""
        return self._network.hinder([(a.host, b.host) for a, b in pairs], round_trip_ms / 2, largest_bytes)

    def reset_connections(self, node):
        """All that it has, to clients and to other nodes, in the middle of whatever they carry."""
        self.note("reset", impaired=[node])
        subprocess.run([*node.enter, "ss", "--kill", "--tcp", "state", "established"], capture_output=True)
        self.note("reconnect", well=[node])

    def heal(self, *nodes):
        self.note("heal", well=nodes)
        self._network.heal()

    def status(self):
        return self._cli.call("status", "--timeout", 3).json

    def await_healthy(self, promise="I1", limit_s=HEALTHY_WITHIN_S):
        """Waits until the cluster is healthy and shows every running node as up."""
        running = {node.address for node in self.nodes if node.process}
        seen = {}

        def is_healthy():
            seen.update(self.status())
            return seen.get("healthy") and running <= {node["address"] for node in seen["nodes"] if node["up"]}

        if not self._record.expect(promise, within(limit_s, is_healthy), f"healthy within {limit_s} s", seen):
            # One more fault now could be more than the system promises to survive.
            assert within(30, is_healthy), "the cluster stays unhealthy, so the scenario ends here"

    def await_step(self, step):
        """Returns as soon as any node logs this step of a reshard."""
        with contextlib.ExitStack() as files:
            logs = [files.enter_context(open(node.log)) for node in self.nodes]
            for log in logs:
                log.read()
            has_come = within(30, lambda: any(f"step={step}" in log.read() for log in logs), every_s=0.0005)
        assert has_come, f"no reshard reached '{step}'"

    def note_memory(self, node):
        """The most that the process has ever had resident."""
        if node.process.poll() is None:
            peak_kib = int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{node.process.pid}/status").read_text())[1])
            self._record.add("memory", node=node.address, peak_mib=peak_kib // 1024, limit_mib=self._memory_mib)

    def expect_running(self, node):
        if node.process.poll() is not None:
            self._record.expect(
                "I2", False, "no node exits by itself", f"{node.log.name}: {node.log.read_text()[-900:]}"
            )
