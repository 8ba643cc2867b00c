"""Life after a restore, a forced seal or a `give-up`: groups run through it, faults follow, and new readers start."""

import json
import time
from functools import partial

from checks.disasters import CARRY_ON_S
from checks.timing import RESUME_S
from harness import disks, memory
from harness.apis import STREAM
from harness.disaster import Aftermath
from harness.record import within
from harness.resharder import open_partitions
from harness.stage import scenario
from harness.store import URL

from .crashes import LONG_S
from .disasters import STUCK_S, _briefly
from .kafka import WITH_KAFKA
from .restores import note_lineage
from .store import CATCH_UP_S


def _live_on(s, apis):
    time.sleep(CARRY_ON_S / 2)
    apis.resume_resharding()
    s.cluster.await_healthy(limit_s=CATCH_UP_S)
    for nodes in ([s.random.choice(s.running())], s.running()):
        time.sleep(3)
        s.cluster.kill(*nodes)
        s.cluster.start(*nodes)
        s.cluster.await_healthy()
    apis.add_late_readers()
    time.sleep(LONG_S)


def _restore(s, salvages, times):
    """Reshards are under way. A second restore comes before the first one's cluster has archived much."""
    note_lineage(s)
    nodes = s.cluster.nodes
    with Aftermath(s) as apis:
        assert within(CATCH_UP_S, lambda: any(each["archived"] for each in apis.lineage() if each["children"]))
        for _ in range(times):
            time.sleep(s.random.uniform(1, 8))
            s.cluster.kill(*nodes)
            for node in s.random.sample(nodes, salvages):
                s.expect("R4", (reply := s.cli.call("salvage", node.dir)).code == 0, "a folder can be salvaged", reply)
            for node in nodes:
                disks.wipe(node.dir)
            s.cluster.start(*nodes)
            reply = s.cli.call("init", "--restore", URL, "--restore-as", "real", "--drop-after-gaps")
            assert s.expect("R1", reply.code == 0, "a restore succeeds", reply)
            assert s.cli.call("group", "admit", "--all").code == 0
        lost = [each for each in reply.json["restored"]["lost"] if each["stream"] == STREAM]
        apis.declare([] if 2 * salvages > len(nodes) else lost)
        apis.list_shards_again()
        _live_on(s, apis)


def _force_and_return(s):
    """Two nodes of seven are lost. They come back with their disks once their partitions are sealed by force."""
    note_lineage(s)
    with Aftermath(s) as apis:
        apis.stop_resharding()
        time.sleep(2)
        replicas = s.random.choice([each for each in open_partitions(s.cli, STREAM) if each["leader"]])["replicas"]
        survivor, *gone = map(s.cluster.at, s.random.sample(replicas, 3))
        s.cluster.cut(survivor, peers=gone, clients=False)
        time.sleep(1)
        s.cluster.kill(*gone)
        s.cluster.heal(survivor)
        time.sleep(STUCK_S + 3)
        lost = []
        for each in open_partitions(s.cli, STREAM):
            if {node.address for node in gone} <= set(each["replicas"]):
                reply = s.cli.call("partition", "force-seal", STREAM, each["id"], "--accept-loss")
                assert s.expect("O5", reply.code == 0, "the forced seal is done", reply)
                lost += [] if "loses nothing" in reply.err else reply.json["at_risk"]
        apis.declare(lost, gone)
        time.sleep(LONG_S)
        s.cluster.start(*gone)
        _live_on(s, apis)
    _expect_set_aside(s, apis.lost_values())


def _files(s, pattern):
    return [file for node in s.cluster.nodes for file in node.dir.glob(pattern)]


def _expect_set_aside(s, values):
    """A record in an `unchecked-*` file is missing too: no replay reads that, and nothing here damages a file."""
    files, unchecked_files = (_files(s, pattern) for pattern in ("set-aside-*", "unchecked-[0-9]*"))
    kept = {json.loads(line).get("value") for file in files for line in file.read_text().splitlines()}
    missing = [value[-12:] for value in values if value not in kept]
    saw = (len(values), len(missing), missing[:5], [str(file) for file in unchecked_files])
    s.expect("R9", not missing, "once its nodes are back, all that a forced seal lost is set aside", saw)
    twice = [str(file) for file in files if len(set(lines := file.read_text().splitlines())) < len(lines)]
    s.expect("R9", not twice, "no restart sets a record aside again", twice)
    if files:
        is_told = within(10, lambda: "set-aside" in str(s.cluster.status()), every_s=1)
        s.expect("R9", is_told, "status warns of what is set aside", s.cluster.status())


def _give_up(s):
    """One node is gone, and the others lose power. Nothing is saved until it is given up, and nothing is lost."""
    note_lineage(s)
    with Aftermath(s) as apis:
        time.sleep(3)
        gone, *others = s.random.sample(s.cluster.nodes, 3)
        s.cluster.kill(*s.cluster.nodes)
        killed_at = s.record.now()
        for node in others:
            memory.lose(node)
        s.cluster.start(*others)
        time.sleep(STUCK_S + 3)
        s.cli.call("node", "give-up", gone.address)
        time.sleep(2)
        early = apis.saved_since(killed_at)
        s.expect("P6", not early, "nothing is saved until the loss is accepted", early[:3])
        reply = s.cli.call("node", "give-up", gone.address, "--accept-loss")
        assert s.expect("O16", reply.code == 0, "a node can be given up", reply)
        apis.declare([], [gone])
        s.expect("O16", within(RESUME_S, lambda: apis.saved_since(killed_at)), "writes then resume within 5 s")
        time.sleep(LONG_S)
        s.cluster.launch(gone)
        has_stopped = within(10, lambda: gone.process.poll() is not None) and "was given up" in gone.log.read_text()
        s.expect("O16", has_stopped, "its folder can never rejoin", gone.log.read_text()[-600:])
        gone.process.kill()
        gone.process.wait()
        disks.wipe(gone.dir)
        s.cluster.start(gone)
        _live_on(s, apis)


def _give_up_while_one_is_away(s):
    """All five lose power. One is gone for good, and another returns only after that one has been given up."""
    note_lineage(s)
    with Aftermath(s) as apis:
        time.sleep(3)
        gone, away, *others = s.random.sample(s.cluster.nodes, 5)
        s.cluster.kill(*s.cluster.nodes)
        for node in s.cluster.nodes:
            memory.lose(node)
        s.cluster.start(*others)
        time.sleep(STUCK_S + 3)
        s.cli.call("node", "give-up", gone.address, "--accept-loss")
        time.sleep(LONG_S)
        s.cluster.start(away)
        time.sleep(LONG_S)
        s.cli.call("node", "give-up", gone.address, "--accept-loss")
        apis.declare([], [gone])
        disks.wipe(gone.dir)
        s.cluster.start(gone)
        _live_on(s, apis)


for name, salvages, times in (
    ("life-after-a-restore", 0, 1),
    ("life-after-two-restores", 0, 2),
    ("life-after-a-minoritys-salvage", 1, 1),
    ("life-after-two-salvages", 2, 2),
):
    scenario(name, nodes=3, has_store=True, **WITH_KAFKA, epilogue=partial(_restore, salvages=salvages, times=times))(
        _briefly
    )
scenario("life-after-a-forced-seal", nodes=7, **WITH_KAFKA, epilogue=_force_and_return)(_briefly)
scenario("life-after-giving-a-node-up", nodes=3, **WITH_KAFKA, epilogue=_give_up)(_briefly)
scenario("giving-up-while-a-node-is-away", **WITH_KAFKA, epilogue=_give_up_while_one_is_away)(_briefly)
