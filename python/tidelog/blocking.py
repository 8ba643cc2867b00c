"""The blocking API. Every wait lets other threads run, and Ctrl-C ends it."""

from __future__ import annotations

from collections.abc import Iterator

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
from .values import ALL_HASHES, Event, HashRange, Record, Saved


class Client(ClientBase):
    """A way into one cluster. It holds no connection itself, so there is nothing to close."""

    def create_stream(self, name: str, partitions: int = 1, *, replicas: int = 3) -> None:
        """Make a stream, or raise `StreamExists`."""
        self._native.create_stream(name, partitions, replicas).wait()

    def delete_stream(self, name: str) -> None:
        """Delete a stream and all its records."""
        self._native.delete_stream(name).wait()

    def last_key_seq(self, stream: str, key: bytes | str) -> int | None:
        """The last `key_seq` saved for `key`, or None if there is none."""
        return self._native.last_key_seq(stream, as_bytes(key)).wait()

    def producer(self, stream: str) -> Producer:
        """Start writing to a stream, or raise `StreamNotFound`."""
        return Producer(self._native.producer(stream).wait())

    def reader(
        self, stream: str, *, start: str = "earliest", hashes: HashRange = ALL_HASHES, until_end: bool = False
    ) -> Reader:
        """Start reading the keys in `hashes`, at "earliest", "latest" or a checkpoint of the same hashes.

        With `until_end`, the reader stops once it has handed out all that was saved before this call.
        """
        return Reader(self._native.reader(stream, start, hashes, until_end).wait())

    def join(
        self,
        stream: str,
        group: str,
        *,
        start: str = "earliest",
        until_end: bool = False,
        auto_commit: bool = True,
    ) -> GroupMember:
        """Share a stream with the other members of `group`. `start` applies only if the group is new.

        With `auto_commit`, each read says that all earlier records are processed and may be committed.
        Without it, nothing but `commit` does.
        """
        return GroupMember(self._native.join(stream, group, start, until_end, auto_commit).wait())


class Delivery:
    """The outcome of one record, when it comes. A failure that is not seen here is raised by `flush`."""

    def __init__(self, native: _native.Delivery) -> None:
        self._native = native

    def result(self, timeout: float | None = None) -> Saved:
        """Wait until the record is saved, or raise `RecordRefused` or `OutcomeUnknown`.

        After a `Timeout` the record is still on its way, and this can be called again.
        """
        return Saved(*self._native.result().wait(timeout))


class Producer(ProducerBase):
    """Saves records exactly once, each key's in the order sent. Threads may share it.

    A `with` block closes it, or abandons it on Ctrl-C.
    """

    def send(
        self,
        key: bytes | str,
        value: bytes | str,
        *,
        key_seq: int | None = None,
        hash: int | None = None,
        deadline: float | None = None,
    ) -> Delivery:
        """Hand over a record, waiting only while the buffer is full. Text is encoded as UTF-8.

        With `key_seq`, the key's own sequence number, the record is stored once whoever sends it again.
        `hash` places one whose key is empty. After `deadline` seconds the producer gives up on it.
        """
        return Delivery(self._native.send(as_bytes(key), as_bytes(value), key_seq, hash, deadline).wait())

    def flush(self, timeout: float | None = None) -> None:
        """Wait until every record sent so far has its outcome.

        If any has failed, raise `RecordRefused` or `OutcomeUnknown`, unless its `result` or an earlier
        flush has raised that already.
        """
        self._native.flush().wait(timeout)

    def close(self, timeout: float | None = None) -> None:
        """Take no more records, and flush. After a `Timeout` they are still on their way: call it again."""
        self._native.close().wait(timeout)

    def __enter__(self) -> Producer:
        return self

    def __exit__(self, kind: type[BaseException] | None, *_: object) -> None:
        if self._must_close(kind):
            with unless_raising(kind):
                self.close()


class Reader(ReaderBase):
    """Reads each key's records once and in order, through any resharding. It iterates in batches."""

    def read(self, timeout: float | None = None) -> list[Record] | None:
        """The next records, or None at the end of a read `until_end`. A `Timeout` or Ctrl-C takes none."""
        offer, rows = self._native.next().wait(timeout)
        records = None if rows is None else as_records(rows)
        self._native.taken = offer
        return records

    def __iter__(self) -> Iterator[list[Record]]:
        return iter(self.read, None)

    def __enter__(self) -> Reader:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class GroupMember(MemberBase):
    """Reads the keys that its group deals to it. It iterates in batches, passing over other events.

    A `with` block leaves the group. After an exception it abandons it instead, because the batch in hand
    may be half done and must not be committed.
    """

    def next_event(self, timeout: float | None = None) -> Event | None:
        """The next records or change of hands, or None at the end of a read `until_end`."""
        offer, native = self._native.next().wait(timeout)
        event = as_event(native)
        self._native.taken = offer
        return event

    def commit(self) -> None:
        """Commit every record handed out so far, or raise `Replaced`."""
        self._native.commit().wait()

    def leave(self) -> None:
        """Give its keys to the others. With `auto_commit`, first commit every record handed out so far."""
        self._native.leave().wait()

    def __iter__(self) -> Iterator[list[Record]]:
        return iter(self._next_records, None)

    def _next_records(self) -> list[Record] | None:
        while True:
            # Unlike `isinstance`, a pattern is no call, so Ctrl-C cannot strike with the batch taken.
            match event := self.next_event():
                case list() | None:
                    return event

    def __enter__(self) -> GroupMember:
        return self

    def __exit__(self, kind: type[BaseException] | None, *_: object) -> None:
        if kind is not None:
            self.abandon()
        self.leave()
