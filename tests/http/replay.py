"""What scripts/replay runs."""

import subprocess
import sys
import tempfile
import time
from pathlib import Path

from nodes import Nodes
from s3 import BUCKET, S3
from test_metrics import eventually, scrape
from test_object_store import roll, sealed

from cluster import PROGRAM

URL = f"s3://{BUCKET}/replay"


def megabytes_per_second(nodes, *args):
    command = [Path(PROGRAM).parent / "examples/replay", *args]
    size, seconds = subprocess.check_output(command, env=nodes.environment).split()
    return int(size) / float(seconds) / 1e6


def costed(nodes, what, act):
    def fetched():
        metrics = scrape(nodes)
        return [sum(metrics[f"tidelog_object_{name}_total"]) for name in ("gets", "fetched_bytes")]

    (gets, size), began = fetched(), time.monotonic()
    result, seconds, after = act(), time.monotonic() - began, fetched()
    gets, size = after[0] - gets, after[1] - size
    print(f"{what}: {result} in {seconds:.2f} s, {gets:.0f} GETs of {size / 1e3:.0f} KB")


def measure(s3, nodes, records):
    cluster = nodes.environment["TIDELOG_CLUSTER"]
    nodes.tidelog("stream", "create", "s", "--partitions", 16, "--local-retention", "0s")
    megabytes_per_second(nodes, "write", cluster, records)
    roll(nodes)
    eventually(lambda: not any(each["replicas"] for each in sealed(nodes)))
    listing = s3.client.list_objects_v2(Bucket=BUCKET, Prefix="replay/data/")["Contents"]
    print(f"{len(listing)} objects of {sum(each['Size'] for each in listing) / 1e6:.0f} MB")
    objects = [f"{each['Key'].removeprefix('replay/')}:{each['Size']}" for each in listing]

    def one_key(key):
        return f"{len(nodes.json('consume', 's', '--until-end', '--key', key)) - 1} records"

    costed(nodes, "one key", lambda: one_key("van-000007"))
    for _ in range(2):
        print(f"plain GETs: {megabytes_per_second(nodes, 'get', URL, *objects):.0f} MB/s")
        costed(nodes, "every key", lambda: f"{megabytes_per_second(nodes, 'read', cluster):.0f} MB/s")


with tempfile.TemporaryDirectory() as folder:
    for name in ("s3", "nodes"):
        Path(folder, name).mkdir()
    with S3(Path(folder, "s3")) as s3:
        nodes = Nodes(Path(folder, "nodes"))
        nodes.environment |= s3.variables
        nodes.up_flags = ["--object-store", URL]
        with nodes:
            measure(s3, nodes, sys.argv[1])
