"""Shows that each check of side streams and of disasters can fail, as test_checks.py does for the others."""

import unittest

from harness.hashing import murmur2

from . import CHECKS, disasters, judge, side
from .test_checks import history, swap
from .test_checks import honest as honest_stream


def honest():
    def write(mark, sent_at):
        return {"mark": mark, "key": "van", "hash": 5, "sent_at": sent_at, "outcome": "saved", "offset": mark}

    def reads(*marks):
        return [{"key": "van", "mark": mark, "offset": mark} for mark in marks]

    def read(t, numbers, limit):
        return {
            "t": t,
            "kind": "side read",
            "stream": "s",
            "numbers": numbers,
            "code": 0,
            "err": "",
            "limit_bytes": limit,
        }

    lost = {"first_hash": "0", "last_hash": "9", "from_offset": 1}
    return {
        **honest_stream(),
        "side saved": {"t": 1, "kind": "side saved", "stream": "s", "numbers": [0, 50, 100], "size": 10},
        "whole": read(2, [0, 50, 100], None),
        "newest": read(3, [50, 100], 20),
        "changed": {"t": 1, "kind": "setting changed", "setting": "retention", "value": 7, "is_done": True},
        "seen": {"t": 2, "began": 1.5, "kind": "settings seen", "values": {"retention": 7}},
        "declared": {"t": 5, "kind": "declared", "lost": [lost], "gone": []},
        "disaster": {
            **{"t": 9, "kind": "disaster", "writes": [write(0, 1), write(1, 2), write(2, 6)]},
            **{"log": reads(0, 2), "reads": {"kafka": reads(0, 1, 2)}},
        },
    }


def write(events, mark):
    return events["disaster"]["writes"][mark]


FLAWS = {
    "a_side_stream_keeps_each_keys_records": [
        lambda e: e["whole"]["numbers"].pop(0),
        lambda e: e["whole"].update(code=None),
        lambda e: e["newest"].update(numbers=[0, 100]),
        lambda e: e["newest"]["numbers"].append(100),
    ],
    "retention_keeps_as_much_as_its_limit": [lambda e: e["newest"]["numbers"].pop(0)],
    "a_change_of_settings_is_never_undone": [lambda e: e["seen"]["values"].update(retention=6)],
    "the_stated_loss_covers_the_real_one": [
        lambda e: e["declared"]["lost"].clear(),
        lambda e: e["declared"]["lost"][0].update(from_offset=2),
        lambda e: e["declared"]["lost"][0].update(last_hash="4"),
        lambda e: e["disaster"]["log"].pop(),
    ],
    "a_disaster_doubles_and_moves_nothing": [
        lambda e: e["disaster"]["log"].append(e["disaster"]["log"][-1]),
        lambda e: swap(e["disaster"]["log"], 0, 1),
        lambda e: write(e, 0).update(offset=1),
        lambda e: write(e, 0).update(outcome="refused"),
    ],
    "a_disaster_uses_no_offset_twice": [
        lambda e: write(e, 1).update(offset=2),
        lambda e: e["disaster"]["reads"]["kafka"][1].update(offset=2),
    ],
    "every_writer_carries_on_after_a_disaster": [lambda e: write(e, 2).update(outcome="refused")],
    "every_reader_carries_on_after_a_disaster": [
        lambda e: e["disaster"]["reads"]["kafka"].pop(),
        lambda e: e["disaster"]["reads"]["kafka"][1].update(mark=None),
    ],
}


class Checks(unittest.TestCase):
    def test_an_honest_record_passes(self):
        self.assertEqual(judge(history(honest())), [])

    def test_each_check_finds_each_of_its_flaws(self):
        for name, (_, function) in CHECKS.items():
            is_ours = function.__module__ in (disasters.__name__, side.__name__)
            for number, flaw in enumerate(FLAWS[name] if is_ours else ()):
                with self.subTest(name, flaw=number):
                    flaw(events := honest())
                    self.assertTrue(list(function(history(events))))

    def test_murmur2_is_kafkas(self):
        self.assertEqual(murmur2(b"foobar") - 2**32, -790332482)
        self.assertEqual(murmur2(b"abc"), 479470107)
