"""Wall clocks that can be set wrong, one for each node."""

import struct
import subprocess
from pathlib import Path


def fit(nodes, folder):
    """Call it before the nodes start. Each clock begins right."""
    library = folder / "wrong_clock.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("wrong_clock.c")], check=True)
    for node in nodes:
        _error_file(node).write_bytes(bytes(8))
        node.enter = [*node.enter, "env", f"LD_PRELOAD={library}", f"CLOCK_ERROR_FILE={_error_file(node)}"]


def set_error(node, seconds):
    with open(_error_file(node), "r+b") as file:
        file.write(struct.pack("q", seconds))


def _error_file(node):
    return node.log.with_suffix(".clock")
