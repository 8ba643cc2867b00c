"""A loss of power takes back what no sync covered, and nothing else."""

import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from harness import power
from harness.cluster import Node

BEGIN = """
import os
at = lambda name: os.environ["DATA"] + "/" + name
folder = os.open(at(""), os.O_RDONLY)
file = os.open(at("a"), os.O_RDWR | os.O_CREAT)
os.pwrite(file, b"saved", 0)
"""
SYNC = "os.fsync(file); os.fsync(folder)\n"


class LossOfPower(unittest.TestCase):
    def left_by(self, steps, choose=min):
        with tempfile.TemporaryDirectory() as folder:
            node = Node("node", Path(folder).resolve(), ("host", []))
            node.dir.mkdir(parents=True)
            power.fit([node], Path(folder))
            subprocess.run([*node.enter, sys.executable, "-c", BEGIN + steps], check=True)
            power.take_back(node, choose)
            return {path.name: path.read_bytes() for path in node.dir.iterdir()}

    def test_bytes_need_the_files_sync_and_names_the_folders(self):
        self.assertEqual(self.left_by("os.fsync(file)"), {})
        self.assertEqual(self.left_by("os.fsync(folder)"), {"a": b""})
        self.assertEqual(self.left_by(SYNC), {"a": b"saved"})

    def test_every_kind_of_change_is_taken_back(self):
        steps = 'os.pwrite(file, b"ndwich", 2); os.ftruncate(file, 3); os.rename(at("a"), at("b"))'
        self.assertEqual(self.left_by(SYNC + steps + '; os.unlink(at("b"))'), {"a": b"saved"})
        self.assertEqual(self.left_by(SYNC + steps, choose=max), {"b": b"san"})
