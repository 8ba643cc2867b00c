"""The watcher of syncs counts a write that a kill kept out of its log, as far as it reached the file."""

import ctypes
import random
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from harness import packed, syncs
from harness.cluster import Node

from .test_sealed import shared_file

WRITE, SYNC = "os.pwrite(file, b'mark-0000001 mark-0000002', 9)", "os.fsync(file)"


class KillsInAWrite(unittest.TestCase):
    def setUp(self):
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.node = Node("node", Path(folder.name), ("host", []))
        self.node.dir.mkdir(parents=True)
        syncs.fit([self.node], Path(folder.name))

    def run_node(self, step, name="segment-1"):
        self.node.before_start(self.node)
        script = f"import os; file = os.open('{name}', os.O_RDWR | os.O_CREAT); {step}"
        subprocess.run([*self.node.enter, sys.executable, "-c", script], cwd=self.node.dir, check=True)

    def write_and_die(self, file_bytes):
        self.run_node(WRITE)
        log = self.node.log.with_suffix(".syncs")
        log.write_text(log.read_text().splitlines(keepends=True)[0])
        with open(self.node.dir / "segment-1", "r+b") as file:
            file.truncate(file_bytes)

    def durable_after(self, step):
        self.run_node(step)
        return set(syncs.first_durable(self.node))

    def test_it_counts_once_it_is_synced(self):
        self.write_and_die(file_bytes=34)
        self.assertEqual(self.durable_after("pass"), set())
        self.assertEqual(self.durable_after(SYNC), {1, 2})

    def test_what_never_reached_the_file_does_not(self):
        self.write_and_die(file_bytes=25)
        self.assertEqual(self.durable_after(SYNC), {1})

    def test_marks_are_seen_in_a_compressed_frame_that_lies_over_several_sectors(self) -> None:
        plain = b"".join(random.Random(mark).randbytes(20).hex().encode() + b"mark-%07d" % mark for mark in range(99))
        frame = ctypes.create_string_buffer(len(plain))
        size = packed.zstd().ZSTD_compress(frame, len(frame), plain, len(plain), 1)
        sectors = shared_file(frame.raw[:size])
        self.assertTrue(len(sectors) > 1024 and b"mark-0000050" not in sectors)
        self.assertIn(plain, packed.unpacked("wal-1", sectors))
        self.assertEqual(len(packed.places("wal-1", sectors, b"mark-0000050")), 1)
        self.run_node(f"os.pwrite(file, {sectors}, 0); {SYNC}", "wal-1")
        self.assertEqual(self.durable_after("pass"), set(range(99)))

    def test_marks_are_seen_in_a_frame_of_the_stencil_codec(self) -> None:
        first = b"id=0123ab mark-0000017 xy=AB v=\x81\x01 w=abc id=0123ab and a long ending;"
        second = b"id=fedc89 mark-0000042 xy=CD v=\x07 w=def id=fedc89 and a long ending;"
        steps = bytes([len(first), *first, len(first)]) + b"\x3c\x06\xb2\x4aCD\x3b\x07\x3d\x03def\x4c\x86\x3f\x01"
        sectors = shared_file(b"tls\x83\x87\x01\x01\x57\x03\xef\xcd\x98" + bytes([len(steps)]) + steps)
        self.assertIn(first + second, packed.unpacked("wal-1", sectors))
        self.run_node(f"os.pwrite(file, {sectors}, 0); {SYNC}", "wal-1")
        self.assertEqual(self.durable_after("pass"), {17, 42})
