"""Every call of the native protocol, made up from the layouts in tests/golden/clients.txt."""

import random
import re
import socket
import ssl
import struct
from collections.abc import Iterator
from pathlib import Path

from by_hand import crc32c
from comparison.codec import varint
from nodes import SecuredNodes

GOLDEN = (Path(__file__).parents[1] / "golden/clients.txt").read_text()
STRUCTS = dict(re.findall(r"^\d+ (\S+) = (.*)", GOLDEN, re.MULTILINE))
_DRAFT = re.findall(
    r"Self\((\d+)\)", (Path(__file__).parents[2] / "crates/protocol/src/draft.rs").read_text()
)[0]
#: The protocol's version, the draft, and the role of a client.
GREETING = b"TIDE\4" + varint(int(_DRAFT)) + b"\0"
#: Each variant of these is a call of its own. Of any other enum, the first will do.
CALL_ENUMS = {"AdminRequest", "AdminChange", "GroupRequest", "GroupChange", "KinesisChange", "Action"}
#: The file has both kinds of `Action` under one name. These are a transaction's, in order.
OF_TRANSACTIONS = [
    "TakeTicket",
    "Init",
    "Add",
    "End",
    "Describe",
    "List",
    "Stage",
    "Notify",
    "NotifyAt",
    "Free",
    "DescribeOwn",
]

Variants = list[tuple[int, str, str]]


def variants(enum: str, parent: str = "") -> Variants:
    found = [
        (int(n), name, it)
        for n, name, it in re.findall(rf"^\d+ {enum} (\d+) (\w+) = (.*)", GOLDEN, re.MULTILINE)
    ]
    of_transactions = [it for it in found if it[:2] in enumerate(OF_TRANSACTIONS) and enum == "Action"]
    return (
        of_transactions if parent == "Transaction" else [it for it in found if it not in of_transactions[1:]]
    )


def paths(enum: str = "Request", parent: str = "") -> Iterator[Variants]:
    for variant in variants(enum, parent):
        _, name, layout = variant
        inner = CALL_ENUMS.intersection(re.findall(r"\w+", STRUCTS.get(layout, layout)))
        yield from ([variant, *rest] for rest in (paths(inner.pop(), name) if inner else [[]]))


CALLS = {".".join(it for _, it, _ in path if it not in ("Admin", "Change")): path for path in paths()}
CALLS = {re.sub(r"Group\.(?=\w+\.)", "", name): path for name, path in CALLS.items()}


def encode(call: str, text: str, numbers: dict[str, int]) -> bytes:
    """Strings are `text`, lists have one item, and the optional is absent. `numbers` has values by type."""
    choices = iter(CALLS[call])

    def variant(number: int, _: str, layout: str) -> bytes:
        return varint(number) + value(layout)

    def value(layout: str) -> bytes:
        layout = re.sub(r"\[Field<\w+>\]", "bool", layout)
        layout = re.sub(r"([\w<>]+|\([^()]*\)|\[[^\[\]]*\]|\{[^{}]*\})\?+", "bool", layout)
        layout = re.sub(r"\{(?=(string|u32|[A-Z]\w*):)", "[", layout)
        layout = re.sub(r"\b(?!string:|u32:)[a-z]\w*:", "", layout)
        return b"".join(map(word, re.findall(r"\d+ x u8|[\w<>]+|\[", layout)))

    def word(name: str) -> bytes:
        if name in numbers or name == "Nonce":
            return varint(numbers.get(name, random.getrandbits(60)))
        if name in CALL_ENUMS:
            return variant(*next(choices))
        if name in STRUCTS:
            return value(STRUCTS[name])
        if name[0].isupper():
            return variant(*variants(name)[0])
        if name[0].isdigit():
            return bytes(int(name.split()[0]))
        return {
            "string": varint(len(text)) + text.encode(),
            "bool": b"\0",
            "bytes": b"\0",
            "f64": struct.pack("<d", 0.5),
            "u64": varint(10),
        }.get(name, b"\1")

    return variant(*next(choices))


def ask(nodes: SecuredNodes, login: tuple[str, str], request: bytes) -> bytes:
    """The reply, from its `Ok` or `Err` on."""
    host, port = nodes.nodes[0]["listen"].split(":")
    context = ssl.create_default_context(cafile=nodes.authority)
    context.verify_flags &= ~ssl.VERIFY_X509_STRICT
    proof = int(login[0], 16).to_bytes(16, "little") + varint(len(login[1])) + login[1].encode()
    with context.wrap_socket(socket.create_connection((host, int(port)), 60), server_hostname=host) as link:
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        link.sendall(
            b"".join(
                struct.pack("<II", len(it), crc32c(it)) + it for it in (proof, GREETING, b"\1\1" + request)
            )
        )
        with link.makefile("rb") as frames:
            while not (frame := frames.read(struct.unpack("<II", frames.read(8))[0])).startswith(b"\2\1"):
                pass
    return frame[2:]
