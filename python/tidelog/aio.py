"""The asyncio API. It mirrors `tidelog.blocking`, where each method is described in full.

For a timeout use `asyncio.timeout`. A cancelled read loses no record, and a cancelled send sends none.
"""

from __future__ import annotations

import asyncio
import itertools
from collections.abc import AsyncIterator, Coroutine, Generator
from datetime import datetime
from typing import Any, Literal

from . import _native
from ._callbacks import run_logged
from ._common import (
    ClientBase,
    Headers,
    MemberBase,
    OnDelivery,
    ProducerBase,
    ReaderBase,
    as_bytes,
    as_event,
    as_filter,
    as_group,
    as_header,
    as_headers,
    as_place,
    as_records,
    as_stream,
    check_callback,
    unless_raising,
)
from ._handover import Handover
from ._waiting import Reads, finish
from .errors import OutcomeUnknown, RecordRefused
from .values import ALL_HASHES, Event, Group, HashRange, Record, Saved, Stream, as_saved

CALLS_A_TURN = 128
"""Calls that need not wait would never yield to the event loop. So one in this many does."""
_awaited = itertools.count(1)


class Client(ClientBase):
    """A way into one cluster. It holds no connection itself, so there is nothing to close."""

    async def problems(self) -> list[str]:
        """What keeps some data from having all its replicas. Empty when the cluster is healthy."""
        return await finish(self._admin.problems())

    async def create_stream(self, name: str, partitions: int = 1, **settings: Any) -> None:
        """Make a stream, or raise `StreamExists`. `configure_stream` lists the settings."""
        await finish(self._admin.create_stream(name, partitions, settings))

    async def configure_stream(self, name: str, **settings: Any) -> None:
        """Change the settings that are named, and keep the rest."""
        await finish(self._admin.configure_stream(name, settings))

    async def delete_stream(self, name: str) -> None:
        """Delete a stream and all its records."""
        await finish(self._admin.delete_stream(name))

    async def streams(self) -> list[str]:
        """Every stream's name. Without the metadata group it is one node's list, which may be old."""
        return await finish(self._admin.streams())

    async def describe_stream(self, name: str, *, lineage: bool = False) -> Stream:
        """A stream's settings and open partitions, and with `lineage` its sealed ones too."""
        return as_stream(await finish(self._admin.describe_stream(name, lineage)))

    async def split(self, stream: str, partition: int, *, at: int | None = None) -> list[int]:
        """Split a partition and give its children, or raise `RolledBack`. `at` begins the right one."""
        return await finish(self._admin.split(stream, partition, at))

    async def merge(self, stream: str, left: int, right: int) -> list[int]:
        """Merge two neighbours and give their child, or raise `RolledBack`."""
        return await finish(self._admin.merge(stream, left, right))

    async def last_key_seq(self, stream: str, key: bytes | str) -> int | None:
        """The last `key_seq` saved for `key`, or None if there is none."""
        return await finish(self._admin.last_key_seq(stream, as_bytes(key)))

    async def groups(self, stream: str) -> list[str]:
        """The names of a stream's consumer groups."""
        return await finish(self._admin.groups(stream))

    async def describe_group(self, stream: str, group: str) -> Group:
        """A group's place, lag and members."""
        return as_group(await finish(self._admin.describe_group(stream, group)))

    async def reset_group(self, stream: str, group: str, start: str | datetime) -> None:
        """Move a group that has no members to where a reader would `start`, or make it there."""
        await finish(self._admin.reset_group(stream, group, as_place(start)))

    async def delete_group(self, stream: str, group: str) -> None:
        """Forget a group that has no members."""
        await finish(self._admin.delete_group(stream, group))

    async def producer(self, stream: str) -> Producer:
        """Start writing to a stream, or raise `StreamNotFound`."""
        return Producer(await finish(self._native.producer(stream)))

    async def reader(
        self,
        stream: str,
        *,
        start: str | datetime = "earliest",
        hashes: HashRange = ALL_HASHES,
        until_end: bool = False,
        key: bytes | str | None = None,
        since: datetime | None = None,
        until: datetime | None = None,
        by_record_time: bool = False,
        header: tuple[bytes | str, bytes | str] | None = None,
    ) -> Reader:
        """Start reading the keys in `hashes`, at "earliest", "latest", a time or a checkpoint of those."""
        wanted = as_filter(key, hashes, start, since, until, by_record_time)
        return Reader(
            await finish(
                self._native.reader(stream, as_place(start), hashes, until_end, wanted, as_header(header))
            )
        )

    async def join(
        self,
        stream: str,
        group: str,
        *,
        start: str | datetime = "earliest",
        until_end: bool = False,
        auto_commit: bool = True,
        header: tuple[bytes | str, bytes | str] | None = None,
    ) -> GroupMember:
        """Share a stream with the other members of `group`. `start` applies only if the group is new."""
        return GroupMember(
            await finish(
                self._native.join(stream, group, as_place(start), until_end, auto_commit, as_header(header))
            )
        )


class Delivery:
    """Await it until the record is saved. It may raise `RecordRefused` or `OutcomeUnknown`."""

    def __init__(self, native: _native.Delivery) -> None:
        self._native = native

    def __await__(self) -> Generator[Any, None, Saved]:
        if next(_awaited) % CALLS_A_TURN == 0:
            yield from _let_others_run().__await__()
        return as_saved(*(yield from finish(self._native.result()).__await__()))

    async def _report(self, on_delivery: OnDelivery) -> None:
        outcome: Saved | RecordRefused | OutcomeUnknown
        try:
            outcome = await self
        except (RecordRefused, OutcomeUnknown) as failure:
            outcome = failure
        run_logged(lambda: on_delivery(outcome))


class Producer(ProducerBase):
    """Saves records exactly once, each key's in the order sent. Tasks may share it.

    An `async with` block closes it, or abandons it on cancellation or Ctrl-C.
    """

    def __init__(self, native: _native.Producer) -> None:
        super().__init__(native)
        self._calls, self._yielding = itertools.count(1), 0
        self._callbacks: set[asyncio.Task[None]] = set()

    async def send(
        self,
        key: bytes | str,
        value: bytes | str,
        *,
        headers: Headers | None = None,
        key_seq: int | None = None,
        key_seq_after: int | Literal["none"] | None = None,
        may_be_first: bool = True,
        hash: int | None = None,
        deadline: float | None = None,
        on_delivery: OnDelivery | None = None,
    ) -> Delivery:
        """Hand over a record, waiting only while the buffer is full. `on_delivery` runs on the loop."""
        check_callback(on_delivery)
        after = None if key_seq_after is None else str(key_seq_after)
        extras = as_headers(headers), key_seq, after, may_be_first, hash, deadline
        record = as_bytes(key), as_bytes(value), extras
        await self._take_turn()
        delivery = Delivery(self._native.send_at_once(*record) or await finish(self._native.send(*record)))
        if on_delivery is not None:
            callback = asyncio.create_task(delivery._report(on_delivery))
            self._callbacks.add(callback)
            callback.add_done_callback(self._callbacks.discard)
        return delivery

    async def flush(self) -> None:
        """Wait until every record sent so far has its outcome, and raise a failure that nobody has seen."""
        await self._take_turn()
        await self._flush()

    async def close(self) -> None:
        """Take no more records, and flush. If it is cancelled they are still on their way: call it again."""
        await self._take_turn()
        self._native.begin_closing()
        await self._flush()

    async def _flush(self) -> None:
        if self._callbacks:
            await asyncio.wait(self._callbacks)
        await finish(self._native.flush())

    async def _take_turn(self) -> None:
        """Yields now and then. While one call is yielding, later ones do too, so that none overtakes it."""
        if self._yielding or next(self._calls) % CALLS_A_TURN == 0:
            self._yielding += 1
            try:
                await _let_others_run()
            finally:
                self._yielding -= 1

    async def __aenter__(self) -> Producer:
        return self

    async def __aexit__(
        self, kind: type[BaseException] | None, error: BaseException | None, _: object
    ) -> None:
        if self._must_close(kind):
            with unless_raising(error):
                await self.close()


class Reader(ReaderBase):
    """Reads each key's records once and in order, through any resharding. It iterates in batches."""

    def __init__(self, native: _native.Reader) -> None:
        super().__init__(native)
        self._reads, self._handover = Reads(), Handover()

    def close(self) -> None:
        """Stop reading. A read that is waiting raises `Closed`."""
        self._reads.interrupt()
        super().close()

    def checkpoint(self) -> str:
        """A token that covers exactly the records handed out so far. Pass it as `start` to resume."""
        self._handover.check()
        return super().checkpoint()

    async def read(self) -> list[Record] | None:
        """The next records, or None at the end of a read `until_end`."""
        await _let_others_run()
        offer, rows = await self._reads.read(self._native.next)
        records = None if rows is None else as_records(rows)
        del rows  # This takes long, and nothing may once the batch is taken.
        self._handover.begin()
        self._native.taken = offer
        return records

    def __aiter__(self) -> AsyncIterator[list[Record]]:
        return self

    async def __anext__(self) -> list[Record]:
        if (records := await self.read()) is None:
            raise StopAsyncIteration
        return records

    async def __aenter__(self) -> Reader:
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()


class GroupMember(MemberBase):
    """Reads the keys that its group deals to it. It iterates in batches, passing over other events.

    An `async with` block leaves the group, or after an exception abandons it without committing.
    """

    def __init__(self, native: _native.Member) -> None:
        super().__init__(native)
        self._reads, self._handover = Reads(), Handover()

    def abandon(self) -> None:
        """Stop without committing, as if dead. A read that is waiting raises `Closed`."""
        self._reads.interrupt()
        self._handover.forget()
        super().abandon()

    def checkpoints(self) -> dict[HashRange, str]:
        """For each range that it owns, a token that covers exactly the records handed out so far."""
        self._handover.check()
        return super().checkpoints()

    async def next_event(self) -> Event | None:
        """The next records or change of hands, or None at the end of a read `until_end`."""
        await _let_others_run()
        offer, native = await self._reads.read(self._native.next)
        event = as_event(native)
        del native
        self._handover.begin()
        self._native.taken = offer
        return event

    def commit(self) -> Coroutine[Any, Any, None]:
        """Commit every record handed out so far, or raise `Replaced`."""
        self._handover.check()
        return self._reads.cut_in(self._native.commit)

    def leave(self) -> Coroutine[Any, Any, None]:
        """Give its keys to the others. With `auto_commit`, first commit every record handed out so far."""
        self._handover.check()
        return self._reads.cut_in(self._native.leave)

    def __aiter__(self) -> AsyncIterator[list[Record]]:
        return self

    async def __anext__(self) -> list[Record]:
        while True:
            match event := await self.next_event():
                case list():
                    return event
                case None:
                    raise StopAsyncIteration

    async def __aenter__(self) -> GroupMember:
        return self

    async def __aexit__(self, kind: type[BaseException] | None, *_: object) -> None:
        if kind is not None:
            self.abandon()
        await self.leave()


async def _let_others_run() -> None:
    """A reader that is far behind, or a producer with room, would otherwise never yield to the loop."""
    await asyncio.sleep(0)
