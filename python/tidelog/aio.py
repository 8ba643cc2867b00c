"""The asyncio API. It mirrors `tidelog.blocking`, where each method is described in full.

For a timeout use `asyncio.timeout`. A cancelled read loses no record, and a cancelled send sends none.
"""

from __future__ import annotations

import asyncio
from collections.abc import AsyncIterator, Generator
from typing import Any

from . import _native
from ._common import (
    ClientBase,
    MemberBase,
    ProducerBase,
    ReaderBase,
    as_bytes,
    as_event,
    as_records,
    unless_raising,
)
from ._waiting import finish
from .values import ALL_HASHES, Event, HashRange, Record, Saved


class Client(ClientBase):
    """A way into one cluster. It holds no connection itself, so there is nothing to close."""

    async def create_stream(self, name: str, partitions: int = 1, *, replicas: int = 3) -> None:
        """Make a stream, or raise `StreamExists`."""
        await finish(self._native.create_stream(name, partitions, replicas))

    async def delete_stream(self, name: str) -> None:
        """Delete a stream and all its records."""
        await finish(self._native.delete_stream(name))

    async def last_key_seq(self, stream: str, key: bytes | str) -> int | None:
        """The last `key_seq` saved for `key`, or None if there is none."""
        return await finish(self._native.last_key_seq(stream, as_bytes(key)))

    async def producer(self, stream: str) -> Producer:
        """Start writing to a stream, or raise `StreamNotFound`."""
        return Producer(await finish(self._native.producer(stream)))

    async def reader(
        self, stream: str, *, start: str = "earliest", hashes: HashRange = ALL_HASHES, until_end: bool = False
    ) -> Reader:
        """Start reading the keys in `hashes`, at "earliest", "latest" or a checkpoint of the same hashes."""
        return Reader(await finish(self._native.reader(stream, start, hashes, until_end)))

    async def join(
        self,
        stream: str,
        group: str,
        *,
        start: str = "earliest",
        until_end: bool = False,
        auto_commit: bool = True,
    ) -> GroupMember:
        """Share a stream with the other members of `group`. `start` applies only if the group is new."""
        return GroupMember(await finish(self._native.join(stream, group, start, until_end, auto_commit)))


class Delivery:
    """Await it until the record is saved. It may raise `RecordRefused` or `OutcomeUnknown`."""

    def __init__(self, native: _native.Delivery) -> None:
        self._native = native

    def __await__(self) -> Generator[Any, None, Saved]:
        return Saved(*(yield from finish(self._native.result()).__await__()))


class Producer(ProducerBase):
    """Saves records exactly once, each key's in the order sent. Tasks may share it.

    An `async with` block closes it, or abandons it on cancellation or Ctrl-C.
    """

    async def send(
        self,
        key: bytes | str,
        value: bytes | str,
        *,
        key_seq: int | None = None,
        hash: int | None = None,
        deadline: float | None = None,
    ) -> Delivery:
        """Hand over a record, waiting only while the buffer is full."""
        return Delivery(
            await finish(self._native.send(as_bytes(key), as_bytes(value), key_seq, hash, deadline))
        )

    async def flush(self) -> None:
        """Wait until every record sent so far has its outcome, and raise a failure that nobody has seen."""
        await finish(self._native.flush())

    async def close(self) -> None:
        """Take no more records, and flush. If it is cancelled they are still on their way: call it again."""
        await finish(self._native.close())

    async def __aenter__(self) -> Producer:
        return self

    async def __aexit__(self, kind: type[BaseException] | None, *_: object) -> None:
        if self._must_close(kind):
            with unless_raising(kind):
                await self.close()


class Reader(ReaderBase):
    """Reads each key's records once and in order, through any resharding. It iterates in batches."""

    async def read(self) -> list[Record] | None:
        """The next records, or None at the end of a read `until_end`."""
        await _let_others_run()
        offer, rows = await finish(self._native.next())
        records = None if rows is None else as_records(rows)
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

    async def next_event(self) -> Event | None:
        """The next records or change of hands, or None at the end of a read `until_end`."""
        await _let_others_run()
        offer, native = await finish(self._native.next())
        event = as_event(native)
        self._native.taken = offer
        return event

    async def commit(self) -> None:
        """Commit every record handed out so far, or raise `Replaced`."""
        await finish(self._native.commit())

    async def leave(self) -> None:
        """Give its keys to the others. With `auto_commit`, first commit every record handed out so far."""
        await finish(self._native.leave())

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
    """A reader that is far behind always has records ready, and would never yield to the loop."""
    await asyncio.sleep(0)
