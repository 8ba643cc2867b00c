"""Whether a batch is still on its way through `asyncio.wait_for`.

Before Python 3.12 that runs its coroutine in a task of its own, and returns the result two turns of the
loop after the task has ended. The coroutine may have returned the batch, or passed it on itself, so a commit
in between is ambiguous. Only asyncio's private attributes show this. Those versions no longer change, and
later ones never come here.
"""

from __future__ import annotations

import asyncio
import sys
from collections.abc import Iterator
from typing import Any, NamedTuple


class _Wait(NamedTuple):
    """One call of `wait_for`, whose `caller` sleeps on `waiter` until `task` has ended."""

    task: asyncio.Task[Any]
    waiter: asyncio.Future[None]
    caller: Any


def _callbacks(future: Any) -> list[Any]:
    return [callback for callback, _context in future._callbacks or ()]


def _waits_for(task: Any) -> Iterator[_Wait]:
    for callback in _callbacks(task):
        if getattr(callback, "func", None) is asyncio.tasks._release_waiter:  # type: ignore[attr-defined]
            (waiter,) = callback.args
            for caller in (getattr(it, "__self__", None) for it in _callbacks(waiter)):
                if hasattr(caller, "_fut_waiter"):
                    yield _Wait(task, waiter, caller)
                    yield from _waits_for(caller)


class Handover:
    def __init__(self) -> None:
        self._waits: list[_Wait] = []

    def begin(self) -> None:
        """The present task has just been given a batch."""
        if sys.version_info < (3, 12):
            self._waits = list(_waits_for(asyncio.current_task()))

    def forget(self) -> None:
        self._waits = []

    def check(self) -> None:
        if any(it.task.done() and it.caller._fut_waiter is it.waiter for it in self._waits):
            raise RuntimeError(
                "nothing is done, since asyncio.wait_for has yet to return the last batch to another task: "
                "commit in the task that reads, or use asyncio.timeout or Python 3.12"
            )
