"""A topic gets compaction while a node is cut off. No reader may get a value from that node once its tombstone has gone.

With the argument `control`, the topic is compacted from the start.
"""
import contextlib, itertools, os, subprocess, sys, time

from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient, AlterConfigOpType, ConfigEntry, ConfigResource
from stalls_lib import Cluster, cut, main, sh, spawn, wait_for


def filler(name: str) -> str:
    """More than a reader fetches ahead."""
    return "".join(f"{name}-{n} {os.urandom(25_000).hex()}\n" for n in range(1000))


def run() -> tuple[bool, str]:
    cluster = Cluster(4, flags=["--kafka", "0.0.0.0:9092"], voters=3)
    cluster.run("stream", "create", "s", "--slots", 1, "--partitions", 1)
    cluster.run("produce", "s", input=filler("early"))
    cluster.run("produce", "s", input="van-7 deleted\nvan-8 kept\n")
    lonely = cluster.node_at(cluster.partitions("s")[0]["replicas"][0])
    sound = [it for it in cluster.nodes if it is not lonely]
    seeds = ",".join(it.address for it in sound)
    kafka = {"bootstrap.servers": ",".join(f"{it.machine.ip}:9092" for it in sound), "log_level": 0}

    def roll() -> None:
        (partition,) = cluster.json("stream", "describe", "s", seeds=seeds)["partitions"]
        cluster.run("partition", "roll", "s", partition["id"], seeds=seeds)

    def compact() -> None:
        settings = {"cleanup.policy": "compact", "min.cleanable.dirty.ratio": "0", "delete.retention.ms": "20000"}
        entries = [ConfigEntry(*it, incremental_operation=AlterConfigOpType.SET) for it in settings.items()]
        admin, topic = AdminClient(kafka), ConfigResource("topic", "s", incremental_configs=entries)
        admin.incremental_alter_configs([topic])[topic].result(60)

    if "control" in sys.argv:
        compact()
    roll()
    time.sleep(3)
    # These stop among the filler, until their output is read.
    read = cluster.argv("consume", "s", "--json")
    readers = [spawn(read, stdout=subprocess.PIPE, text=True) for _ in range(20)]
    time.sleep(3)
    for node in sound:
        cut(node.machine, lonely.machine)
    time.sleep(3)
    compact()
    cluster.run("produce", "s", input=filler("late"), seeds=seeds)
    producer = Producer(kafka)
    producer.produce("s", None, "van-7")
    producer.produce("s", "last", "van-9")
    assert producer.flush(60) == 0
    roll()
    scan = " ".join(cluster.argv("consume", "s", "--until-end", "--json", "--key", "van-7", seeds=seeds))
    # The tombstone should outlast this wait, since a node has yet to hear of compaction. The readers are judged either way.
    with contextlib.suppress(TimeoutError):
        wait_for("the tombstone's end", lambda: "van-7" not in sh(scan, sound[0].machine), 240, 1)
    misled = 0
    for reader in readers:
        lines = itertools.takewhile(lambda it: '"van-9"' not in it, reader.stdout)
        got = ['"deleted"' in it for it in lines if '"van-7"' in it]
        assert reader.poll() is None, "a reader has failed"
        misled += got == [True]
    return misled > 0, f"{misled} of {len(readers)} readers get the value without its tombstone"


main(run)
