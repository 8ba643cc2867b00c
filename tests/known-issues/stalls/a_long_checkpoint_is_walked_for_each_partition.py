"""A reader asks what follows a checkpoint that has many runs, though not so many as to be refused.

The node answers on its one thread, so it must walk those runs once, and not once for each sealed partition.
The same question is asked before and after 400 rolls. This compares the node's processor time, which a busy
machine changes little.
"""

import re
import socket
import struct
from pathlib import Path

from local_cluster import Cluster, crc32c, need, run

RUNS, ROLLS, QUESTIONS = 100_000, 400, 40
DRAFT = re.findall(r"Self\((\d+)\)", (Path(__file__).parents[3] / "crates/protocol/src/draft.rs").read_text())[0]
#: The protocol's version, the draft, and the role of a client.
GREETING = b"TIDE\4" + bytes([int(DRAFT), 0])
CALL, REPLY, OK = b"\1\1", b"\2\1", b"\0"
RESOLVE, LINEAGE = b"\1", b"\3"


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def frame(body: bytes) -> bytes:
    return struct.pack("<II", len(body), crc32c(body)) + body


def long_checkpoint() -> bytes:
    """Without its stream. It is past the lower half's sealed partitions, so they do not fill a page."""
    last = 2**64 - 1
    runs = [(n, 100 + n % 2) for n in range(RUNS)] + [(last, 0)]
    return (
        struct.pack("<QQ", 0, last)
        + varint(len(runs))
        + b"".join(struct.pack("<Q", at) + varint(to) for at, to in runs)
    )


def ask(cluster: Cluster, question: bytes) -> bytes:
    """The answer, without its kind."""
    host, port = cluster.nodes[0]["listen"].split(":")
    with socket.create_connection((host, int(port)), 60) as link, link.makefile("rb") as frames:
        link.sendall(frame(GREETING) + question)
        while not (answer := frames.read(struct.unpack("<II", frames.read(8))[0])).startswith(REPLY):
            pass
    need(answer.startswith(REPLY + OK), f"the question was refused: {answer[:100]!r}")
    return answer[len(REPLY + OK) + 1 :]


def encoded_id(cluster: Cluster, stream: bytes) -> bytes:
    routes = ask(cluster, frame(CALL + RESOLVE + varint(len(stream)) + stream))
    return routes[: next(n for n, byte in enumerate(routes, 1) if byte < 128)]


def processor_ticks(cluster: Cluster) -> int:
    return sum(
        map(int, Path(f"/proc/{cluster.nodes[0]['pid']}/stat").read_text().rsplit(")", 1)[1].split()[11:13])
    )


def ticks_to_answer(cluster: Cluster, question: bytes) -> int:
    before = processor_ticks(cluster)
    for _ in range(QUESTIONS):
        ask(cluster, question)
    return max(1, processor_ticks(cluster) - before)


def main() -> tuple[bool, str]:
    with Cluster(1) as cluster:
        cluster.cli("stream", "create", "vans", "--partitions", 2, "--replicas", 1)
        cluster.cli("produce", "vans", input="".join(f"van-{n} reading\n" for n in range(20)))
        question = frame(CALL + LINEAGE + encoded_id(cluster, b"vans") + long_checkpoint() + varint(0))
        shallow = ticks_to_answer(cluster, question)
        for _ in range(ROLLS):
            lower = min(cluster.partitions("vans"), key=lambda it: it["first_hash"])
            cluster.cli("partition", "roll", "vans", lower["id"])
        deep = ticks_to_answer(cluster, question)
    return deep > 5 * shallow, f"the questions took {shallow} ticks at first, and {deep} after {ROLLS} rolls"


run(main)
