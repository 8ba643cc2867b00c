"""Decides which job starts next, and on which cores."""

import os
import signal
import time
from collections.abc import Iterator

from job import Job, Kind, Result, Running

#: Tests of real processes may expect to keep this share of their cores busy. The rest is for their bursts.
BUSY_SHARE = 0.6
#: Those mostly wait, but their bursts add up, and a node that is held up for long is called slow.
JOBS_FOR_A_CORE = {Kind.COMPUTING: 1, Kind.PROCESSES: 0.6}
POLL_S = 0.005


class Queue:
    """Jobs of one kind, which start with the longest."""

    def __init__(self, jobs: list[Job], cores: list[int], policy: int = os.SCHED_OTHER) -> None:
        self.cores, self._policy = cores, policy
        self.running: list[Running] = []
        self._waiting = sorted(jobs, key=lambda job: job.expected.seconds)

    @property
    def is_done(self) -> bool:
        return not self._waiting and not self.running

    def advance(self) -> Iterator[Result]:
        for it in list(self.running):
            if result := it.poll():
                self.running.remove(it)
                yield result
        while self._waiting and self._has_room_for(self._waiting[-1]):
            self.running.append(Running(self._waiting.pop(), self.cores, self._policy))

    def _has_room_for(self, job: Job) -> bool:
        if len(self.running) >= JOBS_FOR_A_CORE[job.kind] * len(self.cores):
            return False
        if job.kind is Kind.COMPUTING or not self.running:
            return True
        busy = job.expected.cores + sum(it.job.expected.cores for it in self.running)
        return busy <= BUSY_SHARE * len(self.cores)


def drain(queues: list[Queue]) -> list[Result]:
    """Runs the queues side by side. One that is done leaves its cores to another."""
    results = []
    try:
        while queues:
            for result in [result for queue in queues for result in queue.advance()]:
                results.append(result)
                if not result.has_passed:
                    print(f"\n---- {result.job.title} failed\n{result.output}", flush=True)
            if done := next((queue for queue in queues if queue.is_done), None):
                queues = [queue for queue in queues if queue is not done]
                for heir in queues[:1]:
                    heir.cores = sorted({*heir.cores, *done.cores})
            time.sleep(POLL_S)
    finally:
        # An interrupted test takes its cluster down.
        for it in (it for queue in queues for it in queue.running):
            it.signal(signal.SIGINT)
    return results
