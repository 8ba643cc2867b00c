"""One command that tests something, and what came of it."""

import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from enum import Enum, auto
from pathlib import Path

from scratch import Scratch

ROOT = Path(__file__).resolve().parents[2]
#: Tests have limits of their own. This one only ends a hang, with the test's name and output.
TIME_LIMIT_S = 1500


class Kind(Enum):
    #: It reads no real clock, so a busy core only slows it.
    COMPUTING = auto()
    #: It runs real processes against time limits, so it needs idle cores around it.
    PROCESSES = auto()


@dataclass(frozen=True)
class Cost:
    seconds: float
    #: How many cores it keeps busy, on average.
    cores: float


@dataclass(frozen=True)
class Job:
    #: The parts of one file of tests share a name.
    name: str
    kind: Kind
    command: list[str]
    expected: Cost
    part: str = ""
    folder: Path = ROOT
    environment: Mapping[str, str] = field(default_factory=lambda: os.environ)
    #: Those that test clients have no use for one.
    needs_a_disk: bool = True

    @property
    def title(self) -> str:
        return f"{self.name} {self.part}".rstrip()


@dataclass(frozen=True)
class Result:
    job: Job
    has_passed: bool
    took: Cost
    output: str


class Running:
    """A job in a process group of its own, on the given cores and under the given scheduling policy."""

    def __init__(self, job: Job, cores: list[int], policy: int) -> None:
        def confine() -> None:
            os.sched_setaffinity(0, cores)
            os.sched_setscheduler(0, policy, os.sched_param(0))

        self.job, self._began, self._output = job, time.monotonic(), tempfile.TemporaryFile()
        self._scratch = Scratch(job.needs_a_disk)
        self._process = subprocess.Popen(
            job.command,
            cwd=job.folder,
            env={**job.environment, "TMPDIR": str(self._scratch.folder)},
            stdin=subprocess.DEVNULL,
            stdout=self._output,
            stderr=subprocess.STDOUT,
            process_group=0,
            preexec_fn=confine,
        )

    def poll(self) -> Result | None:
        seconds = time.monotonic() - self._began
        if seconds > TIME_LIMIT_S:
            self.signal(signal.SIGKILL)
        ended, status, usage = os.wait4(self._process.pid, os.WNOHANG)
        if not ended:
            return None
        self._process.returncode = os.waitstatus_to_exitcode(status)
        with self._output as output:
            output.seek(0)
            printed = output.read().decode(errors="replace")
        took = Cost(seconds, (usage.ru_utime + usage.ru_stime) / seconds)
        if has_passed := self._process.returncode == 0:
            self._scratch.delete()
        else:
            printed += self._scratch.keep()
        return Result(self.job, has_passed, took, printed)

    def signal(self, number: signal.Signals) -> None:
        with suppress(ProcessLookupError):
            os.killpg(self._process.pid, number)
