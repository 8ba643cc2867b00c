"""The blocking API. Every wait lets other threads run, and Ctrl-C ends it."""

from __future__ import annotations

import time
from collections.abc import Iterator
from datetime import datetime
from typing import Any, Literal

from . import _native
from ._callbacks import Callbacks
from ._common import (
    Batch,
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
from .errors import OutcomeUnknown, RecordRefused
from .values import ALL_HASHES, Event, Group, HashRange, Record, Saved, Stream, as_saved


class Client(ClientBase):
    """A way into one cluster. It holds no connection itself, so there is nothing to close."""

    def problems(self) -> list[str]:
        """What keeps some data from having all its replicas. Empty when the cluster is healthy."""
        return self._admin.problems().wait()

    def create_stream(self, name: str, partitions: int = 1, **settings: Any) -> None:
        """Make a stream, or raise `StreamExists`. `configure_stream` lists the settings."""
        self._admin.create_stream(name, partitions, settings).wait()

    def configure_stream(self, name: str, **settings: Any) -> None:
        """Change the named settings, and keep the rest. None switches one off. Times are in seconds.

        They are `replicas`, `autoscale=(min, max)`, `partition_rate`, `partition_byte_rate`, `merge_delay`,
        `retention`, `retention_bytes`, `roll_bytes`, `roll_age`, `local_retention`, `key_expiry` and
        `key_seq_wait`.
        """
        self._admin.configure_stream(name, settings).wait()

    def delete_stream(self, name: str) -> None:
        """Delete a stream and all its records."""
        self._admin.delete_stream(name).wait()

    def streams(self) -> list[str]:
        """Every stream's name. Without the metadata group it is one node's list, which may be old."""
        return self._admin.streams().wait()

    def describe_stream(self, name: str, *, lineage: bool = False) -> Stream:
        """A stream's settings and open partitions, and with `lineage` its sealed ones too."""
        return as_stream(self._admin.describe_stream(name, lineage).wait())

    def split(self, stream: str, partition: int, *, at: int | None = None) -> list[int]:
        """Split a partition and give its children, or raise `RolledBack`. `at` begins the right one."""
        return self._admin.split(stream, partition, at).wait()

    def merge(self, stream: str, left: int, right: int) -> list[int]:
        """Merge two neighbours and give their child, or raise `RolledBack`."""
        return self._admin.merge(stream, left, right).wait()

    def last_key_seq(self, stream: str, key: bytes | str) -> int | None:
        """The last `key_seq` saved for `key`, or None if there is none."""
        return self._admin.last_key_seq(stream, as_bytes(key)).wait()

    def groups(self, stream: str) -> list[str]:
        """The names of a stream's consumer groups."""
        return self._admin.groups(stream).wait()

    def describe_group(self, stream: str, group: str) -> Group:
        """A group's place, lag and members."""
        return as_group(self._admin.describe_group(stream, group).wait())

    def reset_group(self, stream: str, group: str, start: str | datetime) -> None:
        """Move a group that has no members to where a reader would `start`, or make it there."""
        self._admin.reset_group(stream, group, as_place(start)).wait()

    def delete_group(self, stream: str, group: str) -> None:
        """Forget a group that has no members."""
        self._admin.delete_group(stream, group).wait()

    def producer(self, stream: str) -> Producer:
        """Start writing to a stream, or raise `StreamNotFound`."""
        return Producer(self._native.producer(stream).wait())

    def reader(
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
        """Start reading the keys in `hashes`, at "earliest", "latest", a time or a checkpoint of those.

        With `until_end`, the reader stops once it has handed out all that was saved before this call.
        With `key` it hands out only that key's records, and with `since` or `until` only those of that
        span of time: when they were saved, or with `by_record_time` the timestamps of Kafka's producers.
        With `header`, a name and a value, it hands out only the records that have it.
        """
        wanted = as_filter(key, hashes, start, since, until, by_record_time)
        return Reader(
            self._native.reader(stream, as_place(start), hashes, until_end, wanted, as_header(header)).wait()
        )

    def join(
        self,
        stream: str,
        group: str,
        *,
        start: str | datetime = "earliest",
        until_end: bool = False,
        auto_commit: bool = True,
        header: tuple[bytes | str, bytes | str] | None = None,
    ) -> GroupMember:
        """Share a stream with the other members of `group`. `start` applies only if the group is new.

        With `auto_commit`, each read says that all earlier records are processed and may be committed.
        Without it, nothing but `commit` does. With `header` it commits past the records that lack it.
        """
        return GroupMember(
            self._native.join(
                stream, group, as_place(start), until_end, auto_commit, as_header(header)
            ).wait()
        )


class Delivery:
    """The outcome of one record, when it comes. A failure that is not seen here is raised by `flush`."""

    def __init__(self, native: _native.Delivery) -> None:
        self._native = native

    def result(self, timeout: float | None = None) -> Saved:
        """Wait until the record is saved, or raise `RecordRefused` or `OutcomeUnknown`.

        After a `Timeout` the record is still on its way, and this can be called again.
        """
        return as_saved(*self._native.result().wait(timeout))

    def _outcome(self) -> Saved | RecordRefused | OutcomeUnknown:
        try:
            return self.result()
        except (RecordRefused, OutcomeUnknown) as failure:
            return failure


class Producer(ProducerBase):
    """Saves records exactly once, each key's in the order sent. Threads may share it.

    A `with` block closes it, or abandons it on Ctrl-C.
    """

    def __init__(self, native: _native.Producer) -> None:
        super().__init__(native)
        self._callbacks = Callbacks()

    def send(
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
        """Hand over a record, waiting only while the buffer is full. Text is encoded as UTF-8.

        `headers` is a dict, or a list of names and values.
        With `key_seq`, the key's own sequence number, the record is stored once whoever sends it again.
        `key_seq_after` is the key's latest earlier number that has had no ack, or "none", and the record
        waits only for that. Otherwise it waits for the number before its own, unless it `may_be_first`
        and its key is new.
        `hash` places one whose key is empty. After `deadline` seconds the producer gives up on it.
        `on_delivery` is called with `Saved` or the exception, on another thread, in the order sent.
        """
        check_callback(on_delivery)
        if on_delivery is not None:
            self._callbacks.wait_for_room()
        after = None if key_seq_after is None else str(key_seq_after)
        extras = as_headers(headers), key_seq, after, may_be_first, hash, deadline
        record = as_bytes(key), as_bytes(value), extras
        delivery = Delivery(self._native.send_at_once(*record) or self._native.send(*record).wait())
        if on_delivery is not None:
            self._callbacks.add(lambda: on_delivery(delivery._outcome()))
        return delivery

    def flush(self, timeout: float | None = None) -> None:
        """Wait until every record sent so far has its outcome, and its callback has run.

        If any has failed, raise `RecordRefused` or `OutcomeUnknown`, unless its `result`, its callback or an
        earlier flush has been told.
        """
        began = time.monotonic()
        self._callbacks.wait(timeout)
        self._native.flush().wait(None if timeout is None else max(0, timeout - (time.monotonic() - began)))

    def close(self, timeout: float | None = None) -> None:
        """Take no more records, and flush. After a `Timeout` they are still on their way: call it again."""
        self._native.begin_closing()
        self.flush(timeout)

    def __enter__(self) -> Producer:
        return self

    def __exit__(self, kind: type[BaseException] | None, error: BaseException | None, _: object) -> None:
        if self._must_close(kind):
            with unless_raising(error):
                self.close()


class Reader(ReaderBase):
    """Reads each key's records once and in order, through any resharding. It iterates in batches."""

    def read(self, timeout: float | None = None) -> list[Record] | None:
        """The next records, or None at the end of a read `until_end`. A `Timeout` or Ctrl-C takes none."""
        offer, rows = self._native.next().wait(timeout)
        records = None if rows is None else as_records(rows)
        del rows  # This takes long, and nothing may once the batch is taken.
        if records is not None:
            records.slip = self._native.slip()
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
        del native
        if isinstance(event, Batch):
            event.slip = self._native.slip()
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
            # A slip watches only the way to this function's caller, so this cannot call `next_event`.
            offer, native = self._native.next().wait()
            event = as_event(native)
            del native
            if isinstance(event, Batch):
                event.slip = self._native.slip()
            elif event is not None:
                self._native.taken = offer
                continue
            self._native.taken = offer
            return event

    def __enter__(self) -> GroupMember:
        return self

    def __exit__(self, kind: type[BaseException] | None, *_: object) -> None:
        if kind is not None:
            self.abandon()
        self.leave()
