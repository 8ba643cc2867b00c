"""Shows that the judge of the five Kafka clients finds each flaw, and passes what an honest cluster may do."""

import json
import unittest
from types import SimpleNamespace

from . import CHECKS, five_clients, judge
from .history import History


def honest():
    """Two equal records, one that has no offset, one that failed and is stored, and one that failed and is not."""
    values = ["aa", "aa", "bb", "cc", "dd", "ee"]
    return SimpleNamespace(
        client="sarama",
        topic="trips",
        records=[{"id": n, "topic": "trips", "key": "van", "value": value} for n, value in enumerate(values)],
        answers=[{"id": n, "slot": 0, "offset": offset} for n, offset in enumerate([0, 1, -1, 3])]
        + [{"id": n, "error": "timed out"} for n in (4, 5)],
        log=[{"slot": 0, "offset": n, "key": "van", "value": value} for n, value in enumerate(values[:5])],
        impaired=["a node"],
        reshard_code=0,
        code=0,
    )


def resent(run: SimpleNamespace) -> SimpleNamespace:
    """Makes it a van's three readings, of which the second is sent twice."""
    readings = [{"key": "van", "value": f"0{n}", "key_seq": str(n)} for n in (0, 1, 1, 2)]
    run.topic = "readings"
    run.records = [{"id": n, "topic": run.topic} | each for n, each in enumerate(readings)]
    run.answers = [{"id": n, "slot": 0, "offset": n} for n in range(4)]
    run.log = [{"slot": 0, "offset": n} | readings[n] for n in (0, 1, 3)]
    return run


def history(run):
    def lines(t, kind, client, objects):
        return {"t": t, "kind": kind, "client": client, "lines": list(map(json.dumps, objects))}

    reshard = {"args": ["partition", "roll", "trips", "1"], "code": run.reshard_code, "out": ""}
    return History(
        [
            {"t": 1, "kind": "spawn", "client": "a", "role": "application", "api": run.client, "topic": None},
            lines(2, "sent", "a", [{"producer": "shared", "task": "shared-0", "records": run.records}]),
            {"t": 3, "kind": "fault", "what": "kill", "impaired": run.impaired, "unable": []},
            {"t": 4, "kind": "call", "began": 3, **reshard},
            lines(5, "received", "a", run.answers),
            {"t": 6, "kind": "exit", "client": "a", "code": run.code},
            {"t": 7, "kind": "spawn", "client": "i", "role": "inspector", "topic": run.topic, "made_at": 0},
            lines(8, "received", "i", run.log),
        ]
    )


def swap_values(run):
    run.log[2]["value"], run.log[4]["value"] = run.log[4]["value"], run.log[2]["value"]


FLAWS = {
    "every_application_was_judged": [
        lambda run: run.answers.clear(),
        lambda run: vars(run).update(code=1),
        lambda run: vars(run).update(reshard_code=1),
    ],
    "what_an_application_is_told_is_saved_is_there": [lambda run: run.log.pop(1), lambda run: run.log.pop(2)],
    "no_record_is_there_more_often_than_it_was_sent": [
        lambda run, value=value: run.log.append(run.log[4] | {"offset": 5, "value": value})
        for value in ("aa", "bb", "dd", "ff")
    ],
    "each_acknowledged_offset_is_that_records_own": [
        lambda run: run.answers[1].update(offset=0),
        lambda run: run.answers[3].update(offset=4),
    ],
    "a_slot_has_a_record_at_every_offset": [lambda run: run.log[4].update(offset=5)],
    "a_tasks_acknowledged_records_keep_their_order": [swap_values, lambda run: run.answers[3].update(slot=1)],
    "each_vans_readings_are_there_once_and_in_order": [
        lambda run: resent(run).log.insert(2, run.log[1] | {"offset": 2}),
        lambda run: resent(run).log.pop(0),
        lambda run: resent(run).log[0].pop("key_seq"),
    ],
    "an_acknowledged_reading_is_at_its_offset_or_has_left_a_hole_there": [
        lambda run: resent(run).log.pop(),
        lambda run: resent(run).answers[2].update(offset=3),
        lambda run: resent(run).answers[3].update(offset=2),
    ],
    "each_send_is_answered_once": [lambda run: run.answers.pop(), lambda run: run.answers.append(run.answers[0])],
    "no_send_fails_without_a_cause": [lambda run: run.impaired.clear(), lambda run: vars(run).update(client="java")],
}


class Checks(unittest.TestCase):
    def test_an_honest_record_passes(self):
        self.assertEqual(judge(history(honest())), [])
        self.assertEqual(judge(history(resent(honest()))), [])

    def test_each_check_finds_each_of_its_flaws(self):
        for name, (_, function) in CHECKS.items():
            for number, flaw in enumerate(FLAWS[name] if function.__module__ == five_clients.__name__ else ()):
                with self.subTest(name, flaw=number):
                    flaw(run := honest())
                    self.assertTrue(list(function(history(run))))
