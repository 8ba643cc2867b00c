"""What clients leave in the map is not counted against --memory, and nothing is refused for it.

One node has --memory 128MiB. Streams with the most tags that they may have are made through the Kinesis API.
Right (P8): the node stays within half as much again, or refuses. The node before any stream is the control.
"""
import boto3
from botocore.exceptions import ClientError
from stalls_lib import *

LIMIT_MB = 128 * 1.5 * 1.05


def body():
    address, http, dir = "127.0.0.1:7450", "127.0.0.1:7451", folder()
    node = spawn([TIDELOG, "node", "--dir", dir, "--listen", address, "--http", http, "--seeds", address, "--memory", "128MiB"],
                 stderr=subprocess.DEVNULL, stdout=subprocess.DEVNULL)
    wait_for("init", lambda: subprocess.run([TIDELOG, "init", "--cluster", address], capture_output=True).returncode == 0)
    used_mb = lambda: next(int(it.split()[1]) for it in open(f"/proc/{node.pid}/status") if it.startswith("VmRSS")) / 1000
    assert used_mb() < 128, "the control is over the limit"
    kinesis = boto3.client("kinesis", endpoint_url=f"http://{http}", region_name="here", aws_access_key_id="a", aws_secret_access_key="b")
    tags = {f"{n:0128}": "x" * 256 for n in range(50)}
    for made in range(4000):
        subprocess.run([TIDELOG, "stream", "create", f"s{made}", "--replicas", "1", "--cluster", address], capture_output=True, check=True)
        try:
            kinesis.add_tags_to_stream(StreamName=f"s{made}", Tags=tags)
        except ClientError:
            assert made > 0, "the first tags were refused"
            break
        if used_mb() > LIMIT_MB:
            break
    return used_mb() > LIMIT_MB, f"with --memory 128MiB and {made + 1} streams, the node takes {used_mb():.0f} MB"


main(body)
