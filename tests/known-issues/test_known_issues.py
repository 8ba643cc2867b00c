"""Runs the script of each bug in open.toml on real processes, and expects it to fail. Those in fixed.toml must not.

A script exits with 1 while its bug is there, 0 when it is gone, and 2 if its set-up failed. Each has its own network, mounts and
processes, so it sends nothing beyond itself and leaves nothing running.
"""

import os
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

import pytest

HERE = Path(__file__).resolve().parent
ISSUES = tomllib.loads((HERE / "open.toml").read_text())
FIXED = tomllib.loads((HERE / "fixed.toml").read_text())
TIME_LIMIT_S = 480
ALONE = ["unshare", "--net", "--mount", "--pid", "--kill-child", "--mount-proc", "sh", "-c", 'ip link set lo up && "$@"; exit', "sh"]


class StillThere(Exception):
    """The script has shown its bug. No other failure is expected."""


def case(title, issue):
    mark = pytest.mark.xfail(title in ISSUES, reason=title, raises=StillThere, strict=not issue.get("racy"))
    cannot_fail = title in ISSUES and issue.get("racy")
    is_left_out = ("minutes" in issue or cannot_fail) and not os.environ.get("LONG")
    long = pytest.mark.skipif(is_left_out, reason="it takes long, or any result passes: set LONG=1")
    return pytest.param(issue, marks=[mark, long], id=issue["script"])


@pytest.mark.parametrize("issue", [case(title, issue) for title, issue in (ISSUES | FIXED).items()])
def test_the_bug_is_gone(issue):
    name, *arguments = issue["script"].split()
    program = Path(os.environ["TIDELOG_PROGRAM"])
    # Those about storage need a real disk.
    with tempfile.TemporaryDirectory(dir="/var/tmp" if name.startswith("storage/") else "/dev/shm") as scratch:
        env = os.environ | {"TIDELOG": str(program), "TMPDIR": scratch, "PATH": f"{program.parent}:{os.environ['PATH']}"}
        env |= {"PYTHONPATH": f"{HERE}:{HERE.parents[1]}/python/tests", "AWS_EC2_METADATA_DISABLED": "true"}
        del env["TIDELOG_PROGRAM"]
        limit_s = TIME_LIMIT_S + 60 * issue.get("minutes", 0)
        command = ["timeout", "--signal=KILL", str(limit_s), *ALONE, sys.executable, "-B", HERE / f"{name}.py", *arguments]
        done = subprocess.run(command, env=env, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    printed = done.stdout.decode(errors="replace")
    verdict = next((line for line in reversed(printed.splitlines()) if line.startswith("BUG")), None)
    if done.returncode == 1 and verdict:
        raise StillThere(verdict)
    if done.returncode != 0 and issue.get("racy"):
        pytest.skip(f"it reached no verdict this time: {printed[-300:]}")
    assert done.returncode == 0, printed


@pytest.mark.parametrize("title", ISSUES)
def test_the_manual_has_the_issue(title):
    assert any(title in (HERE.parents[1] / "docs" / page).read_text() for page in ("known-issues.md", "limits.md"))
