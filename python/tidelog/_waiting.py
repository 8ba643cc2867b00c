"""Awaiting a native call. Each event loop listens to one doorbell for all of them."""

from __future__ import annotations

import asyncio
import itertools
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, TypeVar
from weakref import WeakKeyDictionary

from ._native import Call, Doorbell
from .errors import Closed

T = TypeVar("T")


class _Waiters:
    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.doorbell = Doorbell()
        self.by_ticket: dict[int, asyncio.Future[None]] = {}
        loop.add_reader(self.doorbell.fileno(), self._wake)

    def _wake(self) -> None:
        for ticket in self.doorbell.answer():
            waiter = self.by_ticket.get(ticket)
            if waiter is not None and not waiter.done():
                waiter.set_result(None)


_loops: WeakKeyDictionary[asyncio.AbstractEventLoop, _Waiters] = WeakKeyDictionary()
_tickets = itertools.count()


async def finish(call: Call[T]) -> T:
    """The call's result. The call advances only inside this task, so cancelling the task loses nothing."""
    loop = asyncio.get_running_loop()
    waiters = _loops.get(loop) or _loops.setdefault(loop, _Waiters(loop))
    ticket = next(_tickets)
    try:
        while (finished := call.poll(waiters.doorbell, ticket)) is None:
            waiters.by_ticket[ticket] = loop.create_future()
            await waiters.by_ticket[ticket]
        return finished[0]
    finally:
        waiters.by_ticket.pop(ticket, None)
        call.cancel()


async def _awaiting(make: Callable[[], Awaitable[object]]) -> None:
    await make()


class Reads:
    """Lets another task use a reader that a read is waiting on. That read begins again afterwards."""

    def __init__(self) -> None:
        self._waiting: Call[Any] | None = None
        self._turn = asyncio.Lock()
        self._cutting_in: set[asyncio.Task[Any]] = set()

    async def read(self, begin: Callable[[], Call[T]]) -> T:
        while True:
            async with self._turn:
                pass
            if self._is_cut_in_on():
                await asyncio.sleep(0)
                continue
            call = self._waiting = begin()
            try:
                return await finish(call)
            except RuntimeError:
                if self._waiting is call:
                    raise

    def cut_in(self, begin: Callable[[], Call[object]]) -> Coroutine[Any, Any, None]:
        """No read ends from now until that call has. If it were `async`, `wait_for` would start it late."""
        try:
            loop = asyncio.get_running_loop()
        except RuntimeError:
            return _awaiting(lambda: self.cut_in(begin))
        if not self._is_cut_in_on():
            self.interrupt()
        task = loop.create_task(self._take_turn(begin))
        self._cutting_in.add(task)
        task.add_done_callback(self._cutting_in.discard)
        return _awaiting(lambda: task)

    def _is_cut_in_on(self) -> bool:
        return not all(task.done() for task in self._cutting_in)

    async def _take_turn(self, begin: Callable[[], Call[T]]) -> T:
        async with self._turn:
            call = self._waiting = begin()
            try:
                return await finish(call)
            except RuntimeError:
                if self._waiting is call:
                    raise
                raise Closed("the reader is closed") from None

    def interrupt(self) -> None:
        call, self._waiting = self._waiting, None
        if call is not None:
            call.interrupt()
