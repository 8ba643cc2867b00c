"""Shows that each check can fail: a small honest record passes them all, and for each there is a flaw that it finds."""

import json
import unittest

from harness.hashing import key_hash

from . import CHECKS, apis, disasters, five_clients, judge, kafka, ledger, side
from .history import History

KEY, NUMBERED = "aaa-00000001", "seq-00000099"
AFTER = {"key": KEY, "value": "after", "partition": 2**40, "offset": 2**40}
TOKEN = {"checkpoint": "t"}


def partition(number, start, end, parents, children):
    return {
        "id": number,
        "first_hash": "0" * 16,
        "last_hash": "f" * 16,
        "state": "sealed" if children else "open",
        "start_offset": start,
        "end_offset": end,
        "parents": parents,
        "children": children,
        "replicas": ["A", "B", "C"],
        "archived": bool(children),
    }


def lineage():
    return [partition(1, 0, 2, [], [2]), partition(2, 2, None, [1], [])]


def log():
    places = [(KEY, "v0", 1), (KEY, "v1", 1), (KEY, "v2", 2), (NUMBERED, "n1", 2), (NUMBERED, "n2", 2)]
    return [
        {"key": key, "value": value, "partition": number, "offset": offset}
        for offset, (key, value, number) in enumerate(places)
    ]


def honest():
    """Events by name, so that a flaw can point at one. Lines and answers are not yet JSON text."""

    def saved(line, number, offset):
        return {"line": line, "outcome": "saved", "partition": number, "offset": offset}

    def spawn(t, client, role, args=(), **facts):
        return {"t": t, "kind": "spawn", "client": client, "role": role, "args": args, **facts}

    def lines(t, kind, client, *objects):
        return {"t": t, "kind": kind, "client": client, "lines": list(objects)}

    def call(t, args, out):
        return {"t": t, "began": t - 0.1, "kind": "call", "args": args.split(), "via": "A", "code": 0, "out": out}

    def key_history(outcomes, stored):
        facts = {"stream": "fleet", "keys": 9, "may_lack_room": True, "sent": [1, 1, 2]}
        return {"t": 9, "kind": "key_history", **facts, "outcomes": outcomes, "stored": stored}

    return {
        "producer": spawn(0, "p", "producer", ["--deadline", "9"]),
        "gateway": spawn(0, "g", "gateway"),
        "member": spawn(0, "m", "member", group="billing"),
        "idle member": spawn(0, "i", "member", group="billing"),
        "first run": spawn(0, "r1", "reader", chain="whole"),
        "before": call(0.5, "stream describe vans", {"partitions": [partition(1, 0, None, [], [])]}),
        "send 0": lines(1, "sent", "p", {"key": KEY, "value": "v0"}),
        "answer 0": lines(1.1, "received", "p", saved(0, 1, 0)),
        "from-end": spawn(1.5, "n", "from-end"),
        "from-end begins": lines(1.6, "received", "n", TOKEN),
        "send 1": lines(2, "sent", "p", {"key": KEY, "value": "v1"}),
        "answer 1": lines(2.1, "received", "p", saved(1, 1, 1)),
        "first run reads": lines(2.2, "received", "r1", log()[0], TOKEN, log()[1]),
        "roll": call(3, "partition roll vans 1", {"outcome": "done", "children": [2]}),
        "after": call(3.5, "stream describe vans", {"partitions": lineage()}),
        "later": call(3.7, "stream describe vans", {"partitions": lineage()}),
        "fault": {"t": 3.9, "kind": "fault", "what": "kill", "impaired": ["A"], "unable": ["A"]},
        "send 2": lines(4, "sent", "p", {"key": KEY, "value": "v2"}),
        "answer 2": lines(4.1, "received", "p", saved(2, 2, 2)),
        "relay": lines(5, "sent", "g", *({"key": NUMBERED, "value": f"n{n}", "key_seq": n} for n in (1, 1, 2))),
        "relayed": lines(5.1, "received", "g", saved(0, 2, 3), saved(1, 2, None), saved(2, 2, 4)),
        "member reads": lines(6, "received", "m", *log()),
        "idle member reads": lines(9, "received", "i"),
        "from-end reads": lines(6, "received", "n", *log()[1:]),
        "from-time": spawn(7, "c", "from-time", since=1.5),
        "from-time reads": lines(7.5, "received", "c", *log()[1:]),
        "follower": spawn(0, "w", "follower"),
        "follower reads": lines(6, "received", "w", *log()[:4]),
        "loader": spawn(0, "l", "loader", api="rust"),
        "loads": lines(3.8, "sent", "l", {"key": NUMBERED, "value": "n1", "key_seq": 1}, {"key": KEY, "value": "x"}),
        "first flush": lines(5.5, "received", "l", {"note": "flushed", "through": 1, "failed": False}),
        "second flush": lines(5.6, "received", "l", {"note": "flushed", "through": 2, "failed": True}),
        "loader ends": lines(5.7, "received", "l", {"note": "done", "cut_short": 3}),
        "member commits": lines(6.1, "received", "m", {"note": "committed", "count": 5}),
        "worker": spawn(0, "k", "worker"),
        "counted": {"t": 6, "kind": "counted", "records": log()},
        "tail": spawn(0, "t", "reader", chain="tail"),
        "tail reads": lines(6, "received", "t", *log(), TOKEN),
        "second run": spawn(7, "r2", "reader", ["--until-end"], chain="whole"),
        "second run reads": lines(7.1, "received", "r2", *log()[1:], TOKEN),
        "final": spawn(8, "f", "reader", ["--until-end"], chain="final"),
        "log": lines(8.1, "received", "f", *log(), TOKEN),
        "upload": {"t": 3.2, "kind": "put", "name": f"data/{1:020}-1", "etag": "x", "by": "A"},
        "upload again": {"t": 3.3, "kind": "put", "name": f"data/{1:020}-1", "etag": "x", "by": "A"},
        "blocked": spawn(7, "b", "follower", may_fail_at="data/1-1", must_fail=True, damage="missing"),
        "blocked exits": {"t": 8, "kind": "exit", "client": "b", "code": 1, "err": "data/1-1 is missing"},
        "salvaged": {"t": 34, "kind": "salvaged", "killed_at": 3, "log": log()[:3]},
        "replaced": {"t": 31, "kind": "replaced", "hosts": ["A"]},
        "sweep": {"t": 32, "kind": "deleted", "name": "data/2-1", "by": "D"},
        "restored": {
            **{"t": 33, "kind": "restored", "archived": [1], "is_salvaged": False, "written": [AFTER]},
            **{"log": [*log()[:2], AFTER], "group": [AFTER], "resumed": {"t": [AFTER]}},
        },
        "lineage": {"t": 9, "kind": "lineage", "partitions": lineage()},
        "memory": {"t": 9, "kind": "memory", "node": "A", "peak_mib": 128, "limit_mib": 128},
        "drain": call(9, "node drain D", {}),
        "after the drain": {**call(9.5, "stream describe vans", {"partitions": lineage()}), "via": None},
        "known key": key_history(["saved", "saved", "saved"], [1, 2]),
        "new key": key_history(["refused", "refused", "saved"], [2]),
        "files": {"t": 9, "kind": "files", "copies": {"1": {"A": "x", "B": "x", "C": "x"}}},
        **{
            f"{name} exits": {"t": 30, "kind": "exit", "client": name, "code": 0, "err": ""}
            for name in "p g m i r2 f".split()
        },
    }


def history(events):
    def as_text(event):
        if "lines" in event:
            return {**event, "lines": [json.dumps(line) for line in event["lines"]]}
        return {**event, "out": json.dumps(event["out"])} if "out" in event else event

    return History(sorted(map(as_text, events.values()), key=lambda event: event["t"]))


def swap(items, a, b):
    items[a], items[b] = items[b], items[a]


def merge_unasked(e):
    e["roll"].update(args="partition merge vans 0 1".split(), code=1, out={"outcome": "rolled_back"})
    e["lineage"]["partitions"][1].update(parents=[0, 1])


def child_before_a_resume(e):
    e["first run reads"]["lines"].insert(1, e["second run reads"]["lines"].pop(2))


def late_record(e):
    e["more"] = {**e["first run reads"], "t": 4, "lines": [log()[2]]}


FLAWS = {
    "something_was_checked": lambda e: e.pop("log"),
    "saved_is_never_lost": lambda e: e["log"]["lines"].pop(1),
    "stored_once": lambda e: e["log"]["lines"].insert(1, log()[0]),
    "only_what_was_sent_is_delivered": lambda e: e["member reads"]["lines"][0].update(value="v9"),
    "saved_where_it_says": lambda e: e["answer 0"]["lines"][0].update(offset=1),
    "refused_is_never_stored": lambda e: e["answer 0"]["lines"][0].update(outcome="refused"),
    "each_line_is_answered_once": lambda e: e["relayed"]["lines"].pop(),
    "without_a_deadline_it_keeps_trying": lambda e: e["answer 0"]["lines"][0].update(outcome="unknown"),
    "a_producer_keeps_input_order": lambda e: swap(e["log"]["lines"], 0, 1),
    "acknowledged_first_comes_first": lambda e: swap(e["log"]["lines"], 1, 2),
    "numbered_readings_run_on": lambda e: e["log"]["lines"].append(log()[4]),
    "readers_agree_on_each_key": lambda e: swap(e["from-end reads"]["lines"], 0, 1),
    "followers_skip_nothing": lambda e: e["follower reads"]["lines"].pop(0),
    "checkpoints_cover_exactly_the_lines_above": lambda e: swap(e["first run reads"]["lines"], 1, 2),
    "checkpoints_come_every_second_and_at_exit": late_record,
    "until_end_reaches_the_end": lambda e: e["second run reads"]["lines"].pop(-2),
    "from_end_starts_at_the_end": lambda e: e["from-end reads"]["lines"].pop(0),
    "from_a_time_starts_there": lambda e: e["from-time reads"]["lines"].pop(0),
    "clients_wait_out_outages": lambda e: e["f exits"].update(code=1),
    "the_group_gets_everything": lambda e: e["member reads"]["lines"].pop(),
    "only_a_death_repeats": lambda e: e["idle member reads"]["lines"].append(log()[0]),
    "the_group_keeps_each_key_in_order": lambda e: e["idle member reads"]["lines"].append(
        e["member reads"]["lines"].pop(0)
    ),
    "keys_are_taken_over_within_15_s": lambda e: e["member reads"].update(t=19.2),
    "writes_resume_within_5_s": lambda e: e["answer 2"].update(t=9.1),
    "no_majority_no_write": lambda e: e["fault"].update(unable=["A", "B"]),
    "a_deadline_brings_an_answer": lambda e: (e["producer"].update(has_deadline=True), e["answer 2"].update(t=15)),
    "records_lie_inside_their_partition": lambda e: e["lineage"]["partitions"][0].update(end_offset=1),
    "a_seal_never_changes": lambda e: e["later"]["out"]["partitions"][0].update(end_offset=3),
    "parent_and_child_never_both_take_writes": lambda e: e["answer 0"]["lines"][0].update(partition=2),
    "a_keys_offsets_only_rise": lambda e: e["log"]["lines"][2].update(offset=1),
    "open_partitions_tile_the_hashes": lambda e: e["after"]["out"]["partitions"][1].update(first_hash="0" * 15 + "1"),
    "reshards_did_what_they_said": lambda e: e["roll"]["out"].update(children=[3]),
    "a_finished_reshard_shows_from_any_node": lambda e: e["after"].update(out=e["before"]["out"]),
    "healthy_means_three_equal_files": lambda e: e["files"]["copies"]["1"].update(B="y"),
    "the_tail_reader_carries_on": lambda e: e["tail reads"].update(t=19.2),
    "replicas_never_share_a_machine": lambda e: e["after"]["out"]["partitions"][0].update(replicas=["A:1", "A:2", "C"]),
    "memory_stays_under_its_limit": lambda e: e["memory"].update(peak_mib=129),
    "a_flush_speaks_for_its_records": lambda e: e["second flush"]["lines"][0].update(failed=False),
    "a_commit_is_never_repeated": lambda e: (
        e["m exits"].update(code=1),
        e["idle member reads"]["lines"].append(log()[0]),
    ),
    "the_sink_counts_each_record_once": lambda e: e["counted"]["records"].insert(1, log()[0]),
    "calls_were_cut_short": lambda e: e["loader ends"]["lines"][0].update(cut_short=0),
    "archived_means_it_is_in_the_store": lambda e: (e.pop("upload"), e["upload again"].update(t=4)),
    "no_object_changes": lambda e: e["upload again"].update(etag="y"),
    "a_bad_object_is_an_error": lambda e: e["blocked exits"].update(code=0),
    "a_restore_keeps_a_prefix_of_each_key": lambda e: e["restored"]["log"].pop(0),
    "old_checkpoints_outlive_a_restore": lambda e: e["restored"]["resumed"]["t"].pop(),
    "a_salvage_loses_nothing_saved": lambda e: e["salvaged"]["log"].pop(1),
    "a_replaced_cluster_deletes_nothing": lambda e: e["sweep"].update(by="A"),
    "both_parents_come_before_their_child": lambda e: swap(e["log"]["lines"], 1, 3),
    "no_ancestor_comes_after_a_descendant": child_before_a_resume,
    "parents_and_children_agree": lambda e: e["lineage"]["partitions"][0].update(last_hash="e" * 16),
    "a_partition_has_a_record_at_every_offset": lambda e: e["log"]["lines"].pop(3),
    "nothing_splits_or_merges_unasked": lambda e: e["lineage"]["partitions"][0].update(children=[2, 3]),
    "a_member_prints_the_log_as_it_is": lambda e: (e["m exits"].update(code=1), swap(e["member reads"]["lines"], 0, 1)),
    "a_checkpoint_comes_first": lambda e: e["first run"].update(api="cli"),
    "a_merge_that_said_no_did_not_happen": merge_unasked,
    "a_drained_node_holds_nothing": lambda e: e["drain"].update(args=["node", "drain", "C"]),
    "a_key_holds_just_its_saved_readings": lambda e: e["known key"].update(stored=[1, 1, 2]),
    "only_a_new_key_is_refused_for_room": lambda e: e["known key"].update(outcomes=["saved", "saved", "refused"]),
}


class Checks(unittest.TestCase):
    def test_an_honest_record_passes(self):
        self.assertEqual(judge(history(honest())), [])

    def test_each_check_finds_its_flaw(self):
        for name, (_, function) in CHECKS.items():
            if function.__module__ in [each.__name__ for each in (apis, disasters, five_clients, kafka, ledger, side)]:
                continue  # Their flaws are in files of their own.
            with self.subTest(name):
                events = honest()
                FLAWS[name](events)
                self.assertTrue(list(function(history(events))))

    def test_only_a_kept_resend_may_fill_an_offset_that_readers_skip(self) -> None:
        def breaches(*kept: dict) -> list[str]:
            events = honest()
            events["log"]["lines"][4]["offset"] = 5
            events["kept"] = {"t": 9, "kind": "kept", "readings": list(kept)}
            return list(CHECKS["a_partition_has_a_record_at_every_offset"][1](history(events)))

        resend = {"key": NUMBERED, "value": "n1", "key_seq": 1, "partition": 2, "offset": 4}
        self.assertEqual(breaches(resend), [])
        for flaw in ([], [resend, resend], [resend | {"value": "n2"}], [resend | {"value": "never delivered"}]):
            self.assertTrue(breaches(*flaw), flaw)

    def test_a_clean_exit_needs_a_checkpoint(self):
        events = honest()
        events["second run reads"]["lines"].pop()
        self.assertIn(["r2 ended without one"], [finding.breaches for finding in judge(history(events))])

    def test_a_key_history_shows_a_loss_a_stored_refusal_and_a_needless_refusal(self):
        for name, flaw in (
            ("known key", {"stored": [2]}),
            ("new key", {"stored": [1, 2]}),
            ("new key", {"may_lack_room": False}),
            ("new key", {"outcomes": [None, "refused", "saved"]}),
        ):
            with self.subTest(flaw):
                events = honest()
                events[name].update(flaw)
                self.assertTrue(judge(history(events)))

    def test_checks_with_several_parts_find_a_flaw_in_each(self):
        def commit_twice(e):
            e["m exits"].update(code=1)
            e["idle member reads"].update(t=6, lines=[log()[0], {"note": "committed", "count": 1}])

        for promise, flaw in (
            ("L2", lambda e: e["first flush"]["lines"][0].update(failed=True)),
            ("L6", commit_twice),
            ("I11", lambda e: e["lineage"]["partitions"][1].update(start_offset=1)),
            ("I11", lambda e: e["lineage"]["partitions"][1].update(parents=[])),
            ("I11", lambda e: e["lineage"]["partitions"][0].update(children=[])),
            ("I12", lambda e: e["roll"]["out"].update(children=[])),
            ("G3", lambda e: e["member reads"]["lines"][0].update(partition=2)),
            ("I14", lambda e: e["files"]["copies"]["1"].update(dict.fromkeys("ABC", "damaged: alike"))),
            ("L7", lambda e: e["counted"]["records"].pop()),
            ("H1", lambda e: e["after"]["out"]["partitions"][0].update(archived=False, replicas=[])),
            ("I19", lambda e: e["from-time reads"]["lines"].insert(0, log()[0])),
            ("H4", lambda e: e["blocked exits"].update(err="expired")),
            ("R1", lambda e: e["restored"]["log"].pop(1)),
            ("R1", lambda e: e["restored"]["log"].pop()),
            ("R1", lambda e: e["restored"].update(is_salvaged=True)),
            ("R2", lambda e: e["restored"]["resumed"]["t"].insert(0, log()[0])),
            ("R4", lambda e: e["salvaged"]["log"].append(log()[2])),
            ("R2", lambda e: e["restored"].update(group=[])),
        ):
            with self.subTest(promise):
                events = honest()
                flaw(events)
                self.assertIn(promise, [finding.promise for finding in judge(history(events))])

    def test_a_failed_expectation_is_a_finding(self):
        events = {
            **honest(),
            "asked": {"t": 9, "kind": "expect", "promise": "I1", "held": False, "what": "", "saw": ""},
        }
        self.assertEqual([finding.promise for finding in judge(history(events))], ["I1"])

    def test_the_hash_is_that_of_the_reference_library(self):
        self.assertEqual(key_hash(KEY), 0xFEF8455CE60D7506)
        self.assertEqual(key_hash("123456789"), 0x72DCB18B67A17DFF)
