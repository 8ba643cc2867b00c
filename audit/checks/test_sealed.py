"""Shows that a replica with a stub compares equal to one with the chunk, and that a flaw in either is found."""

import functools
import tempfile
import unittest
from pathlib import Path

from harness import sealed
from harness.sealed import SECTOR, SECTOR_BODY, SECTOR_HEAD, Chunk, checksum, piece, varints

PARTITION, CHUNK_BYTES, KEY_TABLE = 7, 8192, b"a key table"


def flat_block(filler: bytes) -> bytes:
    records = b"".join(bytes([n] * 8) + b"\0\3van" + varints(900) + filler * 900 for n in (3, 1, 2))
    return bytes(8) + (1000).to_bytes(8, "little") + (3).to_bytes(4, "little") + records


def packed_block(filler: bytes) -> bytes:
    """Of a header it has only the size and the offsets."""
    return (2).to_bytes(4, "little") + b"mark" + varints(0, 3) + filler * 2700


def shared_file(bodies):
    parts = (bodies[at : at + SECTOR_BODY] for at in range(0, len(bodies), SECTOR_BODY))
    return b"".join((bytes(SECTOR_HEAD) + part).ljust(SECTOR, b"\0") for part in parts)


def replica(filler=b"a", has_stub=True, is_packed=True):
    """A folder's files, by name."""
    block = (packed_block if is_packed else flat_block)(filler)
    entry, encode = varints(1, 1, 0, len(block)) + block, sealed.encode_chunk if is_packed else sealed.encode_sorted_chunk
    chunk = encode([entry], PARTITION, Chunk(0, CHUNK_BYTES, None))
    checked = chunk[: chunk.index(entry)] if is_packed else chunk
    footer = varints(PARTITION, 1) + bytes(16) + varints(0, 0, 3, 1, 1) + checksum(block).to_bytes(8, "little")
    footer += varints(0, 0, 1, 0, len(chunk)) + checksum(checked).to_bytes(8, "little")
    footer = piece(footer + varints(sealed.TABLE_BIT + len(checked) if is_packed else 0, 1, 3), PARTITION, 2**64 - 1)
    rest = KEY_TABLE + footer + len(footer).to_bytes(4, "little") + b"\2\0\0\0tidelog\n"
    if not has_stub:
        return {"sealed-7": chunk + rest}
    stub = varints(0, 1, 5 << 32, len(entry))
    stub = piece(len(stub).to_bytes(2, "little") + stub, PARTITION, ~0).ljust(SECTOR, b"\0")
    return {"sealed-7": (stub * 8).ljust(len(chunk), b"\0") + rest, "shared-5": shared_file(entry)}


def flipped(files, name, place):
    content = bytearray(files[name])
    content[place] ^= 1
    return {**files, name: content}


def fingerprint(files):
    with tempfile.TemporaryDirectory() as folder:
        for name, content in files.items():
            Path(folder, name).write_bytes(content)
        return sealed.fingerprint(Path(folder), PARTITION)


class Replicas(unittest.TestCase):
    replica = staticmethod(replica)

    def test_a_stub_is_as_good_as_its_chunk(self):
        self.assertTrue(sealed.are_alike([fingerprint(self.replica()), fingerprint(self.replica(has_stub=False))]))

    def test_each_flaw_is_found(self):
        good, whole = self.replica(), self.replica(has_stub=False)
        flaws = {
            "a bit of a record in the shared file": flipped(good, "shared-5", 300),
            "a shared file that is missing": {"sealed-7": good["sealed-7"]},
            "a shared file that is cut short": {**good, "shared-5": good["shared-5"][:1024]},
            "a shared file with other records": {**good, "shared-5": self.replica(b"b")["shared-5"]},
            "a hole with no stub": {**good, "sealed-7": bytes(CHUNK_BYTES) + good["sealed-7"][CHUNK_BYTES:]},
            "other records, with checksums to match": self.replica(b"b"),
            "a bit of the key table": flipped(good, "sealed-7", CHUNK_BYTES),
        }
        for name, files in flaws.items():
            with self.subTest(name):
                self.assertFalse(sealed.are_alike([fingerprint(files), fingerprint(whole)]))

    def test_without_stubs_every_byte_counts(self):
        whole = self.replica(has_stub=False)
        good, size = fingerprint(whole), len(whole["sealed-7"])
        for place in (*range(0, CHUNK_BYTES, 97), *range(CHUNK_BYTES, size)):
            self.assertNotEqual(fingerprint(flipped(whole, "sealed-7", place)), good, place)


class ReplicasOfEarlierReleases(Replicas):
    replica = staticmethod(functools.partial(replica, is_packed=False))
