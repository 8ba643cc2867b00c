"""After the loss that the documents admit to, the node that has the only copy comes back. The usual load ends first."""

import time
from functools import partial

from harness import disks, memory
from harness.packed import unpacked
from harness.record import within
from harness.side import Side
from harness.stage import scenario

from .crashes import LONG_S
from .restores import note_lineage
from .settings import _produce

LOST = 100


def _only_copy(n: int) -> str:
    """It has no digits, which would be packed into a row and could not be seen in a file."""
    return "ONLY-COPY-" + f"{n:03}".translate(str.maketrans("0123456789", "ghijklmnop"))


def _has_them(node):
    found = b"".join(unpacked(name, content) for name, content in disks.copy(node.dir).items())
    return all(_only_copy(n).encode() in found for n in range(LOST))


def _fork(s, meanwhile):
    """A and B save records. B goes back with its machine's memory, and goes on with C."""
    note_lineage(s)
    a, b, c = s.random.sample(s.cluster.nodes, 3)
    side = Side(s, "forked")
    side.save(10)
    time.sleep(2)
    s.cluster.kill(c)
    time.sleep(4)
    remembered, image = memory.copy(b), disks.copy(b.dir)
    reply = _produce(s, side.name, *({"key": "van-7", "value": _only_copy(n) * 2} for n in range(LOST)))
    assert reply.out.count('"saved"') == LOST, reply
    time.sleep(3)
    s.cluster.kill(a, b)
    assert _has_them(a), "the records cannot be seen in the folder"
    disks.restore_in_place(b.dir, image)
    memory.restore(remembered)
    s.cluster.start(b, c)
    time.sleep(LONG_S)
    meanwhile(s, side)
    for start in range(3):
        said_before = len(a.log.read_text())
        s.cluster.launch(a)
        has_stopped = within(LONG_S + 8, lambda: a.process.poll() is not None)
        said = a.log.read_text()[said_before:]
        in_the_log = s.cli.call("consume", side.name, "--until-end", via=b.address, patience_s=5).out.count(
            '"ONLY-COPY'
        )
        a.process.kill()
        a.process.wait()
        is_kept = _has_them(a)
        is_told = has_stopped and "has forked" in said or any(a.dir.glob("set-aside-*"))
        s.record.add("fork", start=start, has_stopped=has_stopped, in_the_log=in_the_log, is_kept=is_kept)
        s.expect("I2", is_told or in_the_log == LOST, "a node that has forked says so", (start, said[-600:]))
        if not s.expect("P1", is_kept or in_the_log == LOST, "the only copy of saved records is kept", start):
            break


def _write(s, side):
    _produce(s, side.name, *[{"key": "van-7", "value": "later"}] * (2 * LOST), flags=("--deadline", 5))


def _write_and_roll(s, side):
    _write(s, side)
    side.roll_all()
    time.sleep(3)


def _write_and_wait(s, side):
    """Long enough for an idle log to be compacted, and for its absent member to be thought gone."""
    _write(s, side)
    for _ in range(5):
        side.save(2000, size=2000)
        time.sleep(LONG_S)


for name, meanwhile in (
    ("fork-of-a-quiet-partition", lambda *_: None),
    ("fork-of-a-busy-partition", _write_and_wait),
    ("fork-of-a-sealed-partition", _write_and_roll),
):
    scenario(name, nodes=3, epilogue=partial(_fork, meanwhile=meanwhile), is_long=True)(lambda s: time.sleep(1))
