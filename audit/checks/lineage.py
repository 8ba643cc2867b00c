"""What was said about partitions, against where the records are."""

import json

from harness.hashing import key_hash
from harness.sealed import are_alike

from .history import by_key
from .registry import check


def _hashes(partition):
    return int(partition["first_hash"], 16), int(partition["last_hash"], 16)


def _calls(h, *words):
    return [
        (call, json.loads(call["out"]))
        for call in h.of("call")
        if call["args"][0] == words[0]
        and call["args"][1:2]
        and call["args"][1] in words[1:]
        and call["args"][2:3] == ["vans"]
        and call["out"]
    ]


def descriptions(h):
    return [(call, answer["partitions"]) for call, answer in _calls(h, "stream", "describe")]


def reshards(h):
    return _calls(h, "partition", "split", "merge", "roll")


def _parents(call):
    return sorted(map(int, call["args"][3 : 5 if call["args"][1] == "merge" else 4]))


@check("P3")
def records_lie_inside_their_partition(h):
    for each in h.log if h.partitions else []:
        partition = h.partitions.get(each.partition)
        if not partition:
            yield f"{each} is in a partition that the lineage lacks"
            continue
        (first, last), end = _hashes(partition), partition["end_offset"]
        if not (
            first <= key_hash(each.key) <= last
            and partition["start_offset"] <= each.offset
            and (end is None or each.offset < end)
        ):
            yield f"{each} is outside {partition}"


@check("P3")
def a_seal_never_changes(h):
    first_said = {}
    for call, partitions in descriptions(h):
        for each in partitions:
            ending = (each["end_offset"], each["children"])
            if each["state"] == "sealed" and first_said.setdefault(each["id"], ending) != ending:
                yield f"partition {each['id']} ended at {first_said[each['id']]}, and at {call['t']:.2f} s at {ending}"


@check("S1")
def parent_and_child_never_both_take_writes(h):
    """Once a child has acknowledged a write, none that is sent later may go to its parent."""
    first_answer, last_send = {}, {}
    for write in h.saved:
        if write.key_seq is None:
            partition = write.answers[0]["partition"]
            first_answer[partition] = min(first_answer.get(partition, write.answered_at), write.answered_at)
            last_send[partition] = max(last_send.get(partition, 0), write.sent_at)
    for child, at in first_answer.items():
        yield from (
            f"{parent} saved a write sent after its child {child} had saved one, at {at:.2f} s"
            for parent in h.partitions.get(child, {}).get("parents", [])
            if last_send.get(parent, 0) > at
        )


@check("P2")
def a_keys_offsets_only_rise(h):
    for records in by_key(h.log).values():
        yield from (f"{b} follows {a}" for a, b in zip(records, records[1:]) if b.offset <= a.offset)


@check("I11")
def open_partitions_tile_the_hashes(h):
    for call, partitions in descriptions(h):
        ranges = sorted(_hashes(each) for each in partitions if each["state"] == "open")
        if [first for first, _ in ranges] + [2**64] != [0] + [last + 1 for _, last in ranges]:
            yield f"at {call['t']:.2f} s the open ranges are {ranges}"
        for each in partitions:
            if not (each["state"] == "open") == (not each["children"]) == (each["end_offset"] is None):
                yield f"at {call['t']:.2f} s: {each}"


@check("I11")
def parents_and_children_agree(h):
    """Children cover just their parents' hashes, and start after them. Retention may have taken a parent."""
    for parent in (each for each in h.partitions.values() if each["children"]):
        children = [h.partitions.get(child) for child in parent["children"]]
        if not all(child and parent["id"] in child["parents"] for child in children):
            yield f"{parent} has the children {children}"
        elif any(child["start_offset"] < parent["end_offset"] for child in children):
            yield f"{parent} ends after the start of one of {children}"
        elif all(parents := [h.partitions.get(each) for each in children[0]["parents"]]):
            if not _span(parents) or _span(parents) != _span(children):
                yield f"{children} do not cover just {parents}"
    for child in h.partitions.values():
        parents = (h.partitions[each] for each in child["parents"] if each in h.partitions)
        yield from (f"{each} lacks its child {child}" for each in parents if child["id"] not in each["children"])


def _span(partitions):
    """Their first hash and their last, unless they leave a gap or overlap."""
    ranges = sorted(map(_hashes, partitions))
    return all(a[1] + 1 == b[0] for a, b in zip(ranges, ranges[1:])) and (ranges[0][0], ranges[-1][1])


@check("P1")
def a_partition_has_a_record_at_every_offset(h):
    """So no record is out of reach, even one whose producer got no answer. A kept resend takes an offset too."""
    offsets, numbered = {}, {(each.value, each.key_seq) for each in h.writes if each.key_seq is not None}
    for each in h.log:
        offsets.setdefault(each.partition, []).append(each.offset)
    for kept in (reading for event in h.of("kept") for reading in event["readings"]):
        original = h.stored.get(kept["value"])
        if not (original and original.key == kept["key"] and original.offset < kept["offset"]):
            yield f"{kept} is kept from readers, and is no resend of a record that they get"
        if (kept["value"], kept.get("key_seq")) not in numbered:
            yield f"{kept} was never sent with that number"
        if h.partitions:
            first, last = _hashes(h.partitions[kept["partition"]]) if kept["partition"] in h.partitions else (1, 0)
            if not first <= key_hash(kept["key"]) <= last:
                yield f"{kept} is in no partition of its key"
        offsets.setdefault(kept["partition"], []).append(kept["offset"])
    for each in h.partitions.values():
        found, start, end = (sorted(offsets.get(each["id"], [])), each["start_offset"], each["end_offset"])
        if found != list(range(start, start + len(found))) or end not in (None, start + len(found)):
            yield f"{each} has {len(found)} records, from {found[:1]} to {found[-1:]}"


@check("I12")
def reshards_did_what_they_said(h):
    for call, answer in reshards(h) if h.partitions else []:
        if (call["code"] == 0) != (answer["outcome"] == "done"):
            yield f"{call['args']} said {answer} with exit code {call['code']}"
        children = [h.partitions.get(child) for child in answer.get("children", [])]
        if not all(child and sorted(child["parents"]) == _parents(call) for child in children):
            yield f"{call['args']} said {answer}, and the lineage has {children}"
        if answer["outcome"] == "done" and len(children) != (2 if call["args"][1] == "split" else 1):
            yield f"{call['args']} said {answer}"
        if "--at" in call["args"] and answer["outcome"] != "unknown":
            at, parent = (call["args"][call["args"].index("--at") + 1], h.partitions.get(_parents(call)[0], {}))
            happened = at in [h.partitions[child]["first_hash"] for child in parent.get("children", [])[1:]]
            if happened != (answer["outcome"] == "done"):
                yield f"{call['args']} said {answer}, and the lineage has {parent}"


@check("I12")
def a_merge_that_said_no_did_not_happen(h):
    """Unless another that was asked for may have, or the stream merges by itself."""
    asked = [call for call in h.of("call") if call["args"][:3] == ["partition", "merge", "vans"]]
    said_no = [call for call, answer in reshards(h) if answer["outcome"] in ("refused", "rolled_back")]
    possible = [_parents(call) for call in asked if call not in said_no]
    if not any("--autoscale" in call["args"] for call in h.of("call")):
        for each in h.partitions.values():
            parents = sorted(each["parents"])
            if len(parents) == 2 and parents not in possible and parents in map(_parents, asked):
                yield f"partition {each['id']} is a merge of {parents}"


@check("A3")
def nothing_splits_or_merges_unasked(h):
    if not any({"vans", "--autoscale"} <= set(call["args"]) for call in h.of("call")):
        orders = (["partition", "split", "vans"], ["partition", "merge", "vans"])
        asked = {(call["args"][1], *_parents(call)) for call in h.of("call") if call["args"][:3] in orders}
        for each in h.partitions.values():
            if len(each["children"]) > 1 and ("split", each["id"]) not in asked:
                yield f"partition {each['id']} was split"
            if len(each["parents"]) > 1 and ("merge", *sorted(each["parents"])) not in asked:
                yield f"partition {each['id']} is a merge of {each['parents']}"


@check("I13")
def a_finished_reshard_shows_from_any_node(h):
    """Only while no node is impaired is it certain that every node can reach the metadata group."""
    done = [(call["t"], _parents(call)[0]) for call, answer in reshards(h) if answer["outcome"] == "done"]
    for call, partitions in descriptions(h):
        if not any(stretch.fault["impaired"] for stretch in h.during(max(0, call["began"] - 5), call["t"])):
            still_open = {each["id"] for each in partitions if each["state"] == "open"}
            yield from (
                f"{call['via']} showed {parent} open at {call['began']:.2f} s; it was done at {at:.2f} s"
                for at, parent in done
                if at < call["began"] and parent in still_open
            )


@check("I14")
def healthy_means_three_equal_files(h):
    for event in h.of("files"):
        for partition, copies in event["copies"].items():
            if len(copies) < 3 or None in copies.values() or not are_alike(copies.values()):
                yield f"sealed partition {partition}: {copies}"
