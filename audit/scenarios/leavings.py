"""What is left after a deletion, retention, a missing object, a withdrawn salvage or a forced seal of five."""

import json
import time

from harness import disks
from harness.group import PATIENCE_S, await_exit
from harness.record import within
from harness.resharder import open_partitions
from harness.side import KEYS, Side, number_of
from harness.stage import scenario
from harness.store import URL

from .crashes import LONG_S, kills_and_pauses
from .disasters import STUCK_S, _briefly
from .kafka import WITH_KAFKA
from .kafka_questions import ask_kafka
from .restores import note_lineage
from .settings import _records
from .store import CATCH_UP_S


def _in_a_line(side, partitions, count):
    """Seals that many partitions, one after another. Returns the numbers in each."""
    return [(side.save(count), side.roll_all())[0] for _ in range(partitions)]


def _await_release(side):
    def is_released():
        return not any(each["replicas"] for each in side.lineage() if each["children"])

    assert within(CATCH_UP_S, is_released, every_s=1), "too little was released"


def _begin_again(s, url):
    """Returns the losses that are listed."""
    for node in s.cluster.nodes:
        disks.wipe(node.dir)
    s.cluster.start(*s.cluster.nodes)
    reply = s.cli.call("init", "--restore", url, "--restore-as", "real")
    assert s.expect("R1", reply.code == 0, "a restore succeeds", reply)
    return reply.json["restored"]["lost"]


@scenario(nodes=3, **WITH_KAFKA)
def a_topic_made_again(s):
    """A producer runs through it, and a Kafka group had an offset."""
    side, answers = Side(s, "twice", "--slots", 1), []
    producer = s.cli.spawn("bystander", "produce", side.name, on_line=lambda line: answers.append(json.loads(line)))

    def send(value):
        producer.send([{"key": "native", "value": value}])
        assert s.expect("I3", within(PATIENCE_S, lambda: len(answers) == producer.lines_sent), "it is answered", value)
        return answers[-1]["outcome"]

    assert send("old") == "saved" and ask_kafka(s, "commit_from_outside", side.name, 1) == {"offset": 1}
    assert s.cli.call("stream", "delete", side.name).code == 0
    side = Side(s, side.name, "--slots", 1)
    outcomes = {f"new-{n}": send(f"new-{n}") for n in range(5)}
    stored = [each["value"] for each in _records(s, side.name)]
    is_right = stored == [value for value, outcome in outcomes.items() if outcome == "saved"] and "new-4" in stored
    s.expect("F7", is_right, "a running producer looks the name up again, and its answers are true", (outcomes, stored))
    saw = ask_kafka(s, "committed", side.name, 1)
    s.expect("F7", saw["offset"] < 0, "a topic that is made again has no offsets", saw)
    producer.end_input()
    await_exit(s.record, producer, PATIENCE_S)


@scenario(**WITH_KAFKA)
def retention_of_a_topic(s):
    limit = 1_000_000
    side = Side(s, "trimmed", "--slots", 4, "--partitions", 2, "--retention-bytes", limit, "--roll-bytes", "200KB")
    faults = s.record.background(kills_and_pauses, s)
    while faults.is_alive():
        newest = side.save(200, size=1000)[-1]
        time.sleep(0.5)
    time.sleep(LONG_S)
    kept = side.read(limit)
    s.expect("O7", len(kept) < newest / 2, "a topic's old records go", (len(kept), newest))
    got = [number_of(value) for _, value in ask_kafka(s, "to_the_end", side.name, 4)["records"]]
    s.record.add("side read", stream=side.name, numbers=got, code=0, err="through Kafka", limit_bytes=limit)


@scenario(nodes=3, has_store=True, is_long=True)
def all_before_a_missing_object(s):
    side = Side(s, "line", "--local-retention", "10s")
    saved = _in_a_line(side, 6, 500)
    _await_release(side)
    full = [each for each in side.lineage() if each["children"] and each["end_offset"] > each["start_offset"]]
    name = s.store.named(f"data/{full[3]['id']:020}-")[-1]
    intact = s.store.objects.pop(name)
    s.cluster.kill(*s.cluster.nodes)
    s.cluster.start(*s.cluster.nodes)
    for flags in ((), ("--group", "late"), ("--eager",)):
        reply, got = side.numbers(*flags)
        is_right = reply.code == 1 and name in reply.err and sorted(got) == sum(saved, [])[: full[3]["start_offset"]]
        s.expect("H4", is_right, "a reader gets all that comes before it", (flags, len(got), full[3], reply.err))
    s.store.objects[name] = intact
    side.read()


def _use_a_folder_as_the_store(s):
    note_lineage(s)
    (store := s.folder / "history").mkdir()
    assert (reply := s.cli.call("init", "--object-store", f"file://{store}")).code == 0, reply
    side = Side(s, "filed", "--local-retention", "10s")
    for node in s.cluster.nodes:
        _in_a_line(side, 3, 500)
        s.cluster.kill(node)
        s.cluster.start(node)
        s.cluster.await_healthy()
    _await_release(side)
    side.read()
    s.cluster.kill(*s.cluster.nodes)
    _begin_again(s, f"file://{store}")
    side.save(KEYS)
    side.read()


def _withdraw_a_salvage(s):
    """The nodes are started again after their salvage, and save more. Then they are lost."""
    note_lineage(s)
    side = Side(s, "withdrawn")
    early = side.save(200)
    time.sleep(LONG_S)  # For a catalogue to have the stream.
    s.cluster.kill(*s.cluster.nodes)
    for node in s.cluster.nodes:
        s.expect("R4", (reply := s.cli.call("salvage", node.dir)).code == 0, "a folder can be salvaged", reply)
    s.cluster.start(*s.cluster.nodes)
    late = side.save(200)
    s.cluster.kill(*s.cluster.nodes)
    lost = [each for each in _begin_again(s, URL) if each["stream"] == side.name]
    reply, got = side.numbers()
    is_told = sorted(got) == early + late or any(each["from_offset"] <= len(got) for each in lost)
    s.expect("R5", reply.code == 0 and is_told, "a salvage that was withdrawn is not believed", (len(got), lost))


def _force_among_two_survivors(s):
    """Of five replicas, one lags and three are then lost. The fifth knows that all is committed."""
    note_lineage(s)
    side = Side(s, "five", "--replicas", 5)
    side.save(200)
    token = s.cli.call("consume", side.name, "--until-end", is_large=True).json["checkpoint"]
    (partition,) = open_partitions(s.cli, side.name)
    voters = s.cluster.status()["metadata"]["voters"]
    *gone, laggard, _ = map(s.cluster.at, sorted(partition["replicas"], key=voters.__contains__))
    s.cluster.kill(laggard)
    later = side.save(200)
    time.sleep(3)
    s.cluster.kill(*gone)
    s.cluster.start(laggard)
    time.sleep(STUCK_S + 3)
    for each in open_partitions(s.cli, side.name):
        reply = s.cli.call("partition", "force-seal", side.name, each["id"], "--accept-loss")
        assert s.expect("O5", reply.code == 0, "the forced seal is done", reply)
    later += side.save(200)
    for returning in ([], gone):
        s.cluster.start(*returning)
        time.sleep(len(returning))
        side.read()
        reply, got = side.numbers("--checkpoint", token)
        s.expect("O5", sorted(got) == later, "an earlier checkpoint skips nothing", (len(got), reply.err))
    s.cluster.await_healthy()


scenario("a-folder-as-the-store", nodes=3, is_long=True, epilogue=_use_a_folder_as_the_store)(_briefly)
scenario("withdrawn-salvage", nodes=3, has_store=True, epilogue=_withdraw_a_salvage)(_briefly)
scenario("forced-seal-among-two-survivors", nodes=9, epilogue=_force_among_two_survivors)(_briefly)
