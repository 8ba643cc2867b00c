"""Cases for logging in, and for a user who may consume some topics and do nothing else."""

import dataclasses
from typing import Any

from . import groups, reads, topics, writes
from .side import Side, System, case


def consumer_of(side: Side, *names: str) -> System:
    assert side.system.for_consumer_of
    return side.system.for_consumer_of(list(names))


@case("SaslHandshake", "SaslAuthenticate")
def on_an_open_port(side: Side) -> None:
    side.ask("an open port", **dict(Mechanism="PLAIN") if side.api == "SaslHandshake" else {})


@case("SaslHandshake", secured=True)
def handshakes(side: Side) -> None:
    user = consumer_of(side, side.name)
    for mechanism in ("PLAIN", "plain", "SCRAM-SHA-256", "GSSAPI", ""):
        side.another(dataclasses.replace(user, login=None)).ask(mechanism or "none", Mechanism=mechanism)
    side.another(user).ask("after logging in", Mechanism="PLAIN")


@case("SaslAuthenticate", secured=True)
def logins(side: Side) -> None:
    user = consumer_of(side, side.name)
    assert user.login
    name, password = user.login
    for label, message in {
        "plain": f"\0{name}\0{password}",
        "as oneself": f"{name}\0{name}\0{password}",
        "as another": f"admin\0{name}\0{password}",
        "a wrong password": f"\0{name}\0wrong",
        "no password": f"\0{name}\0",
        "too many parts": f"\0{name}\0{password}\0more",
        "nothing": "",
    }.items():
        stranger = side.another(dataclasses.replace(user, login=None))
        stranger.call("SaslHandshake", 1, Mechanism="PLAIN")
        stranger.ask(label, AuthBytes=message)
    side.another(user).ask("after logging in", AuthBytes=f"\0{name}\0{password}")
    side.another(dataclasses.replace(user, login=None)).check("no login", "Metadata", 9, Topics=[])


@case("CreateAcls", "DescribeAcls", "DeleteAcls", secured=True)
def acls(side: Side) -> None:
    user = consumer_of(side, f"{side.name}-own")
    assert user.login
    principal = f"User:{user.login[0]}"
    side.aliases[principal] = "the user"

    def acl(**changes: object) -> dict[str, Any]:
        resource = dict(ResourceType=2, ResourceName=f"{side.name}.", ResourcePatternType=4)
        return resource | dict(Principal=principal, Host="*", Operation=4, PermissionType=3) | changes

    def matching(name: str, pattern_type: int, **changes: object) -> dict[str, Any]:
        resource = dict(ResourceTypeFilter=2, ResourceNameFilter=name, PatternTypeFilter=pattern_type)
        holder = dict(PrincipalFilter=principal, HostFilter=None, Operation=1, PermissionType=1)
        return resource | holder | changes

    def ask(label: str, by: Side, it: dict[str, Any]) -> None:
        fields = {"CreateAcls": dict(Creations=[it]), "DeleteAcls": dict(Filters=[it])}
        by.ask(label, **fields.get(side.api, it))

    made = matching(f"{side.name}.", 4)
    if side.api == "CreateAcls":
        for label, it in {
            "a prefix": acl(),
            "again": acl(),
            "no name": acl(ResourceName=""),
            "a denial": acl(ResourceName=side.name, PermissionType=2),
            "one host": acl(ResourceName=side.name, Host="127.0.0.1"),
            "DELETE": acl(ResourceName=side.name, Operation=6),
            "every group": acl(ResourceType=3, ResourceName="*", ResourcePatternType=3, Operation=3),
            "a transactional id": acl(ResourceType=5),
            "an unknown user": acl(ResourceName=side.name, Principal="User:nobody"),
        }.items():
            ask(label, side, it)
        ask("a consumer", side.another(user), acl())
        side.note("made", side.prepare("DescribeAcls", 3, lambda it: it["Resources"], **made))
    else:
        side.prepare("CreateAcls", 3, Creations=[acl()])
        side.prepare("DescribeAcls", 3, lambda it: it["Resources"], **made)
        ask("a consumer", side.another(user), made)
        ask("a literal", side, matching(f"{side.name}.", 3))
        ask("another operation", side, made | dict(Operation=3))
        ask("denials", side, made | dict(PermissionType=2))
        ask("a match", side, matching(f"{side.name}.eu", 2))
    # Kafka has one user for all cases, and the others need it to write nowhere.
    side.prepare("DeleteAcls", 3, Filters=[made, matching(side.name, 3)])


@case(
    *("Metadata", "Produce", "InitProducerId", "Fetch", "ListOffsets", "OffsetForLeaderEpoch"),
    *("CreateTopics", "DeleteTopics", "CreatePartitions", "DescribeConfigs", "IncrementalAlterConfigs"),
    *("OffsetCommit", "OffsetFetch"),
    secured=True,
)
def a_consumer(side: Side) -> None:
    own, other = side.topic().name, side.topic(suffix="-other").name
    user = side.another(consumer_of(side, f"{own}-unmade", own))
    user.prepare("Metadata", 9, Topics=[dict(Name=own)], AllowAutoTopicCreation=False)
    if side.api == "Metadata":
        answer = user.ask("a consumer's list", Topics=None if side.version else [])
        answer["Topics"] = [it for it in answer["Topics"] if f"{it['Name']}-".startswith(f"{own}-")]
    offsets = dict(GroupId=own, Topics=[dict(Name=other, PartitionIndexes=[0])])
    requests = {
        "Metadata": dict(Topics=[dict(Name=other), dict(Name="unknown")], AllowAutoTopicCreation=False),
        "Produce": writes.request(own, (0, writes.ONE)),
        "InitProducerId": dict(TransactionalId=None),
        "Fetch": dict(Topics=[dict(Topic=other, Partitions=[reads.at(0)])]),
        "ListOffsets": dict(ReplicaId=-1, Topics=[dict(Name=other, Partitions=[dict(Timestamp=-1)])]),
        "OffsetForLeaderEpoch": dict(Topics=[dict(Topic=other, Partitions=[{}])]),
        "CreateTopics": dict(Topics=[dict(Name=f"{own}-unmade", NumPartitions=1, ReplicationFactor=1)]),
        "DeleteTopics": dict(TopicNames=[own], Topics=[dict(Name=own)], TimeoutMs=60_000),
        "CreatePartitions": dict(Topics=[dict(Name=other, Count=2, Assignments=None)], TimeoutMs=60_000),
        "DescribeConfigs": dict(Resources=[topics.resource(other, None)]),
        "IncrementalAlterConfigs": dict(
            Resources=[dict(ResourceType=2, ResourceName=own, Configs=[topics.entry("retention.ms=5000")])]
        ),
        "OffsetCommit": dict(GroupId=own, Topics=groups.commit(own, 0) + groups.commit(other, 0)),
        "OffsetFetch": dict(Groups=[offsets], **offsets),
    }
    user.ask("without the right", **requests[side.api])
