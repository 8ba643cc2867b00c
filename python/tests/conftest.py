"""One real cluster of three nodes for the whole run, and a stream of its own for each test."""

import itertools
import os

import pytest

import tidelog
from cluster import Cluster

stream_names = (f"stream-{n}" for n in itertools.count())


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("cluster"))
    try:
        os.environ["TIDELOG_CLUSTER"] = cluster.up()
        yield cluster
    finally:
        cluster.down()


@pytest.fixture
def client(cluster):
    return tidelog.Client()


@pytest.fixture
def stream(client):
    name = next(stream_names)
    client.create_stream(name, partitions=2)
    return name
