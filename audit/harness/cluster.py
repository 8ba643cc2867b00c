"""Node processes, and the faults that befall them.

Each change is a `fault` in the record, with two lists. `impaired` nodes may be of no use: with two or more, a majority
may be gone, and time limits do not run. `unable` nodes are certainly of no use, so they must be part of no majority.
"""

import signal
import subprocess
import urllib.request

from .network import CLIENTS, Network
from .record import within

HEALTHY_WITHIN_S = 30


class Node:
    def __init__(self, name, folder, network):
        self.flags, self.security = [], ["--insecure"]
        self.host, self.enter = network.add_host()
        self.address, self.http = f"{self.host}:7450", f"{self.host}:7451"
        self.dir, self.log = folder / "data" / name, folder / f"{name}.log"
        self.process = None

    def fetch(self, path, body=None, headers=None):
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        request = urllib.request.Request(f"http://{self.http}{path}", body, headers or {})
        return direct.open(request, timeout=10).read().decode()

    def metric(self, name):
        return next(
            float(line.split()[1]) for line in self.fetch("/metrics").splitlines() if line.startswith(name + " ")
        )


class Cluster:
    def __init__(self, cli, folder, size, flags):
        self._cli, self._record, self._folder, self._flags = cli, cli.record, folder, flags
        self._network = Network()
        self._impaired, self._unable = set(), set()
        self.nodes = [Node(f"node-{n}", folder, self._network) for n in range(size)]
        cli.addresses = [node.address for node in self.nodes]

    def secure(self):
        secrets = self._folder / "secrets"
        hosts = ",".join(node.host for node in self.nodes)
        assert self._cli.call("certs", "--dir", secrets, "--hosts", hosts, json_flag=()).code == 0
        self._cli.variables["TIDELOG_CREDENTIALS"] = str(secrets / "admin.toml")
        for node in self.nodes:
            node.security = ["--identity", secrets / f"node-{node.host}.toml"]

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
        argv = self._cli.argv(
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
        with open(node.log, "a") as log:
            node.process = subprocess.Popen([*node.enter, *argv], stdout=log, stderr=log)

    def add(self):
        self.nodes.append(Node(f"node-{len(self.nodes)}", self._folder, self._network))
        self.launch(self.nodes[-1])
        return self.nodes[-1]

    def start(self, *nodes):
        self.note("start", well=nodes)
        for node in nodes:
            self.launch(node)

    def kill(self, *nodes, **facts):
        for node in nodes:
            self.expect_running(node)
            node.process.kill()
        for node in nodes:
            node.process.wait()
            node.process = None
        self.note("kill", unable=nodes, **facts)

    def terminate(self, node):
        """Returns the exit code, and how long the node took."""
        self.note("terminate", impaired=[node])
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

    def cut(self, node, peers=None, clients=True, inbound=True, outbound=True):
        """Cuts `node` off from `peers` (by default all), and perhaps from the clients."""
        others = [peer.host for peer in (self.nodes if peers is None else peers) if peer is not node]
        others += [CLIENTS] * clients
        self._network.drop(
            [(other, node.host) for other in others if inbound] + [(node.host, other) for other in others if outbound]
        )
        self.note("cut", impaired=[node], hosts=others, inbound=inbound, outbound=outbound)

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

    def expect_running(self, node):
        if node.process.poll() is not None:
            self._record.expect(
                "I2", False, "no node exits by itself", f"{node.log.name}: {node.log.read_text()[-900:]}"
            )
