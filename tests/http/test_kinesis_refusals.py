"""Each way in which a request is turned away."""

import contextlib
import json
import socket
import ssl
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

import cbor2
import pytest
from botocore import UNSIGNED
from botocore.auth import SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from botocore.exceptions import ClientError
from nodes import Nodes
from shards import Consumer, bounds, ids, iterator, merge, open_shards, refused, split

from cluster import wait_until

JSON, CBOR = "application/x-amz-json-1.1", "application/x-amz-cbor-1.1"
LIST_STREAMS = {"Content-Type": JSON, "X-Amz-Target": "Kinesis_20131202.ListStreams"}
RECORD = {"PartitionKey": "k", "Data": b""}


def post(nodes, headers, body=b"{}", path="/"):
    """The error's name if it has one, and otherwise the status."""
    request = urllib.request.Request(nodes.url() + path, body, headers)
    try:
        return urllib.request.urlopen(
            request, context=ssl.create_default_context(cafile=nodes.authority)
        ).status
    except urllib.error.HTTPError as error:
        decode = {JSON: json.loads, CBOR: cbor2.loads}.get(error.headers["Content-Type"])
        return decode(error.read())["__type"] if decode else error.status


def test_bad_arguments(nodes, stream):
    kinesis = nodes.kinesis(parameter_validation=False)
    left, right = ids(open_shards(kinesis, stream))
    at = {"StreamName": stream, "ShardId": left}
    of_right = open_shards(kinesis, stream)[1]["SequenceNumberRange"]["StartingSequenceNumber"]
    arn = "arn:aws:kinesis:eu-west-1:000000000000:stream/other"
    cases = {
        "ValidationException": [
            ("create_stream", dict(StreamName="no spaces", ShardCount=1)),
            ("create_stream", dict(StreamName="s", ShardCount=0)),
            ("list_streams", dict(Limit=0)),
            ("put_record", dict(StreamName=stream, Data=b"")),
            ("put_record", dict(RECORD, StreamName=stream, PartitionKey="k" * 257)),
            ("put_record", dict(RECORD, StreamName=stream, Data=bytes(2**20 + 1))),
            ("put_record", dict(RECORD, StreamName=stream, ExplicitHashKey=str(2**128))),
            ("put_records", dict(StreamName=stream, Records=[])),
            ("put_records", dict(StreamName=stream, Records=[RECORD] * 501)),
            ("put_records", dict(StreamName=stream, Records=[RECORD, dict(RECORD, PartitionKey="")])),
            ("get_shard_iterator", dict(at, ShardIteratorType="SOMEWHERE")),
            ("get_records", dict(ShardIterator=iterator(kinesis, stream, left), Limit=10_001)),
            ("add_tags_to_stream", dict(StreamName=stream, Tags={"k" * 129: ""})),
        ],
        "InvalidArgumentException": [
            ("describe_stream", {}),
            ("describe_stream", dict(StreamName=stream, StreamARN=arn)),
            (
                "create_stream",
                dict(StreamName="s", ShardCount=1, StreamModeDetails={"StreamMode": "ON_DEMAND"}),
            ),
            ("list_shards", dict(NextToken="nonsense")),
            ("list_shards", dict(StreamName=stream, ShardFilter={"Type": "AT_TIMESTAMP"})),
            ("put_records", dict(StreamName=stream, Records=[dict(RECORD, Data=bytes(2**20))] * 5)),
            ("get_shard_iterator", dict(at, ShardIteratorType="AT_TIMESTAMP")),
            (
                "get_shard_iterator",
                dict(at, ShardIteratorType="AT_SEQUENCE_NUMBER", StartingSequenceNumber="7"),
            ),
            (
                "get_shard_iterator",
                dict(at, ShardIteratorType="AT_SEQUENCE_NUMBER", StartingSequenceNumber=of_right),
            ),
            ("get_records", dict(ShardIterator="nonsense")),
            ("get_records", dict(ShardIterator=iterator(kinesis, stream, left), StreamARN=arn)),
            ("split_shard", dict(StreamName=stream, ShardToSplit=right, NewStartingHashKey="1")),
            ("merge_shards", dict(StreamName=stream, ShardToMerge=left, AdjacentShardToMerge=left)),
        ],
        "ResourceNotFoundException": [
            ("describe_stream_summary", dict(StreamARN=arn)),
            ("delete_stream", dict(StreamName="other")),
            ("put_record", dict(RECORD, StreamName="other")),
            ("list_shards", dict(StreamName=stream, StreamCreationTimestamp=datetime(2000, 1, 1))),
            ("get_shard_iterator", dict(at, ShardId="shardId-000000999999", ShardIteratorType="LATEST")),
            (
                "split_shard",
                dict(StreamName=stream, ShardToSplit="shardId-000000999999", NewStartingHashKey="1"),
            ),
        ],
        "LimitExceededException": [("create_stream", dict(StreamName="s", ShardCount=10_001))],
        "UnknownOperationException": [("get_resource_policy", dict(ResourceARN=arn))],
    }
    for code, requests in cases.items():
        for operation, fields in requests:
            with refused(code):
                getattr(kinesis, operation)(**fields)
    assert Consumer(kinesis, stream).drain() == []


def test_a_closed_shard_cannot_be_resharded_nor_can_strangers_merge(kinesis, stream):
    left, right = open_shards(kinesis, stream)
    split(kinesis, stream, left)
    with refused("ResourceInUseException"):
        split(kinesis, stream, left)
    with refused("InvalidArgumentException"):
        merge(kinesis, stream, min(open_shards(kinesis, stream), key=bounds), right)


def test_malformed_requests(nodes):
    assert post(nodes, LIST_STREAMS) == post(nodes, LIST_STREAMS, b"") == 200
    assert post(nodes, LIST_STREAMS, b"{") == "SerializationException"
    assert post(nodes, {**LIST_STREAMS, "Content-Type": CBOR}, b"\xa1") == "SerializationException"
    assert post(nodes, LIST_STREAMS, b"{}" + b" " * 2**19) == "ValidationException"
    put_records = {"Content-Type": JSON, "X-Amz-Target": "Kinesis_20131202.PutRecords"}
    assert post(nodes, put_records, bytes(2**23 + 1)) == "ValidationException"
    assert post(nodes, {"Content-Type": JSON}) == "UnknownOperationException"
    assert post(nodes, {**LIST_STREAMS, "Content-Type": "text/plain"}) == "UnknownOperationException"


def test_without_a_majority_nothing_is_called_saved_or_up_to_date(tmp_path):
    with Nodes(tmp_path) as nodes, ThreadPoolExecutor() as threads:
        kinesis = nodes.kinesis()
        kinesis.create_stream(StreamName="s", ShardCount=1)
        place = iterator(kinesis, "s", kinesis.put_record(StreamName="s", **RECORD)["ShardId"])
        nodes.kill(1), nodes.kill(2)
        writing = threads.submit(kinesis.put_records, StreamName="s", Records=[RECORD])

        # A request whose body never comes is waited out at the same time.
        with socket.create_connection(tuple(nodes.nodes[0]["http"].split(":"))) as dawdler:
            dawdler.sendall(f"POST / HTTP/1.1\r\nContent-Type: {JSON}\r\nContent-Length: 2\r\n\r\n".encode())
            with refused("ServiceUnavailable"):
                kinesis.get_records(ShardIterator=place)
            assert dawdler.recv(100).startswith(b"HTTP/1.1 408")
        assert writing.result()["FailedRecordCount"] == 1
        assert writing.result()["Records"][0]["ErrorCode"] == "InternalFailure"


def test_other_websites(nodes):
    assert post(nodes, {**LIST_STREAMS, "Origin": "https://evil.example"}) == 403
    assert post(nodes, {**LIST_STREAMS, "Host": "evil.example"}) == 403


def test_a_long_request_that_comes_with_the_end_of_the_handshake_is_answered(secured):
    host, port = secured.url().removeprefix("https://").rsplit(":", 1)
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    context = ssl.create_default_context(cafile=secured.authority)
    tls = context.wrap_bio(incoming, outgoing, server_hostname=host)
    with socket.create_connection((host, int(port)), timeout=30) as connection:

        def finish(step):
            while True:
                try:
                    return step()
                except ssl.SSLWantReadError:
                    connection.sendall(outgoing.read())
                    received = connection.recv(65536)
                    assert received, "the node hung up"
                    incoming.write(received)

        finish(tls.do_handshake)
        tls.write(f"GET /?{'a' * 22_000} HTTP/1.1\r\nHost: {host}\r\n\r\n".encode())
        assert finish(tls.read).startswith(b"HTTP/1.1 ")


def test_a_signature_covers_the_whole_request(secured, monkeypatch):
    def signed(headers=LIST_STREAMS, credential=secured.admin, service="kinesis"):
        request = AWSRequest("POST", secured.url() + "/", headers, b"{}")
        SigV4Auth(Credentials(*credential), service, "anywhere").add_auth(request)
        return dict(request.headers)

    invalid, (key, secret) = "InvalidSignatureException", secured.admin
    assert post(secured, signed()) == post(secured, signed(credential=(key, secret, "session"))) == 200
    assert post(secured, signed(), b"{ }") == invalid
    assert post(secured, {**signed(), "X-Amz-Target": "Kinesis_20131202.DeleteStream"}) == invalid
    assert post(secured, {**signed(), "Host": "elsewhere"}) == invalid
    assert post(secured, signed(service="s3")) == invalid
    assert post(secured, signed({**LIST_STREAMS, "X-Spaced": " a   b "})) == 200
    # AWS's own library panics at this query, which is too long once it is escaped.
    assert post(secured, signed(), path="/?" + "!" * 22_000) == "ValidationException"
    for credential in [(key, "0" * 64), ("1" * 32, secret), ("AKIAEXAMPLE", secret)]:
        assert post(secured, signed(credential=credential)) == invalid
    assert post(secured, {**LIST_STREAMS, **signed({"Content-Type": JSON})}) == "IncompleteSignatureException"
    assert post(secured, {**LIST_STREAMS, "Authorization": "Basic eDp5"}) == "IncompleteSignatureException"
    with refused("MissingAuthenticationTokenException"):
        secured.kinesis(signature_version=UNSIGNED).list_streams()
    for minutes in [-10, 10]:
        then = datetime.now(UTC) + timedelta(minutes=minutes)
        monkeypatch.setattr("botocore.auth.get_current_datetime", lambda then=then: then)
        assert post(secured, signed()) == invalid


def test_strangers_who_never_send_their_bodies_hold_up_no_caller(secured):
    kinesis = secured.kinesis(credential=secured.admin, read_timeout=60)
    kinesis.list_streams()
    tls, (host, port) = (
        ssl.create_default_context(cafile=secured.authority),
        secured.nodes[0]["http"].split(":"),
    )
    with contextlib.ExitStack() as strangers:
        for _ in range(50):
            stranger = tls.wrap_socket(socket.create_connection((host, port)), server_hostname=host)
            strangers.enter_context(stranger)
            stranger.sendall(
                f"POST / HTTP/1.1\r\nContent-Type: {JSON}\r\nContent-Length: 8000000\r\n\r\n".encode()
            )
        kinesis.list_streams()


def test_a_credential_has_just_its_rights_until_it_is_revoked(secured, name):
    admin = secured.kinesis(credential=secured.admin)
    admin.create_stream(StreamName=name, ShardCount=1)
    admin.create_stream(StreamName=f"{name}-other", ShardCount=1)
    writing, reading = secured.issue("writer", "--produce", name), secured.issue("reader", "--consume", name)
    writer, reader = secured.kinesis(1, writing), secured.kinesis(2, reading)

    shard = writer.put_record(StreamName=name, **RECORD)["ShardId"]
    assert len(Consumer(reader, name).drain()) == 1
    place = iterator(reader, name, shard)
    app = {"StreamARN": f"arn:aws:kinesis:eu-west-1:000000000000:stream/{name}", "ConsumerName": "app"}
    subscription = {"ShardId": shard, "StartingPosition": {"Type": "LATEST"}}
    subscription["ConsumerARN"] = reader.register_stream_consumer(**app)["Consumer"]["ConsumerARN"]
    for denied in [
        lambda: reader.put_record(StreamName=name, **RECORD),
        lambda: reader.put_records(StreamName=name, Records=[RECORD]),
        lambda: reader.describe_stream(StreamName=f"{name}-other"),
        lambda: reader.add_tags_to_stream(StreamName=name, Tags={"a": "b"}),
        lambda: reader.list_streams(),
        lambda: reader.deregister_stream_consumer(**app),
        lambda: writer.register_stream_consumer(**app),
        lambda: writer.subscribe_to_shard(**subscription),
        lambda: writer.get_records(ShardIterator=place),
        lambda: iterator(writer, name, shard),
        lambda: writer.put_record(StreamName=f"{name}-other", **RECORD),
        lambda: writer.create_stream(StreamName=f"{name}-third", ShardCount=1),
        lambda: writer.delete_stream(StreamName=name),
        lambda: split(writer, name, open_shards(writer, name)[0]),
        lambda: writer.update_shard_count(StreamName=name, TargetShardCount=2, ScalingType="UNIFORM_SCALING"),
    ]:
        with refused("AccessDeniedException"):
            denied()
    assert len(Consumer(admin, name).drain()) == 1

    for credential, use in [
        (writing, lambda: writer.put_record(StreamName=name, **RECORD)),
        (reading, lambda: reader.get_records(ShardIterator=place)),
    ]:
        secured.tidelog("credential", "revoke", credential[0])
        with pytest.raises(ClientError, match="AccessDeniedException.*revoked"):
            wait_until(lambda use=use: not use(), "the node has heard")
