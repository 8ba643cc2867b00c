"""Two real clusters for the whole run, one open and one secured, and a stream's name for each test."""

import itertools
import os

import pytest
from nodes import Nodes, SecuredNodes

stream_names = (f"stream-{n}" for n in itertools.count())


@pytest.fixture(scope="session", autouse=True)
def no_aws_account():
    """Whatever this machine knows of AWS stays out of the tests."""
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        del os.environ[name]
    os.environ.update(AWS_CONFIG_FILE=os.devnull, AWS_SHARED_CREDENTIALS_FILE=os.devnull)


@pytest.fixture(scope="session")
def nodes(tmp_path_factory):
    with Nodes(tmp_path_factory.mktemp("open")) as nodes:
        yield nodes


@pytest.fixture(scope="session")
def secured(tmp_path_factory):
    with SecuredNodes(tmp_path_factory.mktemp("secured")) as nodes:
        yield nodes


@pytest.fixture
def name():
    return next(stream_names)


@pytest.fixture(scope="session")
def kinesis(nodes):
    return nodes.kinesis()


@pytest.fixture
def stream(kinesis, name):
    """A stream of two shards."""
    kinesis.create_stream(StreamName=name, ShardCount=2)
    return name
