"""Record batches, with every field open to a case."""

import io
import struct
import zlib
from collections.abc import Sequence
from typing import NamedTuple

from kafka.record.util import calc_crc32c

from .codec import Message, take, take_varint, varint

#: In 2023, so that both systems are sent the same bytes.
PAST = 1_700_000_000_000
GZIP, LOG_APPEND_TIME, TRANSACTIONAL, CONTROL = 1, 8, 16, 32
CODEC = 7


class Record(NamedTuple):
    value: bytes | None = b"reading"
    key: bytes | None = None
    time: int = PAST
    headers: Sequence[tuple[bytes | None, bytes | None]] = ()


def number(value: int) -> bytes:
    return varint((value << 1) ^ (value >> 63))


def field(value: bytes | None) -> bytes:
    return number(-1) if value is None else number(len(value)) + value


def batch(
    *records: Record,
    attributes: int = 0,
    producer: tuple[int, int, int] = (-1, -1, -1),
    base_offset: int = 0,
    magic: int = 2,
    count: int | None = None,
    last_delta: int | None = None,
    latest_time: int | None = None,
    stride: int = 1,
) -> bytes:
    """`producer` is an id, an epoch and a first number. The later options make the header lie."""
    times, body = [it.time for it in records] or [-1], b""
    for index, it in enumerate(records):
        head = b"\0" + number(it.time - times[0]) + number(index * stride)
        headers = number(len(it.headers)) + b"".join(field(name) + field(value) for name, value in it.headers)
        body += field(head + field(it.key) + field(it.value) + headers)
    count = len(records) if count is None else count
    last_delta = count - 1 if last_delta is None else last_delta
    header = (attributes, last_delta, times[0], latest_time or max(times), *producer, count)
    checked = struct.pack(">hiqqqhii", *header)
    checked += zlib.compress(body, wbits=31) if attributes & CODEC == GZIP else body
    return struct.pack(">qiibI", base_offset, len(checked) + 9, -1, magic, calc_crc32c(checked)) + checked


def take_number(source: io.BytesIO) -> int:
    value = take_varint(source)
    return (value >> 1) ^ -(value & 1)


def take_field(source: io.BytesIO) -> bytes | None:
    return None if (length := take_number(source)) < 0 else source.read(length)


def records_in(batches: bytes) -> list[Message]:
    """Each with its batch's fields. A last batch that is cut short is left out, as clients leave it."""
    records = []
    while len(batches) >= 12 and len(batches) >= (end := 12 + int.from_bytes(batches[8:12])):
        source = io.BytesIO(batches[:end])
        base, _, epoch, magic, checksum = take(source, "qiibI")
        assert (magic, checksum) == (2, calc_crc32c(batches[21:end]))
        attributes, _, first_time, _, producer, _, _, count = take(source, "hiqqqhii")
        if attributes & CODEC == GZIP:
            source = io.BytesIO(zlib.decompress(source.read(), wbits=31))
        for _ in range(count):
            take_number(source), source.read(1)
            record: Message = {"Attributes": attributes, "LeaderEpoch": epoch, "ProducerId": producer}
            record |= {"Timestamp": first_time + take_number(source), "Offset": base + take_number(source)}
            record |= {"RecordKey": take_field(source), "Value": take_field(source)}
            headers = tuple((take_field(source), take_field(source)) for _ in range(take_number(source)))
            records.append(record | {"Headers": headers})
        batches = batches[end:]
    return records
