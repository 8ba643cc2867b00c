"""What the client hands back."""

from dataclasses import dataclass
from typing import Any, NamedTuple, TypeAlias


class Saved(NamedTuple):
    """The record is on a majority's disks, exactly once."""

    partition: int
    offset: int | None
    """None if it took a retry to learn that the record was saved."""

    @property
    def stray(self) -> bool:
        """Whether its key had passed its `key_seq`. It is kept, and was delivered only if it is a resend."""
        return isinstance(self, _Stray)


class _Stray(Saved):
    __slots__ = ()


def as_saved(partition: int, offset: int | None, is_stray: bool) -> Saved:
    return (_Stray if is_stray else Saved)(partition, offset)


class NullValue(bytes):
    """Kafka's null value. It equals `b""`, but is sent on as a null."""


class Record(NamedTuple):
    """A saved record. A key's offsets only ever rise, so `(key, offset)` names it for good."""

    key: bytes
    value: bytes
    partition: int
    offset: int
    saved_at_ms: int
    """When the partition's leader took it, in milliseconds since the Unix epoch."""
    key_seq: int | None
    hash: int
    headers: tuple[tuple[str, bytes | None], ...]
    """Names and values, in the order sent. A name may repeat."""

    @property
    def null_value(self) -> bool:
        """Whether its empty value is Kafka's null, which in a compacted topic deletes the key."""
        return isinstance(self.value, NullValue)


class HashRange(NamedTuple):
    """A run of key hashes, both ends included."""

    first: int
    last: int


ALL_HASHES = HashRange(0, 2**64 - 1)


@dataclass(frozen=True)
class Gained:
    """These hashes are now this member's. Until it next reads, `start_from` can change where they start."""

    hashes: HashRange
    checkpoint: str
    """Where the group has got to with them."""
    fence: int
    """Higher than any that an earlier owner of these hashes was given."""


@dataclass(frozen=True)
class Lost:
    """These hashes are going to another member. The next read lets go of them.

    Those of their records that are not committed by then go to the new owner again.
    """

    hashes: HashRange


@dataclass(frozen=True)
class Expelled:
    """The group took this member for dead. Records since its last commit are delivered again."""


Event: TypeAlias = list[Record] | Gained | Lost | Expelled


class Partition(NamedTuple):
    """One partition of a stream."""

    id: int
    hashes: HashRange
    parents: list[int]
    children: list[int]
    start_offset: int
    end_offset: int | None
    """One past its last record, or None while it is open."""
    records_per_s: float


class Stream(NamedTuple):
    """A stream at one moment."""

    name: str
    settings: dict[str, Any]
    """As `configure_stream` takes them."""
    partitions: list[Partition]
    """In the order of their hashes."""


class MemberShare(NamedTuple):
    """One member of a group, and about how many of its records are not committed."""

    label: str
    hashes: HashRange
    lag: int


class Group(NamedTuple):
    """A consumer group at one moment."""

    checkpoint: str
    """What it has committed."""
    lag: int
    """About how many records are saved and not committed."""
    members: list[MemberShare]
