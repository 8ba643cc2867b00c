"""What a restored cluster must know of the old one: its keys' numbers, their slots, and where its groups were."""

import json
import signal
import time
from functools import partial

from harness.group import PATIENCE_S, await_exit
from harness.record import within
from harness.side import Side, number_of
from harness.stage import scenario
from harness.store import URL

from .answers import Vans
from .crashes import LONG_S
from .disasters import _briefly
from .kafka import WITH_KAFKA
from .kafka_questions import ask_kafka
from .leavings import _begin_again
from .restores import note_lineage
from .store import CATCH_UP_S
from .upgrades import _begin_with_the_previous_build

VANS = [f"van-{n}" for n in range(20)]
# More than the 65,536 that a topic lists.
FLEET = 100_000
CATALOGUE_S = 5


def _archive(s, side):
    """It also leaves time for the catalogue that calls it so."""
    side.roll_all()
    assert within(CATCH_UP_S, lambda: all(it["archived"] for it in side.lineage() if it["children"]), every_s=1)
    time.sleep(CATALOGUE_S * 2)


def _resend_after_a_restore(s, lacks_an_object):
    """Another gateway sends every reading again, and one more. The object may be put back only after that."""
    note_lineage(s)
    side = Side(s, "numbered")
    vans = Vans(s, side.name)
    for _ in range(3):
        vans.send(VANS)
        vans.await_answers()
        side.roll_all()
    vans.end()
    _archive(s, side)
    newest = [each["id"] for each in side.lineage() if each["children"]][-2:]
    s.cluster.kill(*s.cluster.nodes)
    names = [name for each in newest for name in s.store.named(f"data/{each:020}-")]
    hidden = {name: s.store.objects.pop(name) for name in names if lacks_an_object}
    s.cli.use_build(s.current)
    _begin_again(s, URL)
    again = Vans(s, side.name)
    for _ in range(4):
        again.send(VANS)
    time.sleep(2 * LONG_S * lacks_an_object)
    s.store.objects.update(hidden)
    again.await_answers()
    stored = sorted(again.end(), key=lambda reading: VANS.index(reading[0]))
    due = [(key, seq + 1) for key in VANS for seq in range(4)]
    s.expect("R6", stored == due, "a resend through another producer is stored once", (len(stored), stored[:8]))
    wrong = [it for it, outcome in again.outcomes.items() if outcome == "refused" or it[1] == 4 and outcome != "saved"]
    s.expect("R7", not wrong, "none is refused, and the new readings are saved", wrong[:5])


def _keep_a_young_group(s):
    """No catalogue has the group. Its member sleeps through the restore, and through the first writes after it."""
    note_lineage(s)
    side, got = Side(s, "young", "--partitions", 2), []
    side.save(100)
    _archive(s, side)
    s.store.fault = "read-only"
    flags = ("--group", "young", "--from", "latest")
    member = s.cli.spawn("bystander", "consume", side.name, *flags, on_line=lambda line: got.append(json.loads(line)))
    assert within(PATIENCE_S, lambda: side.save(1) and got), "the member gets nothing"
    time.sleep(2)
    member.signal(signal.SIGSTOP)
    s.cluster.kill(*s.cluster.nodes)
    time.sleep(1)  # For the store to refuse what they had sent.
    s.store.fault = None
    _begin_again(s, URL)
    due = set(side.save(200))
    member.signal(signal.SIGCONT)

    def skipped():
        return due - {number_of(each["value"]) for each in list(got)}

    s.expect(
        "R2", within(PATIENCE_S, lambda: not skipped()), "a member that kept running skips nothing", len(skipped())
    )
    member.signal(signal.SIGTERM)
    await_exit(s.record, member, PATIENCE_S)


def _share_a_topic_with_a_fleet(s):
    """librdkafka places keys otherwise. It may write its own, and none of the fleet's, before a restore and after."""
    note_lineage(s)
    side = Side(s, "fleet", "--slots", 16, "--partitions", 2)
    lines = "".join(json.dumps({"key": f"van-{n}", "value": "0", "key_seq": 1}) + "\n" for n in range(FLEET))
    answers = s.cli.call("produce", side.name, stdin=lines, is_large=True).objects
    assert sum(each["outcome"] == "saved" for each in answers) == FLEET

    def write(when):
        saw = ask_kafka(s, "own_keys", side.name, 16)
        s.expect("KA13", saw == {"saved": 20}, f"librdkafka writes its own keys {when}", saw)
        ask_kafka(s, "default_keys", side.name, 16)
        lines = "".join(json.dumps({"key": f"kafka-{n}", "value": "native"}) + "\n" for n in range(20))
        s.cli.call("produce", side.name, stdin=lines)
        slots = ask_kafka(s, "to_the_end", side.name, 16)["slots"]
        split = [key for key, its in slots.items() if len(set(its)) > 1]
        s.expect("KA13", len(slots) >= FLEET and not split, f"no key is in two slots {when}", (len(slots), split))

    write("beside a large fleet")
    _archive(s, side)
    s.cluster.kill(*s.cluster.nodes)
    _begin_again(s, URL)
    write("after a restore")


RESTORED = {"nodes": 3, "has_store": True, "is_long": True}
OLDER = {"prepare": _begin_with_the_previous_build, "needs_previous": True}
for name, lacks_an_object, more in (
    ("resends-past-a-missing-object", True, {}),
    ("resends-to-an-older-store", False, OLDER),
):
    scenario(name, **RESTORED, **more, epilogue=partial(_resend_after_a_restore, lacks_an_object=lacks_an_object))(
        _briefly
    )
scenario("a-young-group-through-a-restore", **RESTORED, epilogue=_keep_a_young_group)(_briefly)
scenario("a-fleet-beside-librdkafka", **RESTORED | WITH_KAFKA, epilogue=_share_a_topic_with_a_fleet)(_briefly)
