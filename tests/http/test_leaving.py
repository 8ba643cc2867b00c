"""A group's member that is told to stop while its coordinator is away."""

import contextlib
import select
import subprocess
from pathlib import Path

from nodes import Nodes

from cluster import PROGRAM, wait_until

# Longer than a signal gives a command that has nothing to commit.
OUTAGE_S = 12


def test_a_member_that_is_stopped_in_an_outage_repeats_nothing(tmp_path: Path) -> None:
    nodes = Nodes(tmp_path)
    nodes.count = 1
    with nodes:
        nodes.tidelog("stream", "create", "vans", "--partitions", 1, "--replicas", 1)
        nodes.produce("vans", [("van", "reading")])
        command = [PROGRAM, "consume", "vans", "--group", "billing", "--timeout", "120"]
        with subprocess.Popen(command, env=nodes.environment, stdout=subprocess.PIPE, text=True) as member:
            # A line is committed only once it has been read.
            assert select.select([member.stdout], [], [], 120)[0]
            nodes.kill(0)
            wait_until(lambda: not nodes.is_listening(0), "it has gone")
            assert "reading" in member.stdout.readline()
            member.terminate()
            with contextlib.suppress(subprocess.TimeoutExpired):
                member.wait(OUTAGE_S)
            nodes.up()
        repeats = nodes.tidelog("consume", "vans", "--group", "billing", "--until-end")
        assert (member.returncode, repeats) == (0, "")
