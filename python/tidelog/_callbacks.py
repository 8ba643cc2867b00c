"""Running delivery callbacks. A blocking producer has a thread for that while any are due."""

import collections
import logging
import threading
from collections.abc import Callable

from .errors import Timeout

MAX_WAITING = 100_000


class Callbacks:
    def __init__(self) -> None:
        self._changed = threading.Condition()
        self._waiting: collections.deque[Callable[[], object]] = collections.deque()
        self._finished = 0
        self._thread: threading.Thread | None = None

    def wait_for_room(self) -> None:
        with self._changed:
            self._changed.wait_for(lambda: len(self._waiting) < MAX_WAITING or self._is_inside())

    def add(self, job: Callable[[], object]) -> None:
        with self._changed:
            self._waiting.append(job)
            if self._thread is None:
                self._thread = threading.Thread(target=self._run, name="tidelog-callbacks", daemon=True)
                self._thread.start()

    def wait(self, timeout: float | None) -> None:
        """Wait until all that have been added so far have run."""
        with self._changed:
            if self._is_inside():
                raise RuntimeError("a delivery callback cannot flush or close its own producer")
            due = self._finished + len(self._waiting)
            if not self._changed.wait_for(lambda: self._finished >= due, timeout):
                raise Timeout("some records' callbacks have yet to run")

    def _is_inside(self) -> bool:
        return threading.current_thread() is self._thread

    def _run(self) -> None:
        while True:
            run_logged(self._waiting[0])
            with self._changed:
                self._waiting.popleft()
                self._finished += 1
                self._changed.notify_all()
                if not self._waiting:
                    self._thread = None
                    return


def run_logged(job: Callable[[], object]) -> None:
    """One callback's failure must not keep the others from running."""
    try:
        job()
    except BaseException:
        logging.getLogger("tidelog").exception("a delivery callback failed")
