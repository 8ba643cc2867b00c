"""Running delivery callbacks. A blocking producer has a thread for that while any are due.

A signal handler may wait for them between any two steps of this code. So it takes none of the locks that
`threading.Thread` does, and whoever waits sees to it that they are being run.
"""

import _thread
import atexit
import collections
import logging
import sys
import threading
import time
from collections.abc import Callable

from ._native import advance_interrupted_calls
from .errors import Timeout

MAX_WAITING = 100_000
INTERRUPTED_CHECK_S = 0.05

_busy: set["Callbacks"] = set()


class Callbacks:
    def __init__(self) -> None:
        self._changed = threading.Condition()
        self._waiting: collections.deque[Callable[[], object]] = collections.deque()
        self._finished = 0
        self._is_thread_due = False
        self._runner: int | None = None

    def wait_for_room(self) -> None:
        with self._changed:
            self._wait_for(lambda: len(self._waiting) < MAX_WAITING or self._is_inside(), None)

    def add(self, job: Callable[[], object]) -> None:
        with self._changed:
            _busy.add(self)
            self._waiting.append(job)
            if not self._is_thread_due:
                try:
                    self._is_thread_due = True
                    _thread.start_new_thread(self._run, ())
                except BaseException:
                    self._is_thread_due = False
                    raise

    def wait(self, timeout: float | None) -> None:
        """Wait until all that have been added so far have run."""
        with self._changed:
            if self._is_inside():
                raise RuntimeError("a delivery callback cannot flush or close its own producer")
            due = self._finished + len(self._waiting)
            if not self._wait_for(lambda: self._finished >= due, timeout):
                raise Timeout("some records' callbacks have yet to run")

    def _wait_for(self, is_done: Callable[[], bool], timeout: float | None) -> bool:
        end = time.monotonic() + (float("inf") if timeout is None else timeout)
        while not is_done():
            if self._runner is None:
                _thread.start_new_thread(self._run, ())
            # A callback may be waiting for something that a call beneath this signal handler holds.
            advance_interrupted_calls()
            if (left := end - time.monotonic()) <= 0:
                return False
            self._changed.wait(min(left, INTERRUPTED_CHECK_S))
        return True

    def _is_inside(self) -> bool:
        return threading.get_ident() == self._runner

    def _run(self) -> None:
        with self._changed:
            if self._runner is not None:
                return
            self._runner = threading.get_ident()
        while True:
            with self._changed:
                if not self._waiting:
                    self._runner, self._is_thread_due = None, False
                    _busy.discard(self)
                    return
            run_logged(self._waiting[0])
            with self._changed:
                self._waiting.popleft()
                self._finished += 1
                self._changed.notify_all()


@atexit.register
def _warn_of_records_left() -> None:
    """Their thread keeps such a producer from being dropped, which would have said this."""
    if any(callbacks._waiting for callbacks in list(_busy)):
        print(
            "tidelog: warning: the program ended before all its records had an outcome, "
            "so some may not be stored. Flush the producer first",
            file=sys.stderr,
        )


def run_logged(job: Callable[[], object]) -> None:
    """One callback's failure must not keep the others from running."""
    try:
        job()
    except BaseException:
        logging.getLogger("tidelog").exception("a delivery callback failed")
