"""A node that has not heard that a stream was deleted and made again."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from botocore.exceptions import BotoCoreError, ClientError
from nodes import Nodes
from shards import iterator, open_shards, refused, split

from cluster import PROGRAM


def until_it_works(attempt):
    deadline = time.monotonic() + 60
    while True:
        try:
            return attempt()
        except (BotoCoreError, ClientError, subprocess.CalledProcessError, IndexError):
            assert time.monotonic() < deadline
            time.sleep(0.2)


def consume(nodes, *args):
    """The values that it prints within some seconds."""
    command = ["timeout", "8", PROGRAM, "consume", "s", "-n", "1", *args]
    return subprocess.run(command, env=nodes.environment, capture_output=True, text=True, check=False).stdout


def test_a_node_that_is_alone_starts_no_reader_in_a_deleted_stream_whose_name_is_in_use(tmp_path):
    with Nodes(tmp_path) as nodes, ThreadPoolExecutor() as threads:
        kinesis, stale = nodes.kinesis(0), nodes.kinesis(2)
        kinesis.create_stream(StreamName="s", ShardCount=1)
        shard = kinesis.put_record(StreamName="s", PartitionKey="k", Data=b"deleted")["ShardId"]
        split(kinesis, "s", open_shards(kinesis, "s")[0])
        place = iterator(stale, "s", shard)
        until_it_works(lambda: nodes.tidelog("node", "safe-to-stop", nodes.nodes[2]["listen"]))

        nodes.kill(2)
        until_it_works(lambda: nodes.tidelog("stream", "delete", "s"))
        until_it_works(lambda: nodes.tidelog("stream", "create", "s"))
        nodes.kill(0), nodes.kill(1)
        node = subprocess.Popen(nodes.nodes[2]["argv"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            # An iterator names its stream, so this shows only that the node has not heard.
            until_it_works(lambda: stale.get_records(ShardIterator=place)["Records"][0])
            by_time = threads.submit(consume, nodes, "--from", "1h")
            with refused("ServiceUnavailable"):
                iterator(stale, "s", shard)
            assert "deleted" not in by_time.result()
        finally:
            node.kill(), node.wait()
