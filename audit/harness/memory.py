"""Each machine's `/run`: what outlasts a process, but not a boot."""

import shutil
import subprocess
from pathlib import Path

MACHINES = Path("/run/machines")


def isolate():
    """Nothing of the real machine's is seen, and nothing is left there."""
    subprocess.run(["mount", "--no-mtab", "-t", "tmpfs", "tmpfs", "/run"], check=True)


def fit(host):
    """Returns the prefix that runs a command with this machine's own."""
    (MACHINES / host).mkdir(parents=True)
    return ["unshare", "--mount", "sh", "-c", f'mount --no-mtab --bind {MACHINES / host} /run && exec "$@"', "sh"]


def lose(node):
    """For a machine whose nodes are stopped, as a reboot or a loss of power does."""
    for path in (MACHINES / node.host).iterdir():
        shutil.rmtree(path) if path.is_dir() else path.unlink()


def copy(node):
    return {path: path.read_bytes() for path in (MACHINES / node.host).rglob("*") if path.is_file()}


def restore(image):
    for path, content in image.items():
        path.write_bytes(content)
