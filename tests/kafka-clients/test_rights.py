"""Every call of every protocol, with each kind of credential, against the table in docs/rights.md."""

import base64
import re
import ssl
import urllib.error
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import cached_property, partial
from pathlib import Path
from typing import Any

import native_calls
import pytest
from botocore import xform_name
from botocore.exceptions import ClientError
from comparison import groups, reads, topics
from comparison.codec import Message, schema
from comparison.side import Side, System, values_of
from comparison.transactions import Holder
from nodes import SecuredNodes
from programs import wait_for

Login = tuple[str, str]

ROOT = Path(__file__).parents[2]
ROWS = re.findall(r"^\| (\w+) \| (.+) \| (`.+) \|$", (ROOT / "docs/rights.md").read_text(), re.MULTILINE)
TABLE = {(protocol, call): right for protocol, right, calls in ROWS for call in re.findall("`(.+?)`", calls)}
#: Each call has a topic, a group and a transactional id of its own, which all have this name.
NAMES = {call: f"bills-{number:03}" for number, call in enumerate(TABLE)}
#: One credential can name only so many streams.
CALLS_AT_ONCE = 40
EVERYWHERE = {"producer of all", "consumer of all"}
ALLOWED = {
    "any credential": {
        "monitor",
        "neighbour",
        "watcher",
        "maker",
        "producer",
        "consumer",
        "owner",
        *EVERYWHERE,
    },
    "describe": {"watcher", "maker", "producer", "consumer", "owner", *EVERYWHERE},
    "create": {"maker", "owner"},
    "produce or consume": {"producer", "consumer", "owner", *EVERYWHERE},
    "produce": {"producer", "producer of all", "owner"},
    "produce on any stream": {"neighbour", "producer", "producer of all", "owner"},
    "consume": {"consumer", "consumer of all", "owner"},
    "admin": {"owner"},
    "describe on `'*'`": EVERYWHERE,
    "consume on `'*'`": {"consumer of all"},
    "admin on `'*'`": set(),
    "no credential": set(),
}
#: These leave out what their caller may not see, and refuse nothing.
LISTINGS = ("ListGroups", "ListTransactions", "DescribeLogDirs")
#: Kafka's codes for a topic, a group, the cluster and a transactional id.
AUTHORIZATION_FAILED = {29, 30, 31, 53}
#: How a reply begins that is `Denied`, or a group's or a transaction's `Unauthorized`.
NATIVE_REFUSALS = re.compile(
    rb"\x01\x06|\x00.(\x06\x01\x0b|\x07\x01\x07|\x07\x01\x08\x0b)$|\x01\x05.only a coordinator tells",
    re.DOTALL,
)
NATIVE_WAIT = re.compile(rb"\x00.\x07\x00\x01$", re.DOTALL)


class Subject:
    """A topic with a record, a group with an offset of it, and a transactional id that has written both."""

    def __init__(self, nodes: SecuredNodes, logins: dict[str, Login], name: str) -> None:
        self.nodes, self.name = nodes, name
        nodes.tidelog(
            "stream", "create", name, "--slots", 2, "--partitions", 2, "--replicas", 1, "--retention", "48h"
        )
        with self.side(logins["owner"]) as owner:
            self.holder = Holder(owner)
            self.holder.write(0)
            self.holder.end(True)
            owner.prepare("OffsetCommit", 8, GroupId=name, Topics=groups.commit(name, 0))
            (topic,) = owner.prepare("Metadata", 12, Topics=[dict(Name=name)])["Topics"]
        self.numbers = {
            "StreamId": topic["TopicId"].int % 2**64,
            "PartitionId": nodes.led_partitions(name)[0]["id"],
        }

    def side(self, login: Login) -> Side:
        return Side(
            System([int(self.nodes.nodes[0]["kafka"].split(":")[1])], self.nodes.authority, login),
            name=self.name,
        )

    def kafka(self, call: str, login: Login) -> bool:
        with self.side(login) as side:
            version = served_by(side)[schema(f"{call}Request")["apiKey"]]
            answer = side.call(call, version, **kafka_requests(self.name, self.holder).get(call, {}))
        if call in LISTINGS:
            return self.name in str(answer)
        return AUTHORIZATION_FAILED.isdisjoint(
            [*values_of("ErrorCode", answer), *values_of("PartitionErrorCode", answer)]
        )

    def kinesis(self, call: str, login: Login) -> bool:
        with closing(self.nodes.kinesis(0, login)) as client:
            wanted = client.meta.service_model.operation_model(call).input_shape.members
            try:
                answer = getattr(client, xform_name(call))(
                    **{k: v for k, v in self.kinesis_fields.items() if k in wanted}
                )
                return "AccessDenied" not in str(next(iter(answer.get("EventStream", [answer]))))
            except ClientError as error:
                return error.response["Error"]["Code"] != "AccessDeniedException"

    @cached_property
    def kinesis_fields(self) -> dict[str, Any]:
        admin, name = self.nodes.kinesis(0, self.nodes.admin), self.name
        stream = admin.describe_stream(StreamName=name)["StreamDescription"]
        arn, (first, second) = stream["StreamARN"], (it["ShardId"] for it in stream["Shards"])
        admin.add_tags_to_stream(StreamName=name, Tags={"old": "tag"})
        start = dict(StreamName=name, ShardId=first, ShardIteratorType="TRIM_HORIZON")
        consumer = admin.register_stream_consumer(StreamARN=arn, ConsumerName="billing")["Consumer"]
        return (
            start
            | admin.get_shard_iterator(**start)
            | dict(
                StreamARN=arn, ResourceARN=arn, ConsumerARN=consumer["ConsumerARN"], ConsumerName="another"
            )
            | dict(Data="1", PartitionKey="van", Records=[dict(Data="1", PartitionKey="van")])
            | dict(
                ShardToSplit=first,
                NewStartingHashKey=str(1 << 126),
                ShardToMerge=first,
                AdjacentShardToMerge=second,
            )
            | dict(ShardCount=1, TargetShardCount=1, ScalingType="UNIFORM_SCALING", RetentionPeriodHours=48)
            | dict(Tags={"new": "tag"}, TagKeys=["old"], StartingPosition=dict(Type="TRIM_HORIZON"))
        )

    def http(self, call: str, login: Login) -> bool:
        url = f"{self.nodes.url()}{call.format(stream=self.name)}"
        proof = {"Authorization": "Basic " + base64.b64encode(":".join(login).encode()).decode()}
        if "?" in call:
            request = urllib.request.Request(url, None, proof)
        elif "{stream}" in call:
            request = urllib.request.Request(
                url, b'{"key":"van","value":"1"}', proof | {"Content-Type": "application/json"}
            )
        else:
            request = urllib.request.Request(f"{url}?stream={self.name}&key=van", None, proof)
        context = ssl.create_default_context(cafile=self.nodes.authority)
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        try:
            with urllib.request.urlopen(request, timeout=60, context=context) as answer:
                return answer.status == 200
        except urllib.error.HTTPError as error:
            return error.code != 403

    def native(self, call: str, login: Login) -> bool:
        if call in ("ListUsableStreams", "Group.ListKafka", "Transaction.List"):
            shards = (native_calls.encode(call, self.name, {"u32": shard}) for shard in range(4))
            return any(self.name.encode() in native_calls.ask(self.nodes, login, it) for it in shards)
        request = native_calls.encode(call, self.name, self.numbers)
        while NATIVE_WAIT.match(reply := native_calls.ask(self.nodes, login, request)):
            pass
        return not NATIVE_REFUSALS.match(reply)


def served_by(side: Side) -> dict[int, int]:
    return {it["ApiKey"]: it["MaxVersion"] for it in side.call("ApiVersions", 0)["ApiKeys"]}


def kafka_requests(name: str, holder: Holder) -> dict[str, Message]:
    acl = dict(Operation=3, PermissionType=3)
    any_acl = acl | dict(ResourceTypeFilter=1, PatternTypeFilter=1)
    member, slot = dict(GroupId=name, MemberId="member"), dict(PartitionIndex=0)
    change = dict(
        Resources=[
            dict(ResourceType=2, ResourceName=name, Configs=[dict(Name="retention.ms", Value="99000000")])
        ]
    )
    return {
        "ApiVersions": dict(ClientSoftwareName="rights", ClientSoftwareVersion="1"),
        "FindCoordinator": dict(CoordinatorKeys=[name]),
        "Metadata": dict(Topics=[dict(Name=name)]),
        "DescribeConfigs": dict(Resources=[topics.resource(name, None)]),
        "DescribeLogDirs": dict(Topics=[dict(Topic=name, Partitions=[0])]),
        "DescribeProducers": dict(Topics=[dict(Name=name, PartitionIndexes=[0])]),
        "CreatePartitions": dict(Topics=[dict(Name=name, Count=2, Assignments=None)]),
        "Produce": holder.batch(1),
        "InitProducerId": dict(TransactionalId=name, TransactionTimeoutMs=60_000),
        "AddPartitionsToTxn": holder.slots(0),
        "AddOffsetsToTxn": holder.fields(GroupId=name),
        "EndTxn": holder.fields(Committed=True),
        "TxnOffsetCommit": holder.offset(0),
        "DescribeTransactions": dict(TransactionalIds=[name]),
        "Fetch": dict(Topics=[dict(Topic=name, Partitions=[reads.at(0)])], MaxWaitMs=30_000, MinBytes=1),
        "ListOffsets": dict(ReplicaId=-1, Topics=[dict(Name=name, Partitions=[dict(Timestamp=0)])]),
        "OffsetForLeaderEpoch": dict(Topics=[dict(Topic=name, Partitions=[{}])]),
        "OffsetCommit": dict(GroupId=name, Topics=groups.commit(name, 0)),
        "OffsetFetch": dict(Groups=[dict(GroupId=name, Topics=None)]),
        "DescribeGroups": dict(Groups=[name]),
        "JoinGroup": member
        | dict(SessionTimeoutMs=10_000, ProtocolType="consumer", Protocols=[dict(Name="range")]),
        "SyncGroup": member,
        "Heartbeat": member,
        "LeaveGroup": dict(GroupId=name, Members=[dict(MemberId="member")]),
        "ConsumerGroupHeartbeat": member | dict(MemberEpoch=1),
        "ConsumerGroupDescribe": dict(GroupIds=[name]),
        "CreateTopics": dict(Topics=[dict(Name="unmade", NumPartitions=1, ReplicationFactor=1)]),
        "DeleteTopics": dict(Topics=[dict(Name=name)], TimeoutMs=60_000),
        "AlterConfigs": change,
        "IncrementalAlterConfigs": change,
        "DeleteRecords": dict(Topics=[dict(Name=name, Partitions=[slot | dict(Offset=1)])], TimeoutMs=60_000),
        "DescribeAcls": any_acl,
        "CreateAcls": dict(Creations=[acl]),
        "DeleteAcls": dict(Filters=[any_acl]),
        "DeleteGroups": dict(GroupsNames=[name]),
        "OffsetDelete": dict(GroupId=name, Topics=[dict(Name=name, Partitions=[slot])]),
    }


@pytest.fixture(scope="module")
def node(tmp_path_factory: pytest.TempPathFactory) -> Iterator[SecuredNodes]:
    nodes = SecuredNodes(tmp_path_factory.mktemp("rights"))
    nodes.count = 1
    with nodes:
        yield nodes


def issue_logins(node: SecuredNodes, names: list[str]) -> dict[str, Login]:
    """The owner is last, since its calls may delete things. Sharing the groups gives no other right."""
    streams = ",".join(["unmade", *names])
    shared = ["--groups", "bills-*"]
    rights = {
        "monitor": ["--monitor"],
        "neighbour": ["--admin", "another"],
        "watcher": ["--describe", streams],
        "maker": ["--create", streams],
        "producer": ["--produce", streams],
        "consumer": ["--consume", streams],
        "producer of all": ["--produce", "*"],
        "consumer of all": ["--consume", "*"],
        "owner": ["--admin", streams],
    }
    return {
        name: node.issue(
            f"{name} {names[0][-3:]}".replace(" ", "-"), *flags, *([] if name == "monitor" else shared)
        )
        for name, flags in rights.items()
    }


def calls_of(protocol: str) -> list[str]:
    return [call for of, call in TABLE if of == protocol]


def test_every_call_has_a_row(node: SecuredNodes) -> None:
    assert set(calls_of("native")) == set(native_calls.CALLS)
    with Side(System([int(node.nodes[0]["kafka"].split(":")[1])], node.authority, node.admin)) as side:
        assert {schema(f"{it}Request")["apiKey"] for it in calls_of("Kafka")} == set(served_by(side))
    with pytest.raises(ClientError) as refusal:
        node.kinesis(0, node.admin).describe_limits()
    assert set(calls_of("Kinesis")) == set(str(refusal.value).partition("It serves ")[2].split(", "))
    sources = "".join(it.read_text() for it in ROOT.glob("crates/*/src/**/*.rs"))
    assert {it.partition("?")[0] for it in calls_of("HTTP")} == set(
        re.findall(r'\.route\("(/[^"]+)"', sources)
    )


@pytest.mark.parametrize("protocol", ["Kafka", "Kinesis", "HTTP", "native"])
def test_every_call_takes_the_right_of_its_row(node: SecuredNodes, protocol: str) -> None:
    calls, wrong, refused = calls_of(protocol), [], set()
    for some in (calls[at : at + CALLS_AT_ONCE] for at in range(0, len(calls), CALLS_AT_ONCE)):
        names = [NAMES[protocol, call] for call in some]
        logins = issue_logins(node, names)
        with ThreadPoolExecutor(4) as pool:
            subjects = list(pool.map(partial(Subject, node, logins), names))
        for call, subject in zip(some, subjects, strict=True):
            is_allowed = getattr(subject, protocol.lower())
            allowed = {name for name, login in logins.items() if is_allowed(call, login)}
            if allowed != ALLOWED[TABLE[protocol, call]]:
                wrong.append(f"{call} is allowed to {sorted(allowed)}")
            if protocol != "native" and call not in LISTINGS:
                words = call.format(stream=subject.name).partition("?")[0]
                refused |= {(login[0], words) for name, login in logins.items() if name not in allowed}
    assert not wrong, "\n".join(wrong)

    def unrecorded() -> set[tuple[str, str]]:
        trail = node.json("audit")
        return refused - {(it["credential_id"], word) for it in trail for word in it["action"].split()}

    wait_for(lambda: not unrecorded(), lambda: f"not in the audit trail: {unrecorded()}", 30)
