"""Shows that each check of a topic can fail, as test_checks.py does for the others."""

import unittest

from . import CHECKS, judge, kafka
from .test_checks import history, swap
from .test_checks import honest as honest_stream


def line(n):
    return {"key": "van", "value": f"t{n}", "headers": [{"name": "a", "value": None}], "timestamp": 7 + n}


def log(count=3):
    return [{**line(n), "slot": 0, "slot_offset": n} for n in range(count)]


def honest():
    def spawn(client, role, api="kafka", **facts):
        return {"t": 0, "kind": "spawn", "client": client, "role": f"topic-{role}", "topic": "t", "api": api, **facts}

    def said(t, client, *objects):
        return {"t": t, "kind": "received", "client": client, "lines": list(objects)}

    def sent(t, client, *objects):
        return {**said(t, client, *objects), "kind": "sent"}

    def saved(number, offset):
        return {"line": number, "outcome": "saved", "slot": 0, "slot_offset": offset}

    def note(name, offset):
        return {"note": name, "offsets": {"0": offset}}

    asking, assigned = {"note": "asking"}, {"note": "assigned", "slots": [0]}
    native = [{field: each[field] for field in ("key", "value", "headers", "slot_offset")} for each in log()]
    return honest_stream() | {
        "once": spawn("kp", "producer", is_once=True),
        "plain": spawn("ku", "producer", is_once=False),
        "sends": sent(1, "kp", line(0), line(1)),
        "acks": said(1.1, "kp", saved(0, 0), saved(1, 1)),
        "plain sends": sent(4, "ku", line(2)),
        "plain ack": said(4.1, "ku", saved(0, 2)),
        "seeker": spawn("ks", "reader", starts={"0": 1}),
        "seeker reads": said(5, "ks", *log()[1:]),
        "native": spawn("kn", "reader", api="cli", is_whole=True),
        "native reads": said(5, "kn", *native),
        "first member": spawn("k1", "member"),
        "first reads": said(2, "k1", assigned, *log(2), note("committing", 2), note("committed", 2)),
        "second member": spawn("k2", "member"),
        "second reads": said(5, "k2", assigned, log()[2]),
        "watcher": spawn("kw", "watcher"),
        "watcher hears": said(5, "kw", asking, note("group is at", 2), asking, note("slot ends at", 3)),
        "last reader": spawn("kf", "reader", is_whole=True, is_final=True),
        "topic's log": said(8, "kf", *log()),
        "restored producer": spawn("rp", "producer") | {"role": "restored-producer"},
        "sends again": sent(40, "rp", line(9)),
        "ack after the gap": said(41, "rp", saved(0, 99)),
        "restored reader": spawn("rr", "reader", starts={}) | {"role": "restored-reader"},
        "restored log": said(42, "rr", *log(2), {**line(9), "slot": 0, "slot_offset": 99}),
        "topic": {"t": 9, "kind": "topic", "lineage": [{"children": [2]}]},
    }


def change(event, number, **fields):
    return lambda e: e[event]["lines"][number].update(fields)


def drop(event, number):
    return lambda e: e[event]["lines"].pop(number)


def add(event, extra):
    return lambda e: e[event]["lines"].append(extra)


def store_as(*order):
    return lambda e: e["topic's log"].update(lines=[{**log()[n], "slot_offset": at} for at, n in enumerate(order)])


def answer_late(e):
    e["plain ack"].update(t=9.1)


FLAWS = {
    "the_topic_was_checked": [lambda e: e.pop("topic's log"), lambda e: e.pop("watcher hears")],
    "an_acknowledged_offset_holds_its_record": [drop("topic's log", 2), change("acks", 1, slot_offset=0)],
    "an_ack_has_an_offset": [change("acks", 1, slot_offset=None)],
    "an_idempotent_producer_stores_once": [store_as(0, 1, 2, 1)],
    "a_planned_stop_doubles_nothing": [
        lambda e: (store_as(0, 1, 2, 1)(e), e.update(planned={"t": 0, "kind": "only planned stops"}))
    ],
    "a_planned_stop_reorders_nothing": [
        lambda e: (
            e["once"].update(is_once=False),
            store_as(1, 0, 2)(e),
            e.update(planned={"t": 0, "kind": "only planned stops"}),
        )
    ],
    "a_stuck_partition_doubles_and_reorders_nothing": [
        lambda e, order=order: (
            e["once"].update(is_once=False),
            store_as(*order)(e),
            e.update(stuck={"t": 0, "kind": "only stuck partitions"}),
        )
        for order in ((0, 1, 2, 1), (1, 0, 2))
    ],
    "an_idempotent_producer_keeps_its_order": [store_as(1, 0, 2), store_as(1, 2)],
    "every_record_is_saved_in_the_end": [drop("acks", 1), change("acks", 1, outcome="unknown")],
    "offsets_are_dense": [
        drop("seeker reads", 0),
        drop("topic's log", 1),
        add("seeker reads", {"note": "out of range"}),
    ],
    "an_offset_names_one_record_for_ever": [
        change("seeker reads", 0, value="t0"),
        change("native reads", 0, slot_offset=1),
    ],
    "a_slot_ends_after_what_was_acknowledged": [change("watcher hears", 3, offsets={"0": end}) for end in (2, 4)],
    "acknowledged_first_has_the_lower_offset": [store_as(0, 2, 1)],
    "native_and_kafka_clients_share_a_topic": [
        change("topic's log", 2, slot=1),
        drop("native reads", 2),
        lambda e: swap(e["native reads"]["lines"], 0, 1),
    ],
    "headers_and_timestamps_are_kept": [
        change("native reads", 0, headers=[{"name": "a", "value": ""}]),
        change("topic's log", 0, timestamp=1),
        change("topic's log", 0, value="never sent"),
    ],
    "a_commit_never_goes_back": [
        change("watcher hears", 1, offsets={"0": 1}),
        change("watcher hears", 1, offsets={"0": -1001}),
        change("second reads", 1, slot_offset=1),
    ],
    "a_groups_offset_is_one_that_was_committed": [change("watcher hears", 1, offsets={"0": 3})],
    "a_kafka_group_gets_everything": [drop("second reads", 1)],
    "a_restore_uses_no_offset_twice": [
        lambda e: (change("ack after the gap", 0, slot_offset=2)(e), change("restored log", 2, slot_offset=2)(e)),
        drop("ack after the gap", 0),
        drop("restored log", 0),
        drop("restored log", 2),
    ],
    "kafka_writes_resume_within_5_s": [answer_late],
}


class Checks(unittest.TestCase):
    def test_an_honest_record_passes(self):
        self.assertEqual(judge(history(honest())), [])

    def test_each_check_finds_each_of_its_flaws(self):
        for name, (_, function) in CHECKS.items():
            for number, flaw in enumerate(FLAWS[name] if function.__module__ == kafka.__name__ else ()):
                with self.subTest(name, flaw=number):
                    flaw(events := honest())
                    self.assertTrue(list(function(history(events))))

    def test_a_frozen_node_excuses_a_wait_only_while_it_is_frozen(self):
        for resumed_at, is_late in ((4.05, True), (8, False)):
            answer_late(events := honest())
            events["fault"].update(what="pause")
            events["resume"] = {"t": resumed_at, "kind": "fault", "what": "resume", "impaired": [], "unable": []}
            self.assertEqual(bool(list(kafka.kafka_writes_resume_within_5_s(history(events)))), is_late)
