"""Turns what `scripts/test` has built and listed into jobs. Its folder has these files:

NAME.cargo    Cargo's messages from building tests. Each test becomes a job
NAME.tests    the ids of a pytest suite, whose environment is in NAME.env. Each file becomes a job, or a few
KIND.jobs     other jobs of that kind, a line each: a name, a tab, and a shell command
"""

import json
import math
import os
import subprocess
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

from job import Cost, Job, Kind
from times import UNLISTED

#: Crates whose tests use real sockets and clocks.
SHELLS = {"tidelog"}
#: These tests of storage run again on the blocks of earlier releases.
ON_FLAT_BLOCKS = {
    "archive/repair",
    "storage/damaged_files",
    "storage/erasing",
    "storage/flipped_bits",
    "storage/lost_log",
    "storage/lost_stubs",
    "storage/model",
    "storage/promises",
    "storage/setting_aside",
}
#: A file's tests share a cluster, so a file is only cut into parts when it takes longer than this.
LONGEST_PART_S = 120
#: The tests of each of these judge one long run, which every part would repeat.
NEVER_CUT = {"tests/kafka-clients/test_day.py", "tests/kinesis-clients/test_clients.py"}

Times = dict[str, Cost]


def jobs(folder: Path, times: Times) -> Iterator[Job]:
    for file in sorted(folder.glob("*.cargo")):
        yield from _rust_tests(file, times)
    for file in sorted(folder.glob("*.tests")):
        yield from _python_tests(file, times)
    for file in sorted(folder.glob("*.jobs")):
        kind = Kind[file.stem.upper()]
        for name, command in (line.split("\t") for line in file.read_text().splitlines()):
            yield Job(name, kind, ["bash", "-c", command], times.get(name, UNLISTED[kind]))


def _rust_tests(messages: Path, times: Times) -> Iterator[Job]:
    # As under Cargo. The tests of a procedural macro link to Rust's own libraries.
    libraries = subprocess.check_output(["rustc", "--print", "target-libdir"], text=True).strip()
    environment = os.environ | {"LD_LIBRARY_PATH": libraries}
    for built in map(json.loads, messages.read_text().splitlines()):
        if not built.get("executable") or not built["profile"]["test"]:
            continue
        program, crate, target = built["executable"], Path(built["manifest_path"]).parent, built["target"]
        suite = f"{crate.name}/{target['name'] if target['kind'] == ['test'] else target['kind'][0]}"
        kind = Kind.PROCESSES if crate.name in SHELLS and target["kind"] == ["test"] else Kind.COMPUTING
        variants: dict[str, dict[str, str]] = {suite: {}}
        if suite in ON_FLAT_BLOCKS:
            variants[f"{suite}/flat"] = {"STORAGE_BLOCKS": "flat"}
        listing = subprocess.check_output([program, "--list", "--format=terse"], env=environment, text=True)
        for line in listing.splitlines():
            test = line.removesuffix(": test")
            # With one thread, a test would run on the main one, which has neither its name nor its stack.
            command = [program, "--exact", test, "--test-threads=2"]
            for variant, variables in variants.items():
                name = f"{variant} {test}"
                expected = times.get(name, UNLISTED[kind])
                yield Job(name, kind, command, expected, folder=crate, environment=environment | variables)


def _python_tests(ids: Path, times: Times) -> Iterator[Job]:
    variables = ids.with_suffix(".env").read_text().split("\0")[:-1]
    environment = dict(it.split("=", 1) for it in variables)
    files: dict[str, list[str]] = defaultdict(list)
    for test in ids.read_text().splitlines():
        files[test.partition("::")[0]].append(test)
    assert files, f"{ids.stem} has no tests"
    for file, tests in files.items():
        whole = times.get(file, UNLISTED[Kind.PROCESSES])
        parts = min(len(tests), math.ceil(whole.seconds / LONGEST_PART_S)) or 1
        parts = 1 if file in NEVER_CUT else parts
        for part in range(parts):
            yield Job(
                file,
                Kind.PROCESSES,
                ["pytest", *(tests[part::parts] if parts > 1 else [file])],
                replace(whole, seconds=whole.seconds / parts),
                part=f"({part + 1} of {parts})" if parts > 1 else "",
                environment=environment,
                needs_a_disk=False,
            )
