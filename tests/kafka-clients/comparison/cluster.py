"""Cases for the requests that say what there is, and where."""

import uuid

from .side import Side, case

BAD_NAMES = ["a/b", "", "x" * 250, "été"]
UNKNOWN_ID = uuid.UUID(int=0x1234 << 64 | 0x5678)


@case("ApiVersions")
def versions(side: Side) -> None:
    side.ask("plain", ClientSoftwareName="comparison", ClientSoftwareVersion="1.0")
    side.hang_up()
    side.ask("a bad name of the software", ClientSoftwareName="no spaces!", ClientSoftwareVersion="")
    side.hang_up()
    cluster = side.call("DescribeCluster", 0)["ClusterId"]
    named = dict(ClientSoftwareName="comparison", ClientSoftwareVersion="1.0", NodeId=1)
    if side.version >= 5:
        side.ask("another cluster", ClusterId=cluster[::-1] + "x", **named)
        side.hang_up()
    side.send("ApiVersions", 99)
    side.note("a future version", side.receive("ApiVersions", 0))


@case("Metadata")
def metadata(side: Side) -> None:
    topic = side.topic(3)

    def ask(label: str, *names: str, **fields: bool) -> None:
        side.ask(label, Topics=[dict(Name=it) for it in names], **{"AllowAutoTopicCreation": False} | fields)

    ask("one topic", topic.name)
    ask("a topic twice", topic.name, topic.name)
    ask("bad names", *BAD_NAMES)
    ask("only dots", ".", "..")
    ask("a topic to be made by asking", f"{side.name}-made", AllowAutoTopicCreation=True)
    ask("rights", topic.name, IncludeClusterAuthorizedOperations=True, IncludeTopicAuthorizedOperations=True)
    if side.version >= 4:
        ask("unknown topics", topic.name, "unknown", "_unknown", ".unknown", "-unknown")
        ask("a name of 249 bytes", "x" * 249)
    for label, topics in [("an empty list", []), ("no list", None)][: 1 + (side.version > 0)]:
        answer = side.ask(label, Topics=topics)
        answer["Topics"] = [it for it in answer["Topics"] if it["Name"] == topic.name]
    if side.version >= 12:
        side.ask("by id", Topics=[dict(Name=None, TopicId=topic.id)])
        side.ask("by id and another name", Topics=[dict(Name="unknown", TopicId=topic.id)])
        side.ask("an unknown id", Topics=[dict(Name=None, TopicId=UNKNOWN_ID)])


@case("DescribeCluster")
def describe_cluster(side: Side) -> None:
    side.ask("plain")
    side.ask("rights", IncludeClusterAuthorizedOperations=True)
    side.ask("fenced brokers", IncludeFencedBrokers=True)
    side.ask("controllers", EndpointType=2)
    side.ask("an unknown kind of endpoint", EndpointType=9)


@case("FindCoordinator")
def find_coordinator(side: Side) -> None:
    for label, kind, key in [
        ("a group", 0, "billing"),
        ("an empty name", 0, ""),
        ("a transaction", 1, "billing"),
        ("a share group", 2, "billing"),
        ("an unknown kind", 9, "billing"),
    ]:
        side.ask(label, KeyType=kind, Key=key, CoordinatorKeys=[key])
    side.ask("several", CoordinatorKeys=["a", "b", "a"])
    side.ask("none", CoordinatorKeys=[])
