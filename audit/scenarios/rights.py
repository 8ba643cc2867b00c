"""A credential's rights through Kafka, Kinesis and the dashboard."""

import copy
import re

from harness.kinesis import ask
from harness.side import KEYS, Side
from harness.stage import scenario

from .apis import _status_of
from .kafka import WITH_KAFKA
from .kafka_questions import ask_kafka


def _as_holder_of(node, file):
    fields = dict(re.findall(r'^(id|secret) = "(.*)"', file.read_text(), re.MULTILINE))
    (node := copy.copy(node)).id_and_secret = lambda: (fields["id"], fields["secret"])
    return node


def _through_kinesis(node, stream, iterator):
    """It reads with an administrator's iterator, which must lend it no right."""
    place = {"StreamName": stream, "ShardId": "shardId-000000000000", "ShardIteratorType": "TRIM_HORIZON"}
    answers = {
        "produce": [ask(node, "PutRecord", StreamName=stream, PartitionKey="van-0", Data="MA==")],
        "consume": [ask(node, "GetShardIterator", **place), ask(node, "GetRecords", ShardIterator=iterator(place))],
        "admin": [ask(node, "AddTagsToStream", StreamName=stream, Tags={"a": "b"})],
    }
    return [(right, "__type" not in answer) for right, its in answers.items() for answer in its]


@scenario(nodes=3, secured=True, **WITH_KAFKA)
def rights_through_every_protocol(s):
    admin = s.random.choice(s.cluster.nodes)
    for name in ("mine", "other"):
        Side(s, name, "--slots", 1).save(KEYS)

    def iterator(place):
        return ask(admin, "GetShardIterator", **place)["ShardIterator"]

    def try_everything(right):
        file = s.folder / f"{right}.toml"
        flags = ("--monitor",) if right == "monitor" else (f"--{right}", "mine")
        assert s.cli.call("credential", "create", right, *flags, "--out", file).code == 0
        node = _as_holder_of(admin, file)
        login = dict(zip(("sasl.username", "sasl.password"), node.id_and_secret()))
        login |= {"security.protocol": "SASL_SSL", "sasl.mechanism": "PLAIN"}
        login |= {"ssl.ca.location": str(node.secrets / "ca.pem")}
        for stream in ("mine", "other"):
            tried = {
                "Kafka": ask_kafka(s, "rights", stream, 1, login).items(),
                "Kinesis": _through_kinesis(node, stream, iterator),
                "the dashboard": [
                    ("consume", _status_of(node, f"/dashboard/records?stream={stream}&key=van-1") == 200)
                ],
            }
            for way, results in tried.items():
                wrong = [it for it in results if it[1] != (stream == "mine" and right in (it[0], "admin"))]
                s.expect("T7", not wrong, f"rights hold through {way}", (right, stream, wrong))

    for thread in [s.record.background(try_everything, each) for each in ("produce", "consume", "admin", "monitor")]:
        thread.join()
