"""The faults of other scenarios, while Kafka's clients and the command line share a topic that keeps resharding."""

import time

from harness import disks, syncs
from harness.record import within
from harness.resharder import open_partitions
from harness.stage import scenario
from harness.topic import TOPIC, Topic, open_kafka_ports

from .crashes import LONG_S, kills_and_pauses, restarts_of_all, storm
from .disks import old_copy_and_laggard, old_disks, wipes, wipes_of_three
from .restores import let_the_store_fall_behind, note_lineage, start_again, wipe_all
from .store import CATCH_UP_S, WITH_A_STORE, sealed

WITH_KAFKA = {"prepare": open_kafka_ports, "needs_libraries": True, "is_long": True}


def _strike(s, node, strike, undo, seconds=LONG_S):
    strike(node)
    time.sleep(seconds)
    undo(node)
    s.cluster.await_healthy()


@scenario(**WITH_KAFKA)
def kafka_kills_and_pauses(s):
    with Topic(s):
        kills_and_pauses(s)


@scenario(nodes=3, **WITH_KAFKA)
def kafka_stale_requests(s):
    """Every node sleeps in turn, until impatient clients have gone on without it, and wakes with their requests."""
    with Topic(s, assignor="cooperative-sticky"):
        for node in s.cluster.nodes * 2:
            _strike(s, node, s.cluster.pause, s.cluster.resume, s.random.uniform(3, 6))
            time.sleep(2)


@scenario(**WITH_KAFKA)
def kafka_cuts(s):
    """Clients still reach the node, until its machine vanishes."""
    with Topic(s, assignor="cooperative-sticky"):
        for shape in ({}, {"inbound": False}, {"outbound": False}, {"clients": True}):
            how = {"clients": False} | shape
            _strike(s, s.victim(), lambda node, how=how: s.cluster.cut(node, **how), s.cluster.heal)
            time.sleep(2)


def _reset_connections(s, **how):
    with Topic(s, **how):
        for _ in range(40):
            s.cluster.reset_connections(s.random.choice(s.cluster.nodes))
            time.sleep(s.random.uniform(0.1, 1))


@scenario(**WITH_KAFKA)
def kafka_reset_connections(s):
    """Answers are lost all the time, so producers keep sending again what is stored, across reshards.

    librdkafka is on its defaults.
    """
    _reset_connections(s)


@scenario(**WITH_KAFKA)
def kafka_reset_connections_as_advised(s):
    """The same, but the producer without an id has the setting that docs/kafka.md advises."""
    _reset_connections(s, without_id={"reconnect.backoff.max.ms": 1000})


@scenario(nodes=3, **WITH_KAFKA)
def kafka_stalled_disks(s):
    """Syncs outlast the 8 s for which a request waits, so batches fail while they are still on their way."""
    with Topic(s):
        for _ in range(2):
            with s.cluster.slow_syncs(*s.cluster.nodes, delay_ms=10_000):
                time.sleep(12)
                # A sync that has just begun takes its ten seconds, whatever happens next.
                for node in s.cluster.nodes:
                    (node.dir / "sync-delay-ms").write_text("0")
                time.sleep(10)
            s.cluster.await_healthy()
            time.sleep(LONG_S)


def with_watched_disks(s):
    open_kafka_ports(s)
    syncs.fit(s.cluster.nodes, s.folder)


@scenario(nodes=3, **WITH_KAFKA | {"prepare": with_watched_disks})
def kafka_hung_disks(s):
    """As above, but the syncs are held from outside, so the fault ends exactly when it is said to."""
    with Topic(s):
        for seconds in (12, 22):
            s.cluster.note("syncs hang", impaired=s.cluster.nodes)
            for node in s.cluster.nodes:
                syncs.behave(node, delay_ms=-1)
            time.sleep(seconds)
            for node in s.cluster.nodes:
                syncs.behave(node)
            s.cluster.note("syncs go on", well=s.cluster.nodes)
            s.cluster.await_healthy()
            time.sleep(LONG_S)


@scenario(**WITH_KAFKA)
def kafka_old_and_empty_disks(s):
    with Topic(s):
        wipes(s)
        old_disks(s)


@scenario(nodes=3, **WITH_KAFKA)
def kafka_old_disk_and_laggard(s):
    with Topic(s):
        old_copy_and_laggard(s)
        wipes_of_three(s)


@scenario(**WITH_KAFKA)
def kafka_storm(s):
    with Topic(s):
        storm(s)
        restarts_of_all(s)


@scenario(nodes=3, **WITH_KAFKA)
def kafka_planned_stops(s):
    """Syncs take 30 ms, so that each stop finds requests under way."""
    for node in s.cluster.nodes:
        (node.dir / "sync-delay-ms").write_text("30")
    with Topic(s, settings={"reconnect.backoff.max.ms": 1000}) as topic:
        topic.add_default_producers(4)
        s.record.add("only planned stops")
        for node in s.cluster.nodes * 3:
            time.sleep(2)
            reply = s.cli.call("node", "safe-to-stop", node.address, "--wait", "60s", patience_s=90)
            assert s.expect("U1", reply.code == 0, "a node becomes safe to stop", reply)
            s.cluster.terminate(node)
            s.cluster.start(node)
            s.cluster.await_healthy()


@scenario(**WITH_KAFKA)
def kafka_reshards_alone(s):
    """No node is stopped at all, so a producer without an id has no excuse to double or reorder."""
    for node in s.cluster.nodes:
        (node.dir / "sync-delay-ms").write_text("30")
    with Topic(s) as topic:
        topic.add_default_producers(4)
        s.record.add("only planned stops")
        time.sleep(30)


@scenario(**WITH_KAFKA | {"prepare": lambda s: open_kafka_ports(s, s.cluster.nodes[:1])})
def kafka_stuck_partitions(s):
    """One node has the only Kafka port, and stays well. Two others freeze, so batches time out and are sent again."""
    broker = s.cluster.nodes[0]
    with Topic(s, brokers=[broker]) as topic:
        topic.add_default_producers(4)
        s.record.add("only stuck partitions")
        for seconds in (12, 22):
            replicas = s.random.choice(open_partitions(s.cli, TOPIC))["replicas"]
            frozen = [s.cluster.at(each) for each in replicas if each != broker.address][:2]
            s.cluster.pause(*frozen)
            time.sleep(seconds)
            s.cluster.resume(*frozen)
            s.cluster.await_healthy()
            time.sleep(LONG_S)


@scenario(**WITH_KAFKA | WITH_A_STORE)
def kafka_with_a_store(s):
    """Readers seek into history that only the store has, while it and the nodes fail."""

    def released():
        return [each for each in sealed(s, TOPIC) if not each["replicas"]]

    def wipe(node):
        s.cluster.kill(node)
        disks.wipe(node.dir)

    with Topic(s, "--local-retention", "5s"):
        assert within(CATCH_UP_S, lambda: len(released()) >= 3, every_s=1), "too little was released"
        for fault, strike, undo in (
            ("erratic", s.cluster.kill, s.cluster.start),
            ("stopped", s.cluster.pause, s.cluster.resume),
            ("slow", wipe, s.cluster.start),
        ):
            with s.store.failing(fault):
                _strike(s, s.victim(), strike, undo)
            time.sleep(3)


def _restore(s):
    note_lineage(s)
    wipe_all(s, s.cluster.nodes)
    s.topic.use_restored(start_again(s, open_kafka_ports))


@scenario(**WITH_KAFKA | WITH_A_STORE, epilogue=_restore)
def kafka_restore(s):
    """The restored cluster lacks the last seconds of each slot, whose offsets clients have seen."""
    with Topic(s, "--local-retention", "5s") as s.topic:
        let_the_store_fall_behind(s)
