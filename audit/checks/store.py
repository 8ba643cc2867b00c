"""The object store's own account of what was put and deleted, and what a cluster that was restored from it holds."""

from .history import Checkpoint, Delivery, by_key
from .lineage import descriptions
from .registry import check


def _records(lines):
    return [Delivery(each["key"], each["value"], each["partition"], each["offset"], None) for each in lines]


def _values(records):
    return {key: [each.value for each in its] for key, its in by_key(records).items()}


@check("H1")
def archived_means_it_is_in_the_store(h):
    """So are its ancestors, and so is whatever the nodes have let go. The stream `vans` has no retention."""
    put_at = {}
    for put in h.of("put"):
        put_at.setdefault(put["name"].partition("-")[0], put["t"])
    for call, partitions in descriptions(h):
        archived = {each["id"] for each in partitions if each.get("archived")}
        for each in partitions:
            if each["id"] in archived:
                is_empty = each["end_offset"] == each["start_offset"]
                if not is_empty and put_at.get(f"data/{each['id']:020}", call["t"]) >= call["t"]:
                    yield f"at {call['t']:.2f} s partition {each['id']} is archived, and has no object"
                if not archived.issuperset(each["parents"]):
                    yield f"at {call['t']:.2f} s partition {each['id']} is archived, and a parent is not"
            elif not each["replicas"]:
                yield f"at {call['t']:.2f} s partition {each['id']} has no replica, and is not archived"


@check("H1")
def no_object_changes(h):
    first = {}
    for put in h.of("put"):
        if put["name"].startswith(("data/", "pages/")) and first.setdefault(put["name"], put["etag"]) != put["etag"]:
            yield f"{put['name']} got other bytes at {put['t']:.2f} s, from {put['by']}"


@check("H4")
def a_bad_object_is_an_error(h):
    """`followers_skip_nothing` sees to it that all before the error is right."""
    for reader in h.in_role("follower"):
        if name := reader.facts.get("may_fail_at"):
            what = f"with {name} {reader.facts['damage']}, {reader.name}"
            if not reader.ended_cleanly and name not in reader.exit.get("err", ""):
                yield f"{what} ended without naming it: {reader.exit}"
            if reader.ended_cleanly:
                got = {each.value for each in reader.deliveries}
                missed = sum(write.answered_at < reader.facts["t"] and write.value not in got for write in h.saved)
                if missed or reader.facts["must_fail"]:
                    yield f"{what} ended without an error, and missed {missed} records"


@check("R1")
def a_restore_keeps_a_prefix_of_each_key(h):
    """It has all that was archived, or after a salvage all that was saved. Then comes what was written since."""
    for restored in h.of("restored"):
        old, new = by_key(h.log), by_key(_records(restored["log"]))
        written = {line["key"]: line["value"] for line in restored["written"]}
        for key in sorted(old.keys() | new.keys() | written.keys()):
            before, kept = old.get(key, []), list(new.get(key, []))
            if key in written and not (kept and kept.pop().value == written[key]):
                yield f"{key} does not end with the record that was written after the restore"
            due = sum(restored["is_salvaged"] or each.partition in restored["archived"] for each in before)
            if [each[:4] for each in kept] != [each[:4] for each in before[: max(due, len(kept))]]:
                yield f"{key} has {len(kept)} records of {len(before)}, which must be a prefix of at least {due}"


@check("R2")
def old_checkpoints_outlive_a_restore(h):
    """One skips no record that was kept or written since, and repeats none. A group may repeat."""
    for restored in h.of("restored"):
        log, (tail,) = _records(restored["log"]), h.chains()["tail"]
        for token, lines in restored["resumed"].items():
            place = next(
                n for n, each in enumerate(tail.output) if isinstance(each, Checkpoint) and each.token == token
            )
            covered = {each.value for each in tail.output[:place] if isinstance(each, Delivery)}
            if _values(_records(lines)) != _values(due := [each for each in log if each.value not in covered]):
                yield f"the checkpoint of {tail.output[place].at:.2f} s gave {len(lines)} records, of {len(due)} due"
        got = {each["value"] for each in restored["group"]}
        yield from (f"the group skipped {line}" for line in restored["written"] if line["value"] not in got)


@check("R4")
def a_salvage_loses_nothing_saved(h):
    """Records that were in doubt may follow, once each. The old cluster may have settled them otherwise."""
    for salvaged in h.of("salvaged"):
        saved = {write.value for write in h.saved if write.answered_at < salvaged["killed_at"]}
        new = by_key(_records(salvaged["log"]))
        for key, records in by_key(h.log).items():
            due = max((n + 1 for n, each in enumerate(records) if each.value in saved), default=0)
            kept = new.get(key, [])
            if [each[:4] for each in kept[:due]] != [each[:4] for each in records[:due]]:
                yield f"salvaged at {salvaged['killed_at']:.2f} s, {key} has {len(kept)} records, of {due} saved"
            if len({each.value for each in kept}) < len(kept):
                yield f"salvaged at {salvaged['killed_at']:.2f} s, {key} has a record twice"


@check("R3")
def a_replaced_cluster_deletes_nothing(h):
    for replaced in h.of("replaced"):
        changes = [*h.of("deleted"), *(put for put in h.of("put") if put["name"].startswith("catalogue/"))]
        for each in changes:
            if each["t"] > replaced["t"] and each["by"] in replaced["hosts"]:
                yield f"at {each['t']:.2f} s, {each['by']} {each['kind']} {each['name']}"
