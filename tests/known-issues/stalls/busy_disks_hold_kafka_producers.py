"""On overloaded disks a light Kafka producer waits with the heavy ones, times out, and sends again.

Three nodes whose disks write 1 MB/s are flooded by native producers and by a Kafka producer. Another, on librdkafka's
defaults and so without an id, sends a few bytes 20 times a second. A leader takes all of a node's Kafka producers for one caller.
The flood lasts 20 s, which a request now outwaits. With `long` it lasts 60 s, so requests time out and are sent again.
Right: no node fails, so the light producer's records are in the log once and in order. That is fixed. With `waits`, none may wait over 5 s.
"""
import os

from confluent_kafka import Producer
from stalls_lib import *

FLOOD = """
import os, sys, tidelog
producer, value = tidelog.Client(sys.argv[1]).producer("flood"), os.urandom(30_000)
for n in range(10_000_000):
    producer.send(f"van-{n % 1000}", value)
"""


def body():
    cluster = Cluster(env=sick_disk_env())
    for node in cluster.nodes:
        node.kill()
        node.argv += ["--kafka", f"{node.machine.ip}:9092"]
        node.start()
    cluster.await_health()
    cluster.run("stream", "create", "flood", "--partitions", 4)
    cluster.run("stream", "create", "topic", "--slots", 8, "--partitions", 2)
    settings = {"bootstrap.servers": ",".join(f"{it.machine.ip}:9092" for it in cluster.nodes), "partitioner": "murmur2_random"}
    light, heavy = Producer(settings), Producer(settings | {"enable.idempotence": True})
    for node in cluster.nodes:
        set_disk(node, 1e6)
    flood, waits = spawn([sys.executable, "-c", FLOOD, cluster.seeds]), []
    for n in range(1200 if "long" in sys.argv else 400):
        light.produce("topic", key=f"light-{n % 5}", value=str(n), on_delivery=lambda _, it: waits.append(it.latency()))
        heavy.produce("topic", key=f"heavy-{n}", value=os.urandom(100_000))
        light.poll(0)
        time.sleep(0.05)
    flood.kill()
    for node in cluster.nodes:
        set_disk(node, "well")
    assert light.flush(100) == 0, "the writes never ended"
    doubled = disordered = 0
    for key in range(5):
        lines = cluster.run("consume", "topic", "--key", f"light-{key}", "--until-end", "--json").splitlines()
        stored = [int(it["value"]) for it in map(json.loads, lines) if "value" in it]
        firsts = list(dict.fromkeys(stored))
        doubled += len(stored) - len(firsts)
        disordered += sum(one > other for one, other in zip(firsts, firsts[1:]))
    is_late = "waits" in sys.argv and max(waits) > 5
    return doubled + disordered > 0 or is_late, f"{doubled} doubled and {disordered} out of order, after waits of up to {max(waits):.0f} s ({load()})"


main(body)
