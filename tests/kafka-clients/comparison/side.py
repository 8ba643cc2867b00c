"""One case's conversation with one of the two systems."""

import io
import socket
import ssl
import struct
import time
import uuid
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any, NamedTuple

from kafka.errors import for_code

from .batches import records_in
from .codec import NO_ID, Codec, Message

HANG_UP = "hang-up"
#: Kafka's names for the codes that kafka-python calls otherwise.
ERROR_NAMES = {
    0: "NONE",
    10: "MESSAGE_TOO_LARGE",
    17: "INVALID_TOPIC_EXCEPTION",
    39: "INVALID_REPLICA_ASSIGNMENT",
}
BROKER_FIELDS = {"NodeId", "BrokerId", "LeaderId", "ControllerId", "ReplicaNodes", "IsrNodes"}


@dataclass
class System:
    #: All on 127.0.0.1.
    ports: list[int]
    #: The certificate to trust, if the ports speak TLS.
    authority: str | None = None
    login: tuple[str, str] | None = None
    #: Gives the same system, as a user sees it who may only consume these topics.
    for_consumer_of: Callable[[list[str]], "System"] | None = None


class Topic(NamedTuple):
    name: str
    id: uuid.UUID
    epoch: int


class Case(NamedTuple):
    api: str
    play: Callable[["Side"], None]
    is_secured: bool


CASES: list[Case] = []


def case(*apis: str, secured: bool = False) -> Callable[[Callable[["Side"], None]], None]:
    """Has a function played at every version of these requests that both systems serve."""
    return lambda play: CASES.extend(Case(api, play, secured) for api in apis)


def values_of(name: str, tree: Any) -> Iterator[Any]:
    """Every field of that name, however deep."""
    if isinstance(tree, dict) and name in tree:
        yield tree[name]
    for branch in tree.values() if isinstance(tree, dict) else tree if isinstance(tree, list) else []:
        yield from values_of(name, branch)


def is_success(answer: Message) -> bool:
    return not any(values_of("ErrorCode", answer))


class Side:
    def __init__(self, system: System, api: str = "", version: int = 0, name: str = "") -> None:
        self.system, self.api, self.version = system, api, version
        #: For its topics and groups. It is the same on both sides.
        self.name = name
        self.answers: dict[str, Message] = {}
        #: What stands in the comparison for each id that a system has made up.
        self.aliases: dict[Any, str] = {}
        self.socket: socket.socket | None = None
        self.others: list[Side] = []

    def __enter__(self) -> "Side":
        return self

    def __exit__(self, *_: object) -> None:
        for side in [self, *self.others]:
            side.hang_up()

    def another(self, system: System | None = None) -> "Side":
        """A second connection in the same conversation."""
        other = Side(system or self.system, self.api, self.version, self.name)
        other.answers, other.aliases = self.answers, self.aliases
        self.others.append(other)
        return other

    def hang_up(self) -> None:
        """The next request dials again."""
        if self.socket:
            self.input.close()
            self.socket.close()
        self.socket = None

    def _dial(self) -> socket.socket:
        self.socket = socket.create_connection(("127.0.0.1", self.system.ports[0]), 60)
        if self.system.authority:
            context = ssl.create_default_context(cafile=self.system.authority)
            context.verify_flags &= ~ssl.VERIFY_X509_STRICT
            self.socket = context.wrap_socket(self.socket, server_hostname="127.0.0.1")
        self.input = self.socket.makefile("rb")
        if self.system.login:
            assert is_success(self.call("SaslHandshake", 1, Mechanism="PLAIN"))
            assert is_success(self.call("SaslAuthenticate", 1, AuthBytes="\0".join(["", *self.system.login])))
        return self.socket

    def send(self, api: str, version: int, **fields: Any) -> None:
        codec = Codec(f"{api}Request", version)
        header = struct.pack(">hhih", codec.schema["apiKey"], version, 7, 10) + b"comparison"
        frame = header + b"\0" * codec.is_flexible + codec.encode(fields)
        (self.socket or self._dial()).sendall(struct.pack(">i", len(frame)) + frame)

    def receive(self, api: str, version: int) -> Message:
        try:
            frame = self.input.read(int.from_bytes(self.input.read(4)))
        except ConnectionError:
            frame = b""
        if not frame:
            self.hang_up()
            return {"ErrorCode": HANG_UP}
        codec = Codec(f"{api}Response", version)
        header = b"\0\0\0\7" + b"\0" * (codec.is_flexible and api != "ApiVersions")
        assert frame.startswith(header)
        return codec.decode(io.BytesIO(frame[len(header) :]))

    def call(self, api: str, version: int, **fields: Any) -> Message:
        """A request whose answer is not compared."""
        self.send(api, version, **fields)
        return self.receive(api, version)

    def prepare(
        self, api: str, version: int, until: Callable[[Message], object] = is_success, **fields: Any
    ) -> Message:
        """The same, repeated until it succeeds. Both systems take a moment to spread a change."""
        deadline = time.monotonic() + 60
        while not until(answer := self.call(api, version, **fields)):
            assert time.monotonic() < deadline, f"{self.name}: {api} is still answered {answer}"
            time.sleep(0.02)
        return answer

    def ask(self, label: str, **fields: Any) -> Message:
        """Sends the case's own request, and keeps the answer to be compared."""
        return self.note(label, self.call(self.api, self.version, **fields))

    def check(self, label: str, api: str, version: int, **fields: Any) -> Message:
        """The same for another request, which shows what the case's own have done."""
        return self.note(label, self.call(api, version, **fields))

    def note(self, label: str, answer: Message) -> Message:
        assert label not in self.answers, f"two requests are called {label}"
        self.answers[label] = answer
        return answer

    def topic(self, slots: int = 1, suffix: str = "", configs: dict[str, str] | None = None) -> Topic:
        name, settings = self.name + suffix, [dict(Name=k, Value=v) for k, v in (configs or {}).items()]
        wanted = dict(Name=name, NumPartitions=slots, ReplicationFactor=-1, Configs=settings)
        assert is_success(made := self.call("CreateTopics", 7, Topics=[wanted], timeoutMs=60_000)), made
        (listed,) = self.prepare("Metadata", 12, Topics=[dict(Name=name)], AllowAutoTopicCreation=False)[
            "Topics"
        ]
        ends = [dict(PartitionIndex=slot, Timestamp=-1) for slot in range(slots)]
        self.prepare("ListOffsets", 1, ReplicaId=-1, Topics=[dict(Name=name, Partitions=ends)])
        topic = Topic(name, listed["TopicId"], listed["Partitions"][0]["LeaderEpoch"])
        self.aliases |= {topic.id: f"the id of {name}", ("epoch", topic.epoch): "the topic's"}
        return topic

    def transcript(self) -> dict[str, Message]:
        """The answers, with names in place of what each system chooses for itself."""
        # Metadata leaves out a node that is slow, unless it names a topic.
        cluster = self.call("DescribeCluster", 2, IncludeFencedBrokers=True)
        self.aliases[cluster["ClusterId"]] = "the cluster's"
        self.aliases |= {("broker", it["BrokerId"]): "a broker" for it in cluster["Brokers"]}
        # A client that may be KafkaJS is told that its one broker is number 0.
        self.aliases["broker", 0] = "a broker"
        self.aliases |= {
            ("Port", it): "a broker's" for one in [self, *self.others] for it in one.system.ports
        }
        return {label: self._plain("", answer) for label, answer in self.answers.items()}

    def _plain(self, field: str, value: Any) -> Any:
        if isinstance(value, dict):
            return {name: self._plain(name, it) for name, it in value.items() if "ErrorMessage" not in name}
        if field == "Records" and isinstance(value, bytes):
            value = records_in(value)
        if isinstance(value, list):
            items = [self._plain(field, it) for it in value]
            # One broker is compared with three nodes.
            return [it for n, it in enumerate(items) if field != "Brokers" or it not in items[:n]]
        if field == "ErrorCode" and isinstance(value, int):
            return ERROR_NAMES.get(value) or for_code(value).message
        if field == "ProducerId" and value >= 0:
            return "an id"
        if isinstance(value, int):
            kind = "broker" if field in BROKER_FIELDS else "epoch" if field.endswith("LeaderEpoch") else field
            return self.aliases.get((kind, value), value)
        if field in ("MemberId", "Leader") and value:
            # tidelog appends a note to the id that it tells the member itself.
            return next((name for it, name in self.aliases.items() if str(it).startswith(value)), value)
        return "none" if value == NO_ID else self.aliases.get(value, value)
