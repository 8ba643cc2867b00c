"""Producer ids while the metadata group has no majority."""

import itertools
from pathlib import Path

import pytest
from by_hand import Connection
from nodes import Nodes, SecuredNodes
from programs import wait_for

SPARES = 1024


@pytest.mark.parametrize("kind", [Nodes, SecuredNodes])
def test_a_node_that_has_had_no_client_gives_ids_to_writers(kind: type[Nodes], tmp_path: Path) -> None:
    nodes = kind(tmp_path)
    nodes.count = 7
    with nodes:
        writer = reader = None
        if isinstance(nodes, SecuredNodes):
            writer, reader = nodes.issue("writer", "--produce", "t"), nodes.issue("reader", "--consume", "t")
        # Ids only rise, so a fresh one shows when every node has taken its spares.
        first, asked = Connection(nodes, 0), itertools.count(1)
        wait_for(lambda: first.producer_id() - next(asked) >= 7 * SPARES, lambda: "a node has no spares")
        last_fresh = first.producer_id()
        voters = nodes.json("status")[0]["metadata"]["voters"]
        places = sorted(range(7), key=lambda it: nodes.nodes[it]["listen"] not in voters)
        for place in places[:3]:
            nodes.kill(place)
        ids = {Connection(nodes, places[-1], writer).producer_id() for _ in range(2)}
        assert len(ids) == 2 and all(0 < it < last_fresh for it in ids)
        assert reader is None or Connection(nodes, places[-1], reader).producer_id() == -1
