"""Cases for consumer groups and their offsets."""

import dataclasses
from typing import Any

from .codec import Codec, Message
from .side import Side, case, is_success

MEMBER_ID_REQUIRED = 79


def subscription(*topics: str, note: bytes = b"") -> bytes:
    return b"\0\0" + Codec("ConsumerProtocolSubscription", 0).encode(dict(Topics=topics, UserData=note))


class Member:
    """It has a connection of its own. It joins at the case's version if the case is about joins."""

    def __init__(self, side: Side, alias: str, suffix: str = "", instance: str | None = None) -> None:
        self.side, self.alias, self.group, self.instance = side.another(), alias, side.name + suffix, instance
        self.version = side.version if side.api == "JoinGroup" else 9
        self.id, self.generation, self.subscription = "", -1, subscription(side.name)

    def name(self, **fields: Any) -> Message:
        return dict(GroupId=self.group, MemberId=self.id, GroupInstanceId=self.instance) | fields

    def speaker(self, **fields: Any) -> Message:
        return self.name(GenerationId=self.generation) | fields

    def joining(self, **fields: Any) -> Message:
        protocols = [dict(Name="range", Metadata=self.subscription)]
        timeouts = dict(SessionTimeoutMs=120_000, RebalanceTimeoutMs=120_000)
        return self.name(ProtocolType="consumer", Protocols=protocols) | timeouts | fields

    def begin_join(self) -> None:
        if not self.id and not self.instance and self.version >= 4:
            self.side.send("JoinGroup", self.version, **self.joining())
            assert self.end_join()["ErrorCode"] == MEMBER_ID_REQUIRED
        self.side.send("JoinGroup", self.version, **self.joining())

    def end_join(self) -> Message:
        answer = self.side.receive("JoinGroup", self.version)
        self.id, self.generation = answer["MemberId"], answer["GenerationId"]
        self.side.aliases[self.id] = self.alias
        return answer

    def join(self) -> Message:
        self.begin_join()
        return self.end_join()

    def sync(self) -> None:
        given = [dict(MemberId=self.id, Assignment=b"slots")]
        assert is_success(self.side.call("SyncGroup", 3, **self.speaker(Assignments=given)))

    def settle(self) -> "Member":
        """As the only member of its group."""
        self.join()
        self.sync()
        return self

    def hear_of_rebalance(self) -> None:
        self.side.prepare("Heartbeat", 3, lambda it: not is_success(it), **self.speaker())

    def impostors(self) -> dict[str, Message]:
        """Ways to get its name wrong. It must be static."""
        return {
            "an unknown group": self.speaker(GroupId="unknown"),
            "an empty name": self.speaker(GroupId=""),
            "an unknown member": self.speaker(MemberId="nobody", GroupInstanceId=None),
            "no member": self.speaker(MemberId="", GroupInstanceId=None),
            "another's instance": self.speaker(MemberId="nobody"),
            "an unknown instance": self.speaker(GroupInstanceId="nowhere"),
            "an earlier generation": self.speaker(GenerationId=self.generation - 1),
            "a later generation": self.speaker(GenerationId=self.generation + 1),
        }


def through_a_groups_life(side: Side, look: Any) -> None:
    """Calls `look` with a label and the first member, in each state of a group."""
    first, second = Member(side, "first", instance="gateway"), Member(side, "second")
    first.join()
    look("before the assignment", first)
    first.sync()
    look("a stable group", first)
    second.begin_join()
    first.hear_of_rebalance()
    look("during a rebalance", first)
    first.join(), second.end_join()
    leavers = [dict(MemberId=it.id) for it in (first, second)]
    assert is_success(side.call("LeaveGroup", 3, GroupId=side.name, Members=leavers))
    look("a group that all have left", first)


def commit(topic: str, *slots: int, **fields: Any) -> list[Message]:
    offsets = [dict(PartitionIndex=it, CommittedOffset=5) | fields for it in slots]
    return [dict(Name=topic, Partitions=offsets)]


def store_offsets(side: Side, group: str, *slots: int, **fields: Any) -> None:
    side.prepare("OffsetCommit", 8, GroupId=group, Topics=commit(side.name, *slots, **fields))


@case("JoinGroup")
def joins(side: Side) -> None:
    first, second = Member(side, "first"), Member(side, "second")
    side.note("a first member", first.join())
    side.note("again before the assignment", first.join())
    first.sync()
    second.begin_join()
    first.hear_of_rebalance()
    side.note("the leader of two", first.join())
    side.note("the other of two", second.end_join())
    first.sync()
    side.note("the other again", second.join())
    for label, fields in {
        "an unknown member": dict(MemberId="nobody"),
        "a member of an unknown group": dict(GroupId="unknown"),
        "an empty name": dict(GroupId="", MemberId=""),
        "too short a session": dict(SessionTimeoutMs=5999),
        "too long a session": dict(SessionTimeoutMs=1_800_001),
        "a newcomer with too short a session": dict(SessionTimeoutMs=-1, MemberId=""),
        "another type": dict(ProtocolType="connect"),
        "no type": dict(ProtocolType=""),
        "another assignor": dict(Protocols=[dict(Name="sticky")]),
        "a newcomer with another assignor": dict(Protocols=[dict(Name="sticky")], MemberId=""),
        "no assignor": dict(Protocols=[]),
    }.items():
        answer = side.ask(label, **second.joining(**fields))
        if answer["ErrorCode"] == MEMBER_ID_REQUIRED:
            side.aliases[answer["MemberId"]] = "a new id"
    if side.version >= 4:
        moved = Member(side, "moved", "-moved")
        moved.id = side.ask("no id yet", **moved.joining())["MemberId"]
        side.note("an id from another connection", moved.join())


@case("JoinGroup")
def static_joins(side: Side) -> None:
    if side.version < 5:
        return
    runs = [Member(side, f"run {n}", instance="gateway") for n in range(5)]
    for run, (label, wanted) in zip(
        runs,
        {
            "a static member": subscription("a", "b"),
            "a static leader's restart": subscription("b", "a", note=b"new"),
            "a restart with one more topic": subscription("a", "b", "c"),
        }.items(),
        strict=False,
    ):
        run.subscription = wanted
        side.note(label, run.join())
        run.sync()
    side.ask("a static member's last run", **runs[0].joining())


@case("SyncGroup")
def syncs(side: Side) -> None:
    first, second = Member(side, "first", instance="gateway"), Member(side, "second")
    protocol = dict(ProtocolType="consumer", ProtocolName="range")
    first.settle()
    second.begin_join()
    first.hear_of_rebalance()
    side.ask("during a rebalance", **first.speaker(**protocol))
    first.join(), second.end_join()
    second.side.send("SyncGroup", side.version, **second.speaker(**protocol))
    given = [dict(MemberId=second.id, Assignment=b"all"), dict(MemberId="nobody", Assignment=b"none")]
    side.ask("a leader that takes nothing", **first.speaker(Assignments=given, **protocol))
    side.note("a member that has waited", second.side.receive("SyncGroup", side.version))
    side.ask("again", **second.speaker(**protocol))
    side.ask("another type", **second.speaker(**protocol | dict(ProtocolType="connect")))
    side.ask("another assignor", **second.speaker(**protocol | dict(ProtocolName="sticky")))
    for label, speaker in first.impostors().items():
        side.ask(label, **speaker, **protocol)


@case("Heartbeat")
def heartbeats(side: Side) -> None:
    through_a_groups_life(side, lambda label, member: side.ask(label, **member.speaker()))
    for label, speaker in Member(side, "only", "-other", "gateway").settle().impostors().items():
        side.ask(label, **speaker)


@case("LeaveGroup")
def leaves(side: Side) -> None:
    def ask(label: str, group: str, *members: tuple[str, str | None]) -> None:
        named = [dict(MemberId=member, GroupInstanceId=instance) for member, instance in members]
        side.ask(label, GroupId=group, MemberId=members[0][0] if members else "", Members=named)

    side.topic()
    store_offsets(side, side.name, 0)
    member, static = Member(side, "member").settle(), Member(side, "static", "-static", "gateway").settle()
    ask("an unknown member", member.group, ("nobody", None))
    ask("an unknown group", "unknown", (member.id, None))
    ask("an empty name", "", (member.id, None))
    ask("nobody", member.group)
    ask("plain", member.group, (member.id, None), ("nobody", None))
    ask("again", member.group, (member.id, None))
    ask("another's instance", static.group, ("nobody", "gateway"))
    ask("an unknown instance", static.group, ("", "nowhere"))
    ask("by instance", static.group, ("", "gateway"))
    side.check("afterwards", "Heartbeat", 3, **static.speaker())


def new_join(side: Side, **fields: Any) -> Message:
    member = dict(MemberId="first", RebalanceTimeoutMs=60_000, TopicPartitions=[])
    return member | dict(GroupId=side.name, SubscribedTopicNames=["unknown"]) | fields


@case("ConsumerGroupHeartbeat")
def new_protocol(side: Side) -> None:
    def beat(label: str, **fields: Any) -> None:
        side.ask(label, **dict(GroupId=side.name, MemberId=new_join(side)["MemberId"]) | fields)

    for label, fields in [
        ("no group", dict(GroupId="")),
        ("no timeout", dict(RebalanceTimeoutMs=-1)),
        ("no subscription", dict(SubscribedTopicNames=None)),
        ("no partitions", dict(TopicPartitions=None)),
        ("an empty instance", dict(InstanceId="")),
        ("an unknown assignor", dict(ServerAssignor="fancy")),
        ("away without an instance", dict(MemberEpoch=-2)),
        ("a negative epoch", dict(MemberEpoch=-3)),
        *[("a bad pattern", dict(SubscribedTopicRegex="a)|(b"))] * side.version,
    ]:
        side.ask(label, **new_join(side, **fields))
    side.ask("a join", **new_join(side, InstanceId="gateway"))
    beat("an epoch to come", MemberEpoch=99)
    beat("a stranger", MemberEpoch=1, MemberId="stranger")
    beat("a stranger with the instance", MemberEpoch=1, MemberId="stranger", InstanceId="gateway")
    side.ask("an instance in use", **new_join(side, InstanceId="gateway", MemberId="second"))
    side.check("deleting", "DeleteGroups", 2, GroupsNames=[side.name])
    beat("away", MemberEpoch=-2, InstanceId="gateway")
    side.ask("a return", **new_join(side, InstanceId="gateway", MemberId="second"))
    beat("leaving", MemberEpoch=-1, MemberId="second")


@case("ConsumerGroupDescribe")
def new_descriptions(side: Side) -> None:
    side.ask("unknown", GroupIds=[side.name])
    side.call("ConsumerGroupHeartbeat", 1, **new_join(side, InstanceId="gateway", RackId="a"))
    side.ask("a member", GroupIds=[side.name])
    side.check("as a classic group", "DescribeGroups", 5, Groups=[side.name])


@case("OffsetCommit")
def commits(side: Side) -> None:
    topic, alone = side.topic(2), f"{side.name}-alone"

    def ask(label: str, topics: list[Message], group: str = alone, **fields: Any) -> None:
        answer = side.ask(label, GroupId=group, Topics=topics, **fields)
        wanted = [dict(Name=topic.name, PartitionIndexes=[0, 1])]
        if group == alone:
            answer["Stored"] = side.call("OffsetFetch", 4, GroupId=group, Topics=wanted)

    def ask_as(label: str, speaker: Message) -> None:
        generation = speaker.pop("GenerationId")
        side.ask(label, Topics=commit(topic.name, 0), GenerationIdOrMemberEpoch=generation, **speaker)

    for offset in (5, 0, -1, -7, 2**63 - 1):
        ask(f"offset {offset}", commit(topic.name, 0, CommittedOffset=offset))
    for label, text in [
        ("null", None),
        ("the most", "x" * 4096),
        ("too much", "x" * 4097),
        ("wide", "é" * 4096),
    ]:
        ask(f"{label} metadata", commit(topic.name, 0, CommittedMetadata=text))
    ask("an epoch", commit(topic.name, 0, CommittedLeaderEpoch=topic.epoch))
    ask("a retention", commit(topic.name, 0), RetentionTimeMs=86_400_000)
    ask("unknown slots beside a good one", commit(topic.name, -1, 1, 2))
    ask("a slot twice", commit(topic.name, 0, CommittedOffset=9) + commit(topic.name, 0, CommittedOffset=8))
    ask("an unknown topic", commit("unknown", 0))
    ask("a bad name", commit("a/b", 0))
    ask("nothing", [])
    ask("a group without a name", commit(topic.name, 0), "")
    ask("a name of 300 bytes", commit(topic.name, 0), side.name.ljust(300, "x"))
    through_a_groups_life(side, lambda label, member: ask_as(label, member.speaker()))
    member = Member(side, "only", "-other", "gateway").settle()
    ask("from outside a group with members", commit(topic.name, 0), member.group)
    ask_as("a member without a generation", member.speaker(GenerationId=-1))
    for label, speaker in member.impostors().items():
        ask_as(label, speaker)


@case("OffsetFetch")
def committed(side: Side) -> None:
    topic = side.topic(3)
    store_offsets(side, side.name, 0, 1, CommittedMetadata="note", CommittedLeaderEpoch=topic.epoch)
    store_offsets(side, f"{side.name}-bare", 0)

    def ask(label: str, group: str, *topics: tuple[str, list[int]], everything: bool = False) -> None:
        wanted = None if everything else [dict(Name=name, PartitionIndexes=slots) for name, slots in topics]
        question = dict(GroupId=group, Topics=wanted)
        side.ask(label, Groups=[question], RequireStable=True, **question)

    ask("plain", side.name, (topic.name, [0, 1, 2]))
    if side.version >= 9:
        join = new_join(side, GroupId=f"{side.name}-live", SubscribedTopicNames=[])
        member, epoch = join["MemberId"], side.prepare("ConsumerGroupHeartbeat", 1, **join)["MemberEpoch"]
        for label, who, when in [
            ("a member", member, epoch),
            ("a stranger", "x", 1),
            ("no epoch of its own", member, 99),
        ]:
            side.ask(label, Groups=[dict(GroupId=join["GroupId"], MemberId=who, MemberEpoch=when, Topics=[])])
    ask("a commit without an epoch", f"{side.name}-bare", (topic.name, [0]))
    ask("unknown slots", side.name, (topic.name, [-1, 3]))
    ask("a slot twice", side.name, (topic.name, [0, 0]))
    ask("unknown topics", side.name, ("unknown", [0]), ("a/b", [0]))
    ask("no topics", side.name)
    ask("an unknown group", "unknown", (topic.name, [0]))
    ask("a group without a name", "", (topic.name, [0]))
    if side.version >= 2:
        ask("all", side.name, everything=True)
        ask("all of an unknown group", "unknown", everything=True)
    if side.version >= 8:
        side.ask("two groups", Groups=[dict(GroupId=it, Topics=None) for it in (side.name, "unknown")])


@case("OffsetDelete")
def delete_offsets(side: Side) -> None:
    def ask(label: str, topic: str, *slots: int, group: str = side.name) -> None:
        wanted = [dict(PartitionIndex=it) for it in slots]
        side.ask(label, GroupId=group, Topics=[dict(Name=topic, Partitions=wanted)])

    name, other = side.topic(3).name, side.topic(suffix="-other").name
    store_offsets(side, side.name, 0, 1)
    ask("plain", name, 0, 2)
    ask("unknown slots", name, -1, 3)
    ask("an unknown topic", "unknown", 0)
    ask("an unknown group", name, 0, group="unknown")
    ask("an empty name", name, 0, group="")
    Member(side, "member").settle()
    ask("a topic in use", name, 1)
    ask("a topic not in use", other, 0)
    side.check("afterwards", "OffsetFetch", 4, GroupId=side.name, Topics=None)


@case("DescribeGroups")
def describe(side: Side) -> None:
    side.topic()
    store_offsets(side, side.name, 0)
    side.ask("only offsets", Groups=[side.name])
    through_a_groups_life(side, lambda label, _: side.ask(label, Groups=[side.name]))
    side.ask("rights", Groups=[side.name], IncludeAuthorizedOperations=True)
    side.ask("an unknown group", Groups=["unknown"])
    side.ask("a group twice", Groups=[side.name] * 2)
    side.ask("none", Groups=[])
    member = Member(side, "only", "-other").settle()
    side.call("LeaveGroup", 0, GroupId=member.group, MemberId=member.id)
    side.ask("neither members nor offsets", Groups=[member.group])


@case("ListGroups")
def lists(side: Side) -> None:
    brokers = [side.another(dataclasses.replace(side.system, ports=[it])) for it in side.system.ports]

    def ask(label: str, **filters: list[str]) -> None:
        """As a client does, it asks every broker."""
        answers = [it.call("ListGroups", side.version, **filters) for it in brokers]
        groups = [group for it in answers for group in it["Groups"] if group["GroupId"] == side.name]
        side.note(label, max(answers, key=lambda it: it["ErrorCode"] != 0) | dict(Groups=groups))

    for broker in brokers:
        broker.call("ApiVersions", 3, ClientSoftwareName="comparison", ClientSoftwareVersion="1.0")
    side.topic()
    store_offsets(side, side.name, 0)
    ask("only offsets")
    through_a_groups_life(side, lambda label, _: ask(label))
    for state in ("Empty", "EMPTY", " empty ", "Stable", "Asleep"):
        ask(f"the state '{state}'", StatesFilter=[state])
    for kind in ("classic", "Classic", "consumer", "other"):
        ask(f"the type {kind}", TypesFilter=[kind])


@case("DeleteGroups")
def delete_groups(side: Side) -> None:
    side.topic()
    store_offsets(side, side.name, 0)
    through_a_groups_life(side, lambda label, _: side.ask(label, GroupsNames=[side.name]))
    side.check("afterwards", "OffsetFetch", 4, GroupId=side.name, Topics=None)
    side.ask("again", GroupsNames=[side.name])
    store_offsets(side.another(), side.name, 0)
    side.ask("a group twice", GroupsNames=[side.name] * 2)
    side.ask("none", GroupsNames=[])
