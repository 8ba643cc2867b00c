"""The Kinesis API in plain HTTP, so that nothing is retried, and readers that follow a stream's shards."""

import base64
import contextlib
import hashlib
import hmac
import json
import random
import struct
import threading
import time
import urllib.error
from http.client import HTTPException

NOT_STORED = "ProvisionedThroughputExceededException"
# A reader soon leaves a node that is frozen or out of reach.
READER_PATIENCE_S = 1.5


def _open(node, operation, request, patience_s, extra_headers=()):
    body = json.dumps(request).encode()
    headers = {"X-Amz-Target": f"Kinesis_20131202.{operation}", "Content-Type": "application/x-amz-json-1.1"}
    headers.update(extra_headers)
    if node.secrets:
        headers |= _signature(node, headers, body)
    return node.open("/", body, headers, patience_s)


def _signature(node, headers, body):
    """SigV4, as AWS describes it."""
    now, (key_id, secret) = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()), node.id_and_secret()
    signed = sorted({"host": node.http, "x-amz-date": now, **{k.lower(): v for k, v in headers.items()}}.items())
    names, scope = ";".join(name for name, _ in signed), f"{now[:8]}/us-east-1/kinesis/aws4_request"
    request = "\n".join(["POST", "/", "", *map(":".join, signed), "", names, hashlib.sha256(body).hexdigest()])
    key = f"AWS4{secret}".encode()
    for part in (
        *scope.split("/"),
        f"AWS4-HMAC-SHA256\n{now}\n{scope}\n{hashlib.sha256(request.encode()).hexdigest()}",
    ):
        key = hmac.digest(key, part.encode(), "sha256")
    proof = f"AWS4-HMAC-SHA256 Credential={key_id}/{scope}, SignedHeaders={names}, Signature={key.hex()}"
    return {"X-Amz-Date": now, "Authorization": proof}


def ask(node, operation, patience_s=10, headers=(), **request):
    """Any failure is an answer with a `__type`."""
    try:
        try:
            return json.load(_open(node, operation, request, patience_s, headers))
        except urllib.error.HTTPError as error:
            return json.load(error)
    except (OSError, HTTPException) as error:
        return {"__type": repr(error)}


def _events(node, **request):
    """A subscription's events, until it ends or breaks."""
    with (
        contextlib.suppress(OSError, HTTPException),
        _open(node, "SubscribeToShard", request, READER_PATIENCE_S) as body,
    ):
        while len(prelude := body.read(12)) == 12:
            size, headers_size, _ = struct.unpack(">III", prelude)
            if len(rest := body.read(size - 12)) == size - 12 and "Records" in (
                event := json.loads(rest[headers_size:-4])
            ):
                yield event


class ShardReader:
    """Reads each shard once it has finished the shard's parents, through any node. Make it before the first reshard."""

    def __init__(self, s, stream, on_record, subscribes, patience_s=READER_PATIENCE_S):
        """`on_record` gets a key, a value, and when a request was sent that was told it had all of the shard."""
        self._nodes, self._record, self._stream, self._on_record = s.cluster.nodes, s.record, stream, on_record
        self._read, self._is_stopped = self._subscribe if subscribes else self._poll, False
        self._lock, self._begun, self._finished = threading.Lock(), set(), set()
        self._patience_s, node = patience_s, self._nodes[0]
        if subscribes:
            arn = ask(node, "DescribeStreamSummary", StreamName=stream)["StreamDescriptionSummary"]["StreamARN"]
            consumer = ask(node, "RegisterStreamConsumer", StreamARN=arn, ConsumerName="audit")
            self._consumer = consumer["Consumer"]["ConsumerARN"]
        for shard in ask(node, "ListShards", StreamName=stream)["Shards"]:
            if "ParentShardId" not in shard:
                s.record.background(self._follow, shard["ShardId"])

    def stop(self):
        self._is_stopped = True

    def list_again(self):
        """A restore gives other children to a shard whose own were born after the last catalogue."""
        while not (shards := self._ask("ListShards", StreamName=self._stream).get("Shards")):
            if self._is_stopped:
                return
            time.sleep(0.1)
        for shard in shards:
            if parents := [shard[name] for name in ("ParentShardId", "AdjacentParentShardId") if name in shard]:
                self._begin_after(parents, shard["ShardId"])

    def _follow(self, shard):
        children = self._read(shard)
        self._finished.add(shard)
        for child in children or ():
            self._begin_after(child["ParentShards"], child["ShardId"])

    def _begin_after(self, parents, shard):
        with self._lock:
            if self._finished.issuperset(parents) and shard not in self._begun:
                self._begun.add(shard)
                self._record.background(self._follow, shard)

    def _deliver(self, page, caught_up_at=0):
        for each in page["Records"]:
            self._on_record(each["PartitionKey"], base64.b64decode(each["Data"]).decode(), caught_up_at)

    def _ask(self, operation, **request):
        return ask(random.choice(self._nodes), operation, self._patience_s, **request)

    def _poll(self, shard):
        """Now and then it drops its iterator, and resumes from the last sequence number."""
        start, iterator, caught_up_at = {"ShardIteratorType": "TRIM_HORIZON"}, None, 0
        while not self._is_stopped:
            if not iterator or random.random() < 0.1:
                iterator = self._ask("GetShardIterator", StreamName=self._stream, ShardId=shard, **start).get(
                    "ShardIterator"
                )
            asked_at = self._record.now()
            page = self._ask("GetRecords", ShardIterator=iterator) if iterator else {}
            if "Records" in page:
                self._deliver(page, caught_up_at)
                if not (iterator := page.get("NextShardIterator")):
                    return page["ChildShards"]
                for each in page["Records"][-1:]:
                    start = {
                        "ShardIteratorType": "AFTER_SEQUENCE_NUMBER",
                        "StartingSequenceNumber": each["SequenceNumber"],
                    }
                if page["MillisBehindLatest"] == 0:
                    caught_up_at = asked_at
            time.sleep(0 if page.get("MillisBehindLatest") else 0.1)

    def _subscribe(self, shard):
        start = {"Type": "TRIM_HORIZON"}
        while not self._is_stopped:
            node = random.choice(self._nodes)
            for event in _events(node, ConsumerARN=self._consumer, ShardId=shard, StartingPosition=start):
                self._deliver(event)
                if event.get("ChildShards"):
                    return event["ChildShards"]
                start = {"Type": "AFTER_SEQUENCE_NUMBER", "SequenceNumber": event["ContinuationSequenceNumber"]}
            time.sleep(0.1)
