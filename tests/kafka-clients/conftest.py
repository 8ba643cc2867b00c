"""Clusters. A file's tests share them, so each uses topics of its own, and leaves every node up."""

import contextlib
import time

import pytest
from by_hand import Connection, array
from nodes import Nodes, SecuredNodes
from programs import Site

#: A node that the controller has found slow leads no slot for a minute.
QUARANTINE_S = 60


def sit_out_a_quarantine(nodes: Nodes) -> Nodes:
    """A busy machine may have made a node slow in an earlier test, and many expect all three to lead."""
    deadline = time.monotonic() + 1.5 * QUARANTINE_S
    while time.monotonic() < deadline:
        with contextlib.suppress(ConnectionError):
            onlooker = Connection(nodes, client_id="between-tests").name_library("sarama")
            with onlooker.socket, onlooker.answers:
                if int.from_bytes(onlooker.ask(3, 1, array([]))[:4]) == nodes.count:
                    break
        time.sleep(0.2)
    return nodes


@pytest.fixture(scope="module")
def nodes(tmp_path_factory):
    with Nodes(tmp_path_factory.mktemp("open")) as nodes:
        yield nodes


@pytest.fixture(scope="module")
def secured_nodes(tmp_path_factory):
    with SecuredNodes(tmp_path_factory.mktemp("secured")) as nodes:
        yield nodes


@pytest.fixture
def site(nodes, tmp_path):
    with Site(sit_out_a_quarantine(nodes), tmp_path) as site:
        yield site


@pytest.fixture
def secured_site(secured_nodes, tmp_path):
    with Site(sit_out_a_quarantine(secured_nodes), tmp_path) as site:
        yield site
