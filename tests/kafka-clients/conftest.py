"""Clusters. A file's tests share them, so each uses topics of its own, and leaves every node up."""

import pytest
from nodes import Nodes, SecuredNodes
from programs import Site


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
    with Site(nodes, tmp_path) as site:
        yield site


@pytest.fixture
def secured_site(secured_nodes, tmp_path):
    with Site(secured_nodes, tmp_path) as site:
        yield site
