"""Writes that are sent again, or whose answers are lost inside the cluster."""

import contextlib
import os
import shutil
import signal
import subprocess
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from botocore.awsrequest import AWSPreparedRequest
from botocore.exceptions import BotoCoreError, ClientError
from nodes import Nodes, SecuredNodes
from shards import as_one_call, iterator
from test_kinesis_neighbours import aggregate

from cluster import freeze, wait_until


@pytest.fixture(scope="module")
def own(tmp_path_factory):
    """A cluster that the tests may harm."""
    with Nodes(tmp_path_factory.mktemp("own")) as nodes:
        yield nodes


def values(nodes, stream):
    return [line["value"] for line in nodes.json("consume", stream, "--until-end") if "value" in line]


def signal_all(nodes, which, but):
    for pid in (node["pid"] for number, node in enumerate(nodes.nodes) if number != but):
        if which == signal.SIGSTOP:
            freeze(pid)
        else:
            os.kill(pid, which)


def test_a_call_whose_answer_is_lost_is_stored_once(nodes, stream):
    kinesis = nodes.kinesis()
    kinesis.meta.events.register_first(
        "needs-retry.kinesis", lambda attempts, **_: 0 if attempts < 3 else None
    )
    for _ in range(2):
        kinesis.put_record(StreamName=stream, PartitionKey="k", Data=b"one")
        kinesis.put_records(StreamName=stream, Records=[{"PartitionKey": "k", "Data": b"many"}] * 2)
    assert values(nodes, stream) == ["one", "many", "many"] * 2


def test_a_record_that_is_in_doubt_when_its_request_fails_is_stored_once(own, name):
    own.kinesis().create_stream(StreamName=name, ShardCount=1)
    leader = own.leader_of(name)
    kinesis = own.kinesis(leader, retries={"total_max_attempts": 5})
    kinesis.put_record(StreamName=name, PartitionKey="k", Data=b"first")

    def wake(**_):
        signal_all(own, signal.SIGCONT, but=leader)

    kinesis.meta.events.register_first("needs-retry.kinesis", wake)
    with contextlib.ExitStack() as stack:
        stack.callback(wake)
        signal_all(own, signal.SIGSTOP, but=leader)
        kinesis.put_record(StreamName=name, PartitionKey="k", Data=b"second")
    assert values(own, name) == ["first", "second"]


def hang_up_and_pack_anew(own: Nodes, name: str, nodes_on: int, calls_between: int = 0) -> list[str]:
    """As the KPL does, with one new record and one equal one. Gives the keys that are stored."""
    own.kinesis().create_stream(StreamName=name, ShardCount=1)
    leader = own.leader_of(name)
    kpl, hasty, retrying = (
        own.kinesis(node, user_agent_extra="KinesisProducerLibrary", read_timeout=timeout)
        for node, timeout in ((leader, 60), (leader, 2), ((leader + nodes_on) % 3, 60))
    )
    kpl.put_record(StreamName=name, **aggregate(["first"]))
    with contextlib.ExitStack() as stack:
        stack.callback(signal_all, own, signal.SIGCONT, but=leader)
        signal_all(own, signal.SIGSTOP, but=leader)
        with pytest.raises(BotoCoreError):
            hasty.put_records(StreamName=name, Records=[aggregate(["a", "b"])])

    def stored() -> list[str]:
        return sorted(
            it["key"] for it in own.json("consume", name, "--until-end") if it.get("key", "-") != "-"
        )

    wait_until(lambda: "a" in stored(), "the first call is stored")
    other = own.kinesis()
    for _ in range(calls_between):
        other.put_records(StreamName=name, Records=[{"PartitionKey": "-", "Data": b"other"}] * 500)
    for keys in (["b", "c"], ["a", "a"]):
        retrying.put_record(StreamName=name, **aggregate(keys))
    return stored()


def test_records_that_the_kpl_hangs_up_on_and_packs_anew_are_stored_once(own: Nodes, name: str) -> None:
    assert hang_up_and_pack_anew(own, name, 0) == ["a", "a", "b", "c", "first"]


def test_the_kpls_retry_is_stored_once_though_its_receipt_has_made_way(own: Nodes, name: str) -> None:
    assert hang_up_and_pack_anew(own, name, 0, calls_between=70) == ["a", "a", "b", "c", "first"]


# It shows a limit: docs/limits.md#the-kpl-can-store-records
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only one node knows that it was not answered")
def test_known_issue_another_node_knows_the_records_that_the_kpl_has_hung_up_on(
    own: Nodes, name: str
) -> None:
    assert hang_up_and_pack_anew(own, name, 1) == ["a", "a", "b", "c", "first"]


def test_a_record_whose_ack_is_lost_gets_its_own_sequence_number(own, name):
    """The leader has the record in its log, and loses its place before it can answer."""
    kinesis = own.kinesis()
    kinesis.create_stream(StreamName=name, ShardCount=1)
    leader = own.leader_of(name)
    writer = own.kinesis(leader)
    writer.put_record(StreamName=name, PartitionKey="k", Data=b"first")

    signal_all(own, signal.SIGSTOP, but=leader)
    threading.Timer(4, signal_all, (own, signal.SIGCONT, leader)).start()
    records = [{"PartitionKey": "k", "Data": data} for data in (b"a", b"b", b"a")]
    answers = writer.put_records(StreamName=name, Records=records)["Records"]
    read = kinesis.get_records(ShardIterator=iterator(kinesis, name, answers[0]["ShardId"]))["Records"]
    assert [it["SequenceNumber"] for it in answers] == [it["SequenceNumber"] for it in read[1:]]


@pytest.mark.parametrize("rolls", [False, True], ids=["open", "sealed"])
def test_a_record_gets_its_own_sequence_number_though_its_receipt_has_left_the_table(own, name, rolls):
    """The leader sends the records to its followers, and is frozen before their slow disks have them."""
    own.kinesis().create_stream(StreamName=name, ShardCount=1)
    own.kinesis().put_record(StreamName=name, PartitionKey="k", Data=b"first")
    (partition,) = own.led_partitions(name)
    leader = [node["listen"] for node in own.nodes].index(partition["leader"])
    writer, other = own.kinesis(leader), own.kinesis((leader + 1) % 3)
    writer.put_record(StreamName=name, PartitionKey="k", Data=b"second")
    delays = [Path(node["dir"], "sync-delay-ms") for node in own.nodes]
    for delay in delays:
        delay.write_text("3000")
    time.sleep(1.5)

    records = [{"PartitionKey": "k", "Data": data} for data in (b"a", b"b", b"a")]
    with ThreadPoolExecutor() as pool:
        putting = pool.submit(writer.put_records, StreamName=name, Records=records)
        time.sleep(0.3)
        freeze(own.nodes[leader]["pid"])
        for delay in delays:
            delay.unlink()
        try:
            for _ in range(70):
                other.put_records(StreamName=name, Records=[{"PartitionKey": "k", "Data": b"other"}] * 500)
            if rolls:
                other.update_shard_count(StreamName=name, TargetShardCount=2, ScalingType="UNIFORM_SCALING")
        finally:
            os.kill(own.nodes[leader]["pid"], signal.SIGCONT)
    answers = putting.result()["Records"]
    assert len({it["SequenceNumber"] for it in answers}) == 3, answers
    for record, it in zip(records, answers, strict=True):
        place = dict(ShardId=it["ShardId"], StartingSequenceNumber=it["SequenceNumber"])
        start = other.get_shard_iterator(StreamName=name, ShardIteratorType="AT_SEQUENCE_NUMBER", **place)
        (read,) = other.get_records(ShardIterator=start["ShardIterator"], Limit=1)["Records"]
        assert (read["SequenceNumber"], read["Data"]) == (it["SequenceNumber"], record["Data"])


def test_the_word_given_in_place_of_a_number_will_do_for_ordering(nodes, stream):
    record = dict(StreamName=stream, PartitionKey="k", Data=b"next")
    nodes.kinesis().put_record(**record, SequenceNumberForOrdering="unknown")
    assert values(nodes, stream) == ["next"]


def test_a_call_that_an_sdk_retries_at_another_node_is_stored_once_through_a_reshard(nodes, name):
    nodes.kinesis().create_stream(StreamName=name, ShardCount=1)
    records = [{"PartitionKey": key, "Data": b"many"} for key in "aab"]
    answers = []
    for node in range(3):
        kinesis = as_one_call(nodes.kinesis(node), name)
        one = kinesis.put_record(StreamName=name, PartitionKey="k", Data=b"one")
        many = kinesis.put_records(StreamName=name, Records=records)["Records"]
        answers.append([(it["ShardId"], it["SequenceNumber"]) for it in [one, *many]])
        nodes.kinesis().update_shard_count(
            StreamName=name, TargetShardCount=2 - node % 2, ScalingType="UNIFORM_SCALING"
        )
    assert values(nodes, name) == ["one", "many", "many", "many"]
    assert answers == [answers[0]] * 3


def put_twice(nodes, stream, headers_of):
    """One call at two nodes, from an SDK that gives its attempts these headers in place of boto3's."""
    for retries in range(2):

        def rename(request, retries=retries, **_):
            del request.headers["amz-sdk-invocation-id"], request.headers["amz-sdk-request"]
            request.headers.update(headers_of(retries))

        kinesis = nodes.kinesis(retries)
        kinesis.meta.events.register("before-send.kinesis", rename)
        kinesis.put_record(StreamName=stream, PartitionKey="k", Data=b"one")
    return values(nodes, stream)


@pytest.mark.parametrize("prefix", ["aws", "amz"], ids=["Android and PHP", "an old Java"])
def test_a_retry_is_known_by_other_sdks_headers(nodes, stream, prefix):
    def headers_of(retries):
        return {f"{prefix}-sdk-invocation-id": stream, f"{prefix}-sdk-retry": f"{retries}/100"}

    assert put_twice(nodes, stream, headers_of) == ["one"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is the same bytes as a repeat on purpose")
def test_known_issue_the_retry_of_an_sdk_that_names_no_call_is_stored_again(nodes, stream):
    assert put_twice(nodes, stream, lambda _: {}) == ["one"]


def test_records_that_were_given_up_in_doubt_are_stored_once_when_their_call_is_retried(own, name):
    own.kinesis().create_stream(StreamName=name, ShardCount=1)
    leader = own.leader_of(name)
    kinesis = as_one_call(own.kinesis(leader), name)
    kinesis.put_record(StreamName=name, PartitionKey="k", Data=b"first")
    call = dict(StreamName=name, Records=[{"PartitionKey": "k", "Data": b"second"}])
    with contextlib.ExitStack() as stack:
        stack.callback(signal_all, own, signal.SIGCONT, but=leader)
        signal_all(own, signal.SIGSTOP, but=leader)
        assert kinesis.put_records(**call)["FailedRecordCount"] == 1
    assert kinesis.put_records(**call)["FailedRecordCount"] == 0
    assert values(own, name) == ["first", "second"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is the same bytes as a repeat on purpose")
def test_known_issue_a_call_that_the_application_makes_again_is_stored_again(nodes, stream):
    for _ in range(2):
        nodes.kinesis().put_record(StreamName=stream, PartitionKey="k", Data=b"one")
    assert values(nodes, stream) == ["one"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the caller has asked for just that")
def test_known_issue_an_explicit_hash_puts_one_key_in_two_shards(kinesis, name):
    kinesis.create_stream(StreamName=name, ShardCount=2)
    record = {"StreamName": name, "PartitionKey": "k", "Data": b"one"}
    shards = {kinesis.put_record(**record, ExplicitHashKey=str(it))["ShardId"] for it in (0, 2**128 - 1)}
    assert len(shards) == 1


def test_a_key_is_read_wherever_an_explicit_hash_has_put_it(nodes, kinesis, name):
    kinesis.create_stream(StreamName=name, ShardCount=2)
    for place in (0, 2**128 - 1):
        kinesis.put_record(StreamName=name, PartitionKey="k", Data=b"one", ExplicitHashKey=str(place))
    lines = nodes.json("consume", name, "--until-end", "--key", "k")
    assert [it["value"] for it in lines if "value" in it] == ["one"] * 2


def test_a_caller_that_may_only_write_gets_its_own_sequence_number_when_an_ack_is_lost(tmp_path, name):
    with SecuredNodes(tmp_path) as own:
        kinesis = own.kinesis(credential=own.admin)
        kinesis.create_stream(StreamName=name, ShardCount=1)
        credential = own.issue("writer", "--produce", name)
        # An ack is lost only if the next leader keeps the record, which is up to the election.
        for attempt in range(8):
            leader = own.leader_of(name)
            writer = own.kinesis(leader, credential)
            writer.put_record(StreamName=name, PartitionKey="k", Data=b"warm")
            signal_all(own, signal.SIGSTOP, but=leader)
            threading.Timer(4, signal_all, (own, signal.SIGCONT, leader)).start()
            answer = writer.put_record(StreamName=name, PartitionKey="k", Data=b"%d" % attempt)
            read = kinesis.get_records(ShardIterator=iterator(kinesis, name, answer["ShardId"]))["Records"]
            assert answer["SequenceNumber"] == read[-1]["SequenceNumber"]


def attempt(nodes, node, stream, call, number):
    """One attempt at a call of one record. It gives the error's code, if it fails."""

    def count(request, **_):
        request.headers["amz-sdk-request"] = f"attempt={number}"

    kinesis = as_one_call(nodes.kinesis(node), f"{stream} {call}")
    kinesis.meta.events.register("before-send.kinesis", count)
    answer = kinesis.put_records(StreamName=stream, Records=[{"PartitionKey": "k", "Data": call}])
    return answer["Records"][0].get("ErrorCode")


@pytest.mark.parametrize("shards", [1, 2], ids=["in its shard", "in a child"])
def test_no_attempt_is_stored_twice_once_its_receipt_has_made_way(nodes, name, shards):
    kinesis = nodes.kinesis()
    kinesis.create_stream(StreamName=name, ShardCount=1)
    assert attempt(nodes, 0, name, "unheard", 1) is None
    assert attempt(nodes, 0, name, "overtaken", 2) is None
    for _ in range(66):
        kinesis.put_records(StreamName=name, Records=[{"PartitionKey": "k", "Data": b""}] * 500)
    kinesis.update_shard_count(StreamName=name, TargetShardCount=shards, ScalingType="UNIFORM_SCALING")
    assert attempt(nodes, 1, name, "unheard", 2) == "InternalFailure"
    assert attempt(nodes, 1, name, "overtaken", 1) == "InternalFailure"
    assert attempt(nodes, 1, name, "new", 2) is None
    assert list(filter(None, values(nodes, name))) == ["unheard", "overtaken", "new"]


def test_an_sdk_does_not_go_on_retrying_a_record_that_its_shard_cannot_judge(nodes: Nodes, name: str) -> None:
    kinesis = nodes.kinesis()
    kinesis.create_stream(StreamName=name, ShardCount=1)
    record = {"StreamName": name, "PartitionKey": "k", "Data": "unheard"}
    as_one_call(nodes.kinesis(0), name).put_record(**record)
    for _ in range(66):
        kinesis.put_records(StreamName=name, Records=[{"PartitionKey": "k", "Data": b""}] * 500)

    def count(request: AWSPreparedRequest, **_: object) -> None:
        request.headers["amz-sdk-request"] = "attempt=2"

    retrying = as_one_call(nodes.kinesis(1), name)
    retrying.meta.events.register("before-send.kinesis", count)
    with pytest.raises(ClientError, match="InternalFailure") as failure:
        retrying.put_record(**record)
    assert failure.value.response["ResponseMetadata"]["HTTPStatusCode"] == 400


def test_a_retry_that_reaches_a_node_before_it_has_joined_is_stored_once(tmp_path, name):
    with Nodes(tmp_path) as own, ThreadPoolExecutor() as threads, contextlib.ExitStack() as stack:
        own.kinesis().create_stream(StreamName=name, ShardCount=1)
        assert attempt(own, 0, name, "one", 1) is None
        wait_until(lambda: own.json("status")[0]["healthy"], "every replica has it")
        own.kill(2)
        wait_until(lambda: not own.is_listening(2), "it has gone")
        argv = own.nodes[2]["argv"]
        shutil.rmtree(argv[argv.index("--dir") + 1])
        stack.callback(os.kill, own.nodes[0]["pid"], signal.SIGCONT)
        stack.callback(os.kill, own.nodes[1]["pid"], signal.SIGCONT)
        signal_all(own, signal.SIGSTOP, but=2)
        empty = stack.enter_context(subprocess.Popen(argv, stderr=subprocess.DEVNULL))
        stack.callback(empty.kill)
        wait_until(lambda: own.is_listening(2), "it has started")
        kinesis = as_one_call(own.kinesis(2, retries={"total_max_attempts": 5}), f"{name} one")
        records = [{"PartitionKey": "k", "Data": "one"}]
        retry = threads.submit(kinesis.put_records, StreamName=name, Records=records)
        time.sleep(1)
        signal_all(own, signal.SIGCONT, but=2)
        retry.result()
        assert values(own, name) == ["one"]


def test_a_node_that_is_told_to_stop_answers_the_records_that_it_stores(tmp_path, name):
    with Nodes(tmp_path) as own, ThreadPoolExecutor(16) as threads:
        own.kinesis().create_stream(StreamName=name, ShardCount=4)
        wait_until(lambda: own.json("status")[0]["healthy"], "it is healthy")
        kinesis, answered = own.kinesis(2, max_pool_connections=16), []
        puts = [threads.submit(put_until_it_fails, kinesis, name, answered) for _ in range(16)]
        try:
            wait_until(lambda: len(answered) > 50, "records flow")
        finally:
            os.kill(own.nodes[2]["pid"], signal.SIGTERM)
        unanswered = {put.result() for put in puts}
        assert not unanswered.intersection(values(own, name))


def put_until_it_fails(kinesis, stream, answered):
    with contextlib.suppress(BotoCoreError, ClientError):
        while value := str(uuid.uuid4()):
            answered.append(kinesis.put_record(StreamName=stream, PartitionKey=value, Data=value))
    return value


def test_a_retry_with_a_new_credential_is_stored_once(secured: SecuredNodes, name: str) -> None:
    assert put_under_two_credentials(secured, name) == ["once"]


def as_second_attempt(request: AWSPreparedRequest, **_: object) -> None:
    request.headers["amz-sdk-request"] = "attempt=2"


def kill_one_of_three_shards(
    nodes: SecuredNodes, name: str, records: list[dict[str, str]]
) -> tuple[list[bool], str]:
    """Says which of the records' shards are down, and gives an iterator at the end of a healthy one."""
    nodes.tidelog("stream", "create", name, "--partitions", 3, "--replicas", 1)
    leaders = {it["id"]: it["leader"] for it in nodes.led_partitions(name)}
    kinesis = nodes.kinesis(0, nodes.admin)
    places = kinesis.put_records(StreamName=name, Records=records)["Records"]
    homes = {it.get("key"): it.get("partition") for it in nodes.json("consume", name, "--until-end")}
    are_down = [leaders[homes[it["PartitionKey"]]] == nodes.nodes[1]["listen"] for it in records]
    assert set(are_down) == {True, False}
    end = iterator(kinesis, name, places[are_down.index(False)]["ShardId"], "LATEST")
    nodes.kill(1)
    return are_down, end


def test_a_shard_that_is_down_fails_no_other_shards_part_of_a_retry(tmp_path: Path, name: str) -> None:
    with SecuredNodes(tmp_path) as nodes:
        records = [{"PartitionKey": f"van-{it}", "Data": "x"} for it in range(60)]
        are_down, _ = kill_one_of_three_shards(nodes, name, records)
        kinesis = nodes.kinesis(0, nodes.admin)
        kinesis.meta.events.register("before-send.kinesis", as_second_attempt)
        with ThreadPoolExecutor(8) as pool:
            for answer in pool.map(lambda _: kinesis.put_records(StreamName=name, Records=records), range(8)):
                assert ["ErrorCode" in it for it in answer["Records"]] == are_down


def test_a_shard_that_is_down_holds_up_no_other_part_of_a_retry(tmp_path: Path, name: str) -> None:
    with SecuredNodes(tmp_path) as nodes:
        records = [{"PartitionKey": f"van-{it}", "Data": "x"} for it in range(60)]
        _, end = kill_one_of_three_shards(nodes, name, records)
        hasty = nodes.kinesis(0, nodes.admin, read_timeout=5)
        hasty.meta.events.register("before-send.kinesis", as_second_attempt)

        def retry_and_read() -> bool:
            with contextlib.suppress(BotoCoreError):
                hasty.put_records(StreamName=name, Records=records)
            return bool(nodes.kinesis(0, nodes.admin).get_records(ShardIterator=end)["Records"])

        wait_until(retry_and_read, "a retry that hangs up after 5 s stores the healthy shard's records")


def put_under_two_credentials(nodes: SecuredNodes, name: str) -> list[str]:
    nodes.tidelog("stream", "create", name)
    for owner in "outgoing", "incoming":
        kinesis = as_one_call(nodes.kinesis(0, nodes.issue(f"{owner}-{name}", "--produce", name)), name)
        kinesis.put_record(StreamName=name, PartitionKey="k", Data=b"once")
    return values(nodes, name)
