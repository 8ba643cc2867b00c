"""Shows that each check of the stream `mixed` can fail, as test_checks.py does for the others."""

import unittest

from . import CHECKS, apis, judge
from .test_checks import history, swap
from .test_checks import honest as honest_stream


def honest():
    def write(mark, api, **facts):
        times = {"sent_at": 4 + mark, "answered_at": 4.5 + mark}
        return {"mark": mark, "writer": api, "api": api, "key": api, "outcome": "saved", **times, **facts}

    def reads():
        return [{"key": w["key"], "mark": w["mark"], "at": w["answered_at"], "caught_up_at": 4} for w in writes]

    def durable(after_s):
        return {str(w["mark"]): [w["sent_at"] + after_s, "wal"] for w in writes}

    writes = [write(0, "rust"), write(1, "rust"), write(2, "kinesis", node="B"), write(3, "kinesis", node="B")]
    return {
        **honest_stream(),
        **{f"{what} is due": {"t": 0, "kind": "due", "what": what} for what in ("mixed", "synced")},
        "mixed": {"t": 9, "kind": "mixed", "writes": writes, "log": reads(), "reads": {"kafka": reads()}},
        "synced": {"t": 9, "kind": "synced", "nodes": {"A": durable(0.1), "B": durable(0.4), "C": durable(0.9)}},
    }


def write(events, mark):
    return events["mixed"]["writes"][mark]


def read(events):
    return events["mixed"]["reads"]["kafka"]


FLAWS = {
    "what_was_left_for_the_end_is_there": [lambda e: e.pop("mixed"), lambda e: e.pop("synced")],
    "no_ack_precedes_its_syncs": [
        lambda e: write(e, 0).update(answered_at=4.3),
        lambda e: e["synced"]["nodes"]["A"].pop("0"),
    ],
    "no_delivery_precedes_its_syncs": [lambda e: read(e)[0].update(at=4.3)],
    "every_api_stores_what_it_says": [
        lambda e: e["mixed"]["log"].pop(),
        lambda e: e["mixed"]["log"].append(read(e)[0]),
        lambda e: e["mixed"]["log"].append({"key": "rust", "mark": None}),
        lambda e: write(e, 2).update(outcome="refused"),
    ],
    "every_api_keeps_each_key_in_order": [lambda e: swap(e["mixed"]["log"], 0, 1)],
    "every_api_reads_the_same": [lambda e: read(e).pop(), lambda e: swap(read(e), 0, 1)],
    "every_api_finds_a_record_at_one_offset": [
        lambda e: write(e, 0).update(offset=7),
        lambda e: read(e)[0].update(offset=7),
        lambda e: (read(e)[0].update(slot_offset=7), e["mixed"]["log"][1].update(slot_offset=7)),
    ],
    "nothing_is_behind_a_reader_that_has_caught_up": [lambda e: read(e)[0].update(caught_up_at=4.6)],
    "every_apis_writes_resume_within_5_s": [
        lambda e: write(e, 1).update(answered_at=10.1),
        lambda e: write(e, 1).update(outcome="unknown"),
        lambda e: (write(e, 2).update(outcome="unknown"), write(e, 3).update(answered_at=11.1)),
    ],
}


class Checks(unittest.TestCase):
    def test_an_honest_record_passes(self):
        self.assertEqual(judge(history(honest())), [])

    def test_each_check_finds_each_of_its_flaws(self):
        for name, (_, function) in CHECKS.items():
            for number, flaw in enumerate(FLAWS[name] if function.__module__ == apis.__name__ else ()):
                with self.subTest(name, flaw=number):
                    flaw(events := honest())
                    self.assertTrue(list(function(history(events))))
