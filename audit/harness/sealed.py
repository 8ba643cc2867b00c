"""A sealed partition's file as it would be with no stubs, rebuilt from one node's folder alone.

The outline is that of docs/internals/storage-format.md. The order of fields, which it leaves open, was learnt from files.
A mistake here cannot pass for a good replica: a rebuilt chunk must have the checksum that the footer gives it.
"""

import ctypes
import functools
import hashlib
import math
from collections import namedtuple

SECTOR, SECTOR_HEAD, SECTOR_BODY = 512, 16, 492
STUB_BYTES, TRAILER = 4096, 16
DAMAGED = "damaged"
TABLE_MARK, TABLE_BIT = b"rows", 1 << 31

Chunk = namedtuple("Chunk", "place size checksum table_size end_offset", defaults=(0, 0))
Block = namedtuple("Block", "offset time records")
Rebuilt = namedtuple("Rebuilt", "content shared_files")


class Damaged(Exception):
    pass


def fingerprint(folder, partition):
    """A hash of the rebuilt file, or `DAMAGED` and why, or None if there is no file."""
    path = folder / f"sealed-{partition}"
    try:
        while True:
            content = path.read_bytes()
            try:
                return hashlib.sha1(rebuild(folder, partition, content).content).hexdigest()
            except Damaged as why:
                # A running node may have written out a stub, and deleted its shared file, while we read.
                if path.read_bytes() == content:
                    return f"{DAMAGED}: {why}"
    except FileNotFoundError:
        return None


def are_alike(fingerprints):
    """Copies with the same damage are not."""
    return len(set(fingerprints)) <= 1 and not any(each.startswith(DAMAGED) for each in fingerprints)


def rebuild(folder, partition, content):
    """Only stubs are replaced. Every other byte is taken as it lies, and no damage is put right for the node."""
    (digest, chunks), blocks = _footer(content, partition), []
    rebuilt, shared_files = bytearray(content), set()
    for chunk in chunks:
        span = slice(chunk.place, chunk.place + chunk.size)
        if (found := _blocks_if_intact(content[span], partition, chunk)) is None:
            stub = _stub(content, partition, chunk)
            shared_files |= {number for number, _, _ in stub}
            encode = encode_chunk if chunk.table_size else encode_sorted_chunk
            rebuilt[span] = encode([_read_shared(folder, *where) for where in stub], partition, chunk)
            if (found := _blocks_if_intact(rebuilt[span], partition, chunk)) is None:
                raise Damaged(f"the stub at {chunk.place} does not give its chunk back")
        blocks += found
    # A table's checksum does not cover the frames. A file that has records in sorted chunks has no frames.
    has_sorted_records = any(chunk.end_offset and not chunk.table_size for chunk in chunks)
    if not has_sorted_records and functools.reduce(lambda seed, block: checksum(block, seed), blocks, 0) != digest:
        raise Damaged("its blocks do not have the footer's digest")
    return Rebuilt(bytes(rebuilt), shared_files)


def _blocks_if_intact(content: bytes, partition: int, chunk: Chunk) -> list[bytes] | None:
    """A sorted chunk gives none."""
    if checksum(content[: chunk.table_size or None]) != chunk.checksum:
        return None
    if not chunk.table_size:
        return []
    rest = _Cursor(content[chunk.table_size :])
    entries = [_take_entry(rest) for _ in range(_Cursor(content[len(TABLE_MARK) + 4 :]).varint())]
    if encode_chunk([front + block for front, block in entries], partition, chunk) != content:
        return None
    return [block for _, block in entries if block]


@functools.cache
def _xxh3():
    function = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
    function.restype, function.argtypes = ctypes.c_uint64, [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64]
    return function


def checksum(content, seed=0):
    return _xxh3()(bytes(content), len(content), seed)


def piece(content, partition, position):
    seed = ((partition << 40 | partition >> 24) ^ position) & 2**64 - 1
    return bytes(content) + (checksum(content, seed) & 2**32 - 1).to_bytes(4, "little")


def varints(*numbers):
    encoded = bytearray()
    for number in numbers:
        while number > 127:
            encoded.append(number & 127 | 128)
            number >>= 7
        encoded.append(number)
    return bytes(encoded)


class _Cursor:
    def __init__(self, content):
        self.content, self.at = content, 0

    def take(self, size):
        self.at += size
        if self.at > len(self.content):
            raise Damaged("a structure runs past its end")
        return self.content[self.at - size : self.at]

    def fixed(self, size):
        return int.from_bytes(self.take(size), "little")

    def varint(self):
        number = 0
        for shift in range(0, 70, 7):
            byte = self.take(1)[0]
            number |= (byte & 127) << shift
            if byte < 128:
                return number
        raise Damaged("a number is too long")

    def varints(self, count):
        return [self.varint() for _ in range(count)]

    def string(self):
        return self.take(self.varint())


def _footer(content, partition):
    """The digest of the blocks, and the chunks."""
    size = int.from_bytes(content[-TRAILER:][:4], "little")
    whole = content[-TRAILER - size : -TRAILER]
    if piece(whole[:-4], partition, 2**64 - 1) != whole:
        raise Damaged("the footer is damaged")
    footer = _Cursor(whole)
    footer.varints(2), footer.take(16)  # id, stream and range
    footer.varints(footer.varint()), footer.varint()  # parents and start
    _, digest, (size, _) = footer.varints(3), footer.fixed(8), footer.varints(2)  # the ending
    footer.varints(size >> 63)  # how many of its last offsets have kept readings, if any do
    chunks = []
    for _ in range(footer.varint()):
        region, (head, _, end_offset) = (*footer.varints(2), footer.fixed(8)), footer.varints(3)
        chunks.append(Chunk(*region, max(0, head - TABLE_BIT), end_offset))
    return digest, chunks


def _stub(content, partition, chunk):
    """For each entry: its shared file, its place among the bodies of that file's sectors, and its size."""
    for start in (chunk.place, *range((chunk.place // SECTOR + 1) * SECTOR, chunk.place + STUB_BYTES, SECTOR)):
        whole = content[start : start + 2 + int.from_bytes(content[start : start + 2], "little") + 4]
        if len(whole) > 6 and piece(whole[:-4], partition, ~chunk.place) == whole:
            stub, end, entries = _Cursor(whole[2:]), 0, []
            stub.varint()
            for _ in range(stub.varint()):
                place, size = (end + stub.varint()) % 2**64, stub.varint()
                entries.append((*divmod(place, 2**32), size))
                end = place + size
            return entries
    raise Damaged(f"at {chunk.place} there is neither a good chunk nor a stub")


def _read_shared(folder, number, place, size):
    first, skip = divmod(place, SECTOR_BODY)
    try:
        with open(folder / f"shared-{number}", "rb") as file:
            file.seek(first * SECTOR)
            sectors = file.read(math.ceil((skip + size) / SECTOR_BODY) * SECTOR)
    except FileNotFoundError:
        raise Damaged(f"a stub refers to shared-{number}, which is missing") from None
    bodies = b"".join(sectors[at : at + SECTOR_BODY] for at in range(SECTOR_HEAD, len(sectors), SECTOR))
    return _Cursor(bodies[skip:]).take(size)


def _decode_entry(content):
    entry = _Cursor(content)
    _index, term, command, block = entry.varint(), entry.varint(), entry.string(), _Cursor(entry.string())
    if not block.content:
        return term, command, None
    offset, time, records = block.fixed(8), block.fixed(8), []
    for _ in range(block.fixed(4)):
        start = block.at
        flags = block.take(9)[8]
        block.varints(flags & 1), block.string(), block.string()  # key_seq, key, value
        if flags & 64:
            block.varint(), block.string()  # the producer's time, headers
        block.varints(flags >> 7)  # slot offset
        records.append(block.content[start : block.at])
    return term, command, Block(offset, time, records)


def _take_entry(cursor: _Cursor) -> tuple[bytes, bytes]:
    """All that comes before the block, and the block."""
    start = cursor.at
    _, _, size = cursor.varints(2), cursor.string(), cursor.varint()  # index and term, command
    return cursor.content[start : cursor.at], cursor.take(size)


def encode_chunk(entries: list[bytes], partition: int, chunk: Chunk) -> bytes:
    table, end = TABLE_MARK + chunk.size.to_bytes(4, "little") + varints(len(entries)), 0
    for front, block in (_take_entry(_Cursor(entry)) for entry in entries):
        header = block[: 8 + int.from_bytes(block[:4], "little") + 4]
        first, span = _Cursor(header[8:]).varints(2) if block else (end, 0)
        table += varints((first - end) % 2**64, span, len(front), len(header), len(block) - len(header))
        table += piece(front, 0, 0)[-4:] + piece(header, 0, 0)[-4:]
        end = first + span
    table = piece(table, partition, chunk.place)
    return b"".join([table, *entries]).ljust(chunk.size - len(table), b"\0") + table


def encode_sorted_chunk(entries, partition, chunk):
    entries = [_decode_entry(entry) for entry in entries]
    blocks = [block for _, _, block in entries if block]
    first = blocks[0] if blocks else Block(0, 0, [])

    def relative(block, n=0):
        later = block.time - first.time
        return varints((block.offset + n - first.offset) % 2**64, 2 * later if later >= 0 else -2 * later - 1)

    records = sorted(
        (int.from_bytes(record[:8], "little"), block.offset + n, relative(block, n), record)
        for block in blocks
        for n, record in enumerate(block.records)
    )
    full, buckets = math.isqrt(10 * sum(len(record) for *_, record in records)), []
    for _, _, prefix, record in records:
        if not buckets or len(buckets[-1][1]) >= full:
            buckets.append((record[:8], bytearray()))
        buckets[-1][1].extend(prefix + record)
    index = varints(first.offset, first.time, len(buckets))
    index += b"".join(first_hash + varints(len(bucket) + 4) for first_hash, bucket in buckets)
    table = varints(len(entries))
    for term, command, block in entries:
        table += varints(term, len(command)) + command
        table += b"\0" + relative(block) + varints(len(block.records)) if block else b"\1\0"
    encoded = bytearray()
    for part in (index, *(bucket for _, bucket in buckets)):
        encoded += piece(part, partition, chunk.place + len(encoded))
    return encoded + piece(table.ljust(chunk.size - len(encoded) - 4, b"\0"), partition, chunk.place + len(encoded))
