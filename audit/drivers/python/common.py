"""What the blocking driver and the asyncio one share: arguments, and the lines of ../README.md."""

import argparse
import json
import os
import random
import sys
import threading
import time
import traceback

import tidelog

CALLERS = 4
LINES_PER_FLUSH = 200
WRITE_EVERY_S = 0.4
FAILURES = (tidelog.RecordRefused, tidelog.OutcomeUnknown)

_output = threading.Lock()


class Told:
    """What signals have asked for, and how many calls were cut short."""

    to_stop = to_fail = False
    cut_short = 0


def arguments():
    parser = argparse.ArgumentParser()
    parser.add_argument("recipe", choices=["produce", "load", "consume", "count"])
    parser.add_argument("stream")
    parser.add_argument("--deadline", type=float)
    for name in ("--from", "--checkpoint", "--range", "--group"):
        parser.add_argument(name)
    for name in ("--json", "--until-end", "--manual", "--never-commit", "--callbacks"):
        parser.add_argument(name, action="store_true")
    args = parser.parse_args()
    if args.recipe == "consume":
        args.recipe = "share" if args.group else "read"
    if args.callbacks:
        args.recipe = "produce_with_callbacks"
    return args


def reader_options(args):
    start = args.checkpoint or ("latest" if vars(args)["from"] == "end" else "earliest")
    first, last = (int(end, 16) for end in (args.range or f"0..{2**64 - 1:x}").split(".."))
    return {"start": start, "hashes": tidelog.HashRange(first, last), "until_end": args.until_end}


def patience_s():
    return random.choice([0, 0.001, 0.005, 0.02, 0.05])


def say(*lines):
    rest = "".join(json.dumps(line) + "\n" for line in lines).encode()
    with _output:
        while rest:  # A signal cuts a long write short, and an unbuffered `sys.stdout` would drop the rest.
            rest = rest[os.write(sys.stdout.fileno(), rest) :]


def lines_of(records):
    return [
        {"key": each.key.decode(), "value": each.value.decode(), "partition": each.partition, "offset": each.offset}
        for each in records
    ]


def answer(line, outcome):
    if isinstance(outcome, tidelog.Saved):
        say({"line": line, "outcome": "saved", "partition": outcome.partition, "offset": outcome.offset})
    else:
        kind = "refused" if isinstance(outcome, tidelog.RecordRefused) else "unknown"
        say({"line": line, "outcome": kind, "reason": str(outcome)})


def chunks(readings):
    """Each with the number of lines up to its end."""
    for start in range(0, len(readings), LINES_PER_FLUSH):
        chunk = readings[start : start + LINES_PER_FLUSH]
        yield chunk, start + len(chunk)


class Output:
    """A member's. With manual commits it gathers records, and writes them now and then, and when it loses keys."""

    def __init__(self, args):
        self._args, self._gathered, self._due_at = args, [], time.monotonic() + WRITE_EVERY_S

    def take(self, event):
        if isinstance(event, list) and Told.to_fail:
            raise RuntimeError("failed with a batch in hand")
        if isinstance(event, list) and self._args.manual:
            self._gathered += lines_of(event)
        elif isinstance(event, list):
            say(*lines_of(event))
        elif isinstance(event, tidelog.Lost):
            self._due_at = 0
        elif isinstance(event, tidelog.Expelled):
            self._gathered = []

    def write(self, is_last=False):
        """Returns how many records it wrote, which must now be committed."""
        if self._args.never_commit or not (is_last or time.monotonic() > self._due_at):
            return 0
        lines, self._gathered, self._due_at = self._gathered, [], time.monotonic() + WRITE_EVERY_S
        say(*lines)
        return len(lines)


def claim(gained):
    return {"note": "claim", "range": [gained.hashes.first, gained.hashes.last], "fence": gained.fence}


def addition(member, fence, records):
    places = [[[hashes.first, hashes.last], token] for hashes, token in member.checkpoints().items()]
    return {"note": "add", "fence": fence, "places": places, "records": lines_of(records)}


def run(recipe):
    """Exits at once, so that nothing that is still on its way can hide behind a slow exit."""
    say({"note": "ready"})
    try:
        recipe()
    except BaseException:
        traceback.print_exc()
        os._exit(1)
    say({"note": "done", "cut_short": Told.cut_short})
    os._exit(0)
