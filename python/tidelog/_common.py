"""What the blocking and asyncio classes share: everything that does not wait."""

import asyncio
import inspect
import logging
import os
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager
from datetime import datetime
from itertools import repeat
from typing import Any, TypeAlias

from . import _native
from .errors import OutcomeUnknown, RecordRefused
from .values import (
    ALL_HASHES,
    Event,
    Expelled,
    Gained,
    Group,
    HashRange,
    Lost,
    MemberShare,
    Partition,
    Record,
    Saved,
    Stream,
)

OnDelivery: TypeAlias = Callable[[Saved | RecordRefused | OutcomeUnknown], object]
Headers: TypeAlias = Mapping[str, bytes | str | None] | Iterable[tuple[str, bytes | str | None]]


class ClientBase:
    def __init__(
        self,
        cluster: str | Iterable[str] | None = None,
        *,
        credentials: str | os.PathLike[str] | None = None,
        timeout: float = 30,
        buffer_bytes: int = 32 << 20,
        zone: str | None = None,
    ) -> None:
        """A client of the cluster that has a node at any of these addresses, given as "A,B,C" or a list.

        By default that is `$TIDELOG_CLUSTER`. A secured cluster needs a `credentials` file, by default
        `$TIDELOG_CREDENTIALS`. `timeout` limits, in seconds, opening things, committing and changing
        streams. `buffer_bytes` limits each producer's records that have no outcome yet. The client keeps to
        the nodes of its `zone`, by default `$TIDELOG_ZONE`, or else that of the first node to answer.
        """
        cluster = cluster or os.environ.get("TIDELOG_CLUSTER")
        if not cluster:
            raise ValueError('name a node, as in Client("127.0.0.1:7450"), or set TIDELOG_CLUSTER')
        cluster = cluster if isinstance(cluster, str) else ",".join(cluster)
        credentials = credentials or os.environ.get("TIDELOG_CREDENTIALS")
        self._native = _native.Client(cluster, timeout, buffer_bytes, credentials, zone)
        self._admin = self._native.admin()


class ProducerBase:
    def __init__(self, native: _native.Producer) -> None:
        self._native = native

    def abandon(self) -> None:
        """Close without waiting. Records that have no outcome yet may or may not be stored."""
        self._native.abandon()

    def _must_close(self, leaving_by: type[BaseException] | None) -> bool:
        """Whether the end of a `with` block has to wait. It does not repeat what `close` has raised."""
        if leaving_by is not None and issubclass(leaving_by, (KeyboardInterrupt, asyncio.CancelledError)):
            self.abandon()
        return self._native.is_open() or (self._native.is_closing() and leaving_by is None)


class ReaderBase:
    def __init__(self, native: _native.Reader) -> None:
        self._native = native

    def checkpoint(self) -> str:
        """A token that covers exactly the records handed out so far. Pass it as `start` to resume."""
        return self._native.checkpoint()

    def close(self) -> None:
        """Stop reading."""
        self._native.close()


class MemberBase:
    def __init__(self, native: _native.Member) -> None:
        self._native = native

    def checkpoints(self) -> dict[HashRange, str]:
        """For each range that it owns, a token that covers exactly the records handed out so far.

        It is right for the batch in hand even if the member has been replaced meanwhile.
        """
        return {HashRange(*hashes): token for hashes, token in self._native.checkpoints()}

    def start_from(self, checkpoint: str) -> None:
        """Right after `Gained`: start those hashes from `checkpoint`, wherever it speaks for them.

        Give it every checkpoint that is stored, in any order: where they overlap, the furthest counts.
        """
        self._native.start_from(checkpoint)

    def abandon(self) -> None:
        """Stop without committing, as if dead. Others go on from its last commit within a second."""
        self._native.abandon()


@contextmanager
def unless_raising(error: BaseException | None) -> Iterator[None]:
    """Keeps a failed record from hiding the error that a `with` block is already ending with."""
    is_success = isinstance(error, SystemExit) and not error.code
    try:
        yield
    except (RecordRefused, OutcomeUnknown) as failure:
        if error is None or is_success or isinstance(error, GeneratorExit):
            raise
        logging.getLogger("tidelog").error("while the producer was closed after an error: %s", failure)


def as_bytes(data: bytes | str) -> bytes:
    if isinstance(data, str):
        return data.encode()
    try:
        return data if isinstance(data, bytes) else bytes(memoryview(data))
    except TypeError:
        raise TypeError(f"a key or value is bytes or str, not {type(data).__name__}") from None


def as_headers(headers: Headers | None) -> list[tuple[str, bytes | None]]:
    if headers is None:
        return []
    pairs = headers.items() if isinstance(headers, Mapping) else headers
    return [(name, None if value is None else as_bytes(value)) for name, value in pairs]


def _as_ms(time: datetime) -> int:
    # Records are dated by the millisecond that they fall in. A float may be just under its microsecond.
    return max(0, round(time.timestamp() * 1_000_000) // 1000)


def as_filter(
    key: bytes | str | None,
    hashes: HashRange,
    start: str | datetime,
    since: datetime | None,
    until: datetime | None,
    by_record_time: bool,
) -> tuple[bytes | None, int | None, int | None, bool]:
    if key is not None and hashes != ALL_HASHES:
        raise ValueError("give `key` or `hashes`, not both")
    if since is not None and (
        isinstance(start, datetime) or start in ("latest", "end") and not by_record_time
    ):
        raise ValueError('give `since`, or a `start` that is a time or "latest", not both')
    first, end = (None if time is None else _as_ms(time) for time in (since, until))
    return None if key is None else as_bytes(key), first, end, by_record_time


def as_header(header: tuple[bytes | str, bytes | str] | None) -> tuple[bytes, bytes] | None:
    if header is None:
        return None
    if isinstance(header, (str, bytes)) or len(header) != 2:
        raise ValueError("give `header` as a name and a value")
    return as_bytes(header[0]), as_bytes(header[1])


def as_place(start: str | datetime) -> str | int:
    if isinstance(start, datetime):
        return _as_ms(start)
    if not isinstance(start, str):
        raise TypeError(f"`start` is a str or a datetime, not {type(start).__name__}")
    return start


def as_stream(native: tuple[Any, ...]) -> Stream:
    name, settings, rows = native
    partitions = [Partition(id, HashRange(*hashes), *rest) for id, hashes, *rest in rows]
    return Stream(name, settings, sorted(partitions, key=lambda it: (it.hashes.first, it.id)))


def as_group(native: tuple[Any, ...]) -> Group:
    checkpoint, lag, rows = native
    return Group(
        checkpoint, lag, [MemberShare(label, HashRange(*hashes), lag) for label, hashes, lag in rows]
    )


class Batch(list[Record]):
    """A list that tells its reader if an exception takes its place on the way to the caller."""

    __slots__ = ("slip",)
    slip: object

    def __reduce__(self) -> tuple[Any, ...]:
        return list, (list(self),)


def as_records(rows: Iterable[Iterable[Any]]) -> Batch:
    # This is `Record._make`, without a call of Python code for each.
    return Batch(map(tuple.__new__, repeat(Record), rows))


def as_event(native: Any) -> Event | None:
    match native:
        case ("records", rows):
            return as_records(rows)
        case ("gained", hashes, checkpoint, fence):
            return Gained(HashRange(*hashes), checkpoint, fence)
        case ("lost", hashes):
            return Lost(HashRange(*hashes))
        case "expelled":
            return Expelled()
        case _:
            return None


def check_callback(on_delivery: OnDelivery | None) -> None:
    """Nothing would await a coroutine, so its record's failure would go unseen."""
    if on_delivery is not None and inspect.iscoroutinefunction(on_delivery):
        raise TypeError("`on_delivery` must be a plain function: to await an outcome, await the delivery")
