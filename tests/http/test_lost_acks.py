"""A copy whose numbers jump, and whose leader is killed between storing its lines and answering them."""

import json
import subprocess
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from signal import SIGCONT, SIGSTOP
from subprocess import PIPE

import pytest
from nodes import Nodes

from cluster import PROGRAM

NUMBERS = range(2, 200, 2)


def copy_through_a_kill(folder: Path, meanwhile: Callable[[Nodes], object]) -> Counter[str]:
    with Nodes(folder) as nodes:
        nodes.tidelog("stream", "create", "s", "--partitions", 1)
        command = [PROGRAM, "produce", "s", "--json"]
        with subprocess.Popen(command, stdin=PIPE, stdout=PIPE, text=True, env=nodes.environment) as copy:
            assert copy.stdin and copy.stdout
            lines = [
                json.dumps({"key": "van", "value": "", "key_seq": it, "key_seq_jumps": True})
                for it in [0, *NUMBERS]
            ]
            print(lines[0], file=copy.stdin, flush=True)
            copy.stdout.readline()
            leader = nodes.leader_of("s")
            delays = [Path(node["dir"], "sync-delay-ms") for node in nodes.nodes]
            for delay in delays:
                delay.write_text("3000")
            time.sleep(1.5)
            print("\n".join(lines[1:]), file=copy.stdin, flush=True)
            time.sleep(1)
            copy.send_signal(SIGSTOP)
            try:
                nodes.kill(leader)
                for delay in delays:
                    delay.unlink()
                nodes.produce("s", [("other", "")])
                meanwhile(nodes)
            finally:
                copy.send_signal(SIGCONT)
            answers = copy.communicate(timeout=120)[0]
        stored = [it["key_seq"] for it in nodes.json("consume", "s", "--until-end") if it.get("key") == "van"]
        if stored != [0, *NUMBERS]:
            pytest.fail(f"the log has {stored}")
        return Counter(json.loads(it)["outcome"] for it in answers.splitlines())


def test_stored_lines_are_called_saved_though_their_key_has_jumped_since(tmp_path: Path) -> None:
    assert copy_through_a_kill(tmp_path, lambda _: None) == {"saved": len(NUMBERS)}


def test_lines_before_a_jump_are_called_saved_after_a_split(tmp_path: Path) -> None:
    def split(nodes: Nodes) -> None:
        nodes.up()
        nodes.reshard("split", "s", nodes.led_partitions("s")[0]["id"])

    assert copy_through_a_kill(tmp_path, split) == {"saved": len(NUMBERS)}


def test_a_second_record_after_a_rest_does_not_wait_for_the_first(tmp_path: Path) -> None:
    """The disks hang, so the first is never saved. A record that was never sent would be `refused`."""
    with Nodes(tmp_path) as nodes:
        nodes.tidelog("stream", "create", "s", "--partitions", 1)
        command = [PROGRAM, "produce", "s", "--json", "--deadline", "5"]
        with subprocess.Popen(
            command, env=nodes.environment, text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE
        ) as producer:
            assert producer.stdin and producer.stdout
            line = json.dumps({"key": "van", "value": ""})
            print(line, file=producer.stdin, flush=True)
            assert json.loads(producer.stdout.readline())["outcome"] == "saved"
            delays = [Path(node["dir"], "sync-delay-ms") for node in nodes.nodes]
            time.sleep(3)
            for delay in delays:
                delay.write_text("60000")
            for pause in (2, 0.1):
                time.sleep(pause)
                print(line, file=producer.stdin, flush=True)
            outcomes = [json.loads(producer.stdout.readline())["outcome"] for _ in range(2)]
            for delay in delays:
                delay.unlink()
        assert outcomes[0] == outcomes[1]
