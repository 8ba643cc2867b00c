"""The watcher of syncs counts a write that a kill kept out of its log, as far as it reached the file."""

import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from harness import syncs
from harness.cluster import Node

WRITE, SYNC = "os.pwrite(file, b'mark-0000001 mark-0000002', 9)", "os.fsync(file)"


class KillsInAWrite(unittest.TestCase):
    def setUp(self):
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.node = Node("node", Path(folder.name), ("host", []))
        self.node.dir.mkdir(parents=True)
        syncs.fit([self.node], Path(folder.name))

    def run_node(self, step):
        self.node.before_start(self.node)
        script = f"import os; file = os.open('wal-1', os.O_RDWR | os.O_CREAT); {step}"
        subprocess.run([*self.node.enter, sys.executable, "-c", script], cwd=self.node.dir, check=True)

    def write_and_die(self, file_bytes):
        self.run_node(WRITE)
        log = self.node.log.with_suffix(".syncs")
        log.write_text(log.read_text().splitlines(keepends=True)[0])
        with open(self.node.dir / "wal-1", "r+b") as file:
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
