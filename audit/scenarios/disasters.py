"""A restore and a forced seal, with every API running through them. The usual load ends first."""

import time
from functools import partial

from checks.disasters import CARRY_ON_S
from harness import disks
from harness.apis import SLOTS, STREAM
from harness.disaster import Disaster
from harness.record import within
from harness.resharder import open_partitions
from harness.side import Side
from harness.stage import scenario
from harness.store import URL

from .kafka import WITH_KAFKA
from .kafka_questions import ask_kafka
from .restores import note_lineage
from .store import CATCH_UP_S

STUCK_S = 12


def _briefly(s):
    time.sleep(3)


def _expect_quiet_slots_to_end(s):
    """`quiet` has had no record since the disaster."""
    ends = ask_kafka(s, "to_the_end", "quiet", SLOTS)["ends"]
    s.expect("R8", ends == SLOTS, "a Kafka consumer reaches the end of every slot", ends)


def _restore(s, salvages):
    """The new cluster has the old one's addresses. Open partitions hold records that the store lacks."""
    note_lineage(s)
    nodes = s.cluster.nodes
    Side(s, "quiet", "--slots", SLOTS).save(100)
    with Disaster(s) as apis:
        apis.stop_resharding()
        is_archived = within(CATCH_UP_S, lambda: all(each["archived"] for each in apis.lineage() if each["children"]))
        assert is_archived, "too little was archived"
        s.cluster.kill(*nodes)
        for node in s.random.sample(nodes, salvages):
            s.expect("R4", (reply := s.cli.call("salvage", node.dir)).code == 0, "a folder can be salvaged", reply)
        for node in nodes:
            disks.wipe(node.dir)
            s.cluster.launch(node)
        reply = s.cli.call("init", "--restore", URL, "--restore-as", "real", "--drop-after-gaps")
        assert s.expect("R1", reply.code == 0, "a restore succeeds", reply)
        assert s.cli.call("group", "admit", "--all").code == 0
        lost = [each for each in reply.json["restored"]["lost"] if each["stream"] == STREAM]
        apis.declare([] if salvages == len(nodes) else lost)
        again = s.cli.call("init", "--restore", URL, "--restore-as", "real", "--drop-after-gaps")
        is_told = again.code != 0 or again.json.get("restored", {}).get("lost") == reply.json["restored"]["lost"]
        s.expect("R5", is_told, "a restore that is asked for again lists the same losses", again)
        time.sleep(CARRY_ON_S)
    _expect_quiet_slots_to_end(s)


def _force(s, spares_the_leader):
    """Two replicas go on for a moment without the third, and are then lost. A leader is left with a tail in doubt."""
    note_lineage(s)
    with Disaster(s) as apis:
        apis.stop_resharding()
        time.sleep(2)
        partition = s.random.choice([each for each in open_partitions(s.cli, STREAM) if each["leader"]])
        survivor = next(at for at in partition["replicas"] if (at == partition["leader"]) == spares_the_leader)
        gone = [s.cluster.at(at) for at in partition["replicas"] if at != survivor]
        s.cluster.cut(s.cluster.at(survivor), peers=gone, clients=False)
        time.sleep(2)
        s.cluster.kill(*gone)
        addresses = {node.address for node in gone}

        def stuck():
            return [each["id"] for each in open_partitions(s.cli, STREAM) if addresses <= set(each["replicas"])]

        def force(number):
            return s.cli.call("partition", "force-seal", STREAM, number, "--accept-loss")

        killed_at, lost = s.record.now(), []
        assert (numbers := within(STUCK_S, stuck)), "the partition moved before its majority was lost"
        if s.record.now() < killed_at + STUCK_S / 2:
            s.expect("O5", (reply := force(numbers[0])).code == 1, "a seal cannot be forced at once", reply)
        time.sleep(STUCK_S + 3)
        for number in numbers:
            if number in stuck():
                reply = force(number)
                assert s.expect("O5", reply.code == 0, "the forced seal is done", reply)
                lost += [] if "loses nothing" in reply.err else reply.json["at_risk"]
        apis.declare(lost, gone)
        time.sleep(CARRY_ON_S)


for name, salvages in (("every-api-restore", 0), ("every-api-salvage", 3)):
    scenario(name, nodes=3, has_store=True, **WITH_KAFKA, epilogue=partial(_restore, salvages=salvages))(_briefly)
for name, spares in (("every-api-forced-seal", False), ("every-api-forced-seal-of-a-leader", True)):
    scenario(name, nodes=7, **WITH_KAFKA, epilogue=partial(_force, spares_the_leader=spares))(_briefly)
