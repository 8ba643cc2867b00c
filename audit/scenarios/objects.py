"""History whose holder is dead, whose objects are another cluster's, or which one node sees in a replica of the bucket."""

import json
import random
import shutil
import time

from checks.readers import CARRY_ON_S
from harness.record import within
from harness.side import Side
from harness.stage import scenario

from .archiving import GIVES_WAY_S, _leader
from .disasters import _briefly
from .leavings import _in_a_line
from .restores import note_lineage
from .store import CATCH_UP_S, WITH_A_STORE, _expect_to_catch_up, await_releases


@scenario(**WITH_A_STORE)
def archived_past_a_dead_holder(s):
    """The stream had one replica, and has three now. Its archived partitions keep their only holder."""
    side = Side(s, "once-sole", "--replicas", 1)
    _in_a_line(side, 3, 200)

    def is_archived():
        return all(each["archived"] for each in side.lineage() if each["children"])

    assert within(CATCH_UP_S, is_archived, every_s=1), "too little was archived"
    side.configure("--replicas", 3)
    side.roll_all()
    assert within(CATCH_UP_S, is_archived, every_s=1), "too little was archived"
    s.cluster.await_healthy()
    holders = side.lineage()[0]["replicas"]
    s.expect("harness", len(holders) == 1, "an archived partition has one holder", holders)
    s.cluster.kill(holder := s.cluster.at(holders[0]))
    began = s.record.now()
    side.read()
    s.expect("I18", s.record.now() - began < CARRY_ON_S, "a reader gets it from the store", s.record.now() - began)
    s.cluster.start(holder)


@scenario(**WITH_A_STORE)
def a_replica_of_the_bucket(s):
    """The metadata leader finds it at the URL, and then another node does. H1 judges what is archived meanwhile."""
    await_releases(s)
    for pick in (_leader, lambda s: s.random.choice([it for it in s.cluster.nodes if it is not _leader(s)])):
        with s.store.replicated_for(pick(s).host):
            time.sleep(GIVES_WAY_S + 10)
        _expect_to_catch_up(s)
    s.traffic.read_everything()


def _twin(s, name):
    """A cluster of one node, with a folder as its store. Its values begin with its name, and are as long as any twin's."""
    node, store = s.cluster.stranger(name), s.folder / f"{name}-store"
    store.mkdir()
    s.cli.addresses = [node.address]
    s.cluster.launch(node)
    assert (reply := s.cli.call("init", "--object-store", f"file://{store}")).code == 0, reply
    assert s.cli.call("stream", "create", "alike", "--replicas", 1, "--local-retention", "10s").code == 0

    def describe():
        return s.cli.call("stream", "describe", "alike", "--lineage", via=node.address).json["partitions"]

    for n in range(20):
        line = json.dumps({"key": f"van-{n}", "value": f"{name} {random.Random(n).randbytes(100_000).hex()}"})
        assert s.cli.call("produce", "alike", stdin=line, is_large=True).code == 0
    assert s.cli.call("partition", "roll", "alike", describe()[0]["id"]).code == 0
    return node, store / "data", describe


def _overwrite_an_object(s):
    """It takes another cluster's bytes once its node has read a little of it, and so knows its footer."""
    note_lineage(s)
    (node, ours, describe), (_, theirs, describe_theirs) = (_twin(s, name) for name in ("our", "any"))
    assert within(CATCH_UP_S, lambda: not any(it()[0]["replicas"] for it in (describe, describe_theirs)), every_s=1)
    (target,), (source,) = ours.iterdir(), theirs.iterdir()

    def read(*flags):
        reply = s.cli.call("consume", "alike", "--until-end", *flags, via=node.address, is_large=True)
        return reply, [each["value"][:3] for each in reply.objects if "value" in each]

    assert read("--key", "van-0")[1] == ["our"]
    intact = target.read_bytes()
    shutil.copyfile(source, target)
    for flags, count in ((("--key", "van-7"), 1), (("--key", "van-13"), 1), ((), 20)):
        reply, got = read(*flags)
        is_right = set(got) <= {"our"} and (len(got) == count if reply.code == 0 else target.name in reply.err)
        s.expect("H4", is_right, "a reader gets our records, or an error", (flags, reply.code, got, reply.err))
    target.write_bytes(intact)
    s.expect("H4", within(CARRY_ON_S, lambda: read()[1] == ["our"] * 20), "once it is put back, all can be read")


scenario("an-overwritten-object", nodes=3, is_long=True, epilogue=_overwrite_an_object)(_briefly)
