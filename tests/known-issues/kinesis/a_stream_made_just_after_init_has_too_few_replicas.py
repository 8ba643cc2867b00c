#!/usr/bin/env python3
"""CreateStream gives a stream one or two replicas, for good and without a word, if it is called while the cluster is being bootstrapped.

Three nodes are running, each with all three as its seeds. An application has been started with them, and is calling create_stream until it works. The operator
runs `tidelog init` with one node's address, and the other two join through their seeds, as `tidelog init --help` allows. It is a race, and is tried up to 4 times.

Right (docs/kinesis.md): it "has three replicas", as a stream does that `tidelog stream create` makes at that moment. In the control the application waits until all three are listed.
"""
from concurrent.futures import ThreadPoolExecutor
from kinesis_lib import *


def create(node):
    kinesis = cluster.kinesis(node)
    if IS_CONTROL:
        until(lambda: cluster.run("status", "--json").stdout.count('"up":true') == 3, 40)
    for _ in range(50):
        try:
            return kinesis.create_stream(StreamName=f"trips-{node}", ShardCount=2)
        except (BotoCoreError, ClientError):
            time.sleep(0.1)


for turn in range(4):
    cluster = Cluster(3, bootstrap=False)
    with ThreadPoolExecutor(3) as pool:
        made = pool.map(create, range(3))
        time.sleep(1)
        cluster.json("init", via=0)
        need(all(made), "a stream was not made")
    cluster.wait_until_healthy()
    replicas = [cluster.json("stream", "describe", f"trips-{node}")[0]["replicas"] for node in range(3)]
    if min(replicas) < 3:
        status = cluster.json("status")[0]
        verdict(True, f"at try {turn + 1}, in a cluster of {len(status['nodes'])} nodes, the streams have {replicas} replicas, and status warns of {status['warnings']}")
    cluster.destroy()
verdict(False, "every stream had three replicas")
