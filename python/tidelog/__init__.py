"""Write to and read from tidelog. For asyncio, the same classes are in `tidelog.aio`.

client = tidelog.Client("127.0.0.1:7450")

with client.producer("readings") as producer:
    producer.send("van-7", b"odometer=48211").result()

with client.reader("readings", until_end=True) as reader:
    for records in reader:
        print(records)
"""

from . import aio
from .blocking import Client, Delivery, GroupMember, Producer, Reader
from .errors import (
    AccessDenied,
    BadCheckpoint,
    CheckpointExpired,
    Closed,
    OutcomeUnknown,
    OutOfSequence,
    RecordRefused,
    Replaced,
    RolledBack,
    StreamExists,
    StreamNotFound,
    TidelogError,
    Timeout,
)
from .values import (
    ALL_HASHES,
    Event,
    Expelled,
    Gained,
    Group,
    HashRange,
    Lost,
    MemberShare,
    Partition,
    Record,
    Saved,
    Stream,
)

__all__ = [
    "ALL_HASHES",
    "AccessDenied",
    "BadCheckpoint",
    "CheckpointExpired",
    "Client",
    "Closed",
    "Delivery",
    "Event",
    "Expelled",
    "Gained",
    "Group",
    "GroupMember",
    "HashRange",
    "Lost",
    "MemberShare",
    "OutOfSequence",
    "OutcomeUnknown",
    "Partition",
    "Producer",
    "Reader",
    "Record",
    "RecordRefused",
    "Replaced",
    "RolledBack",
    "Saved",
    "Stream",
    "StreamExists",
    "StreamNotFound",
    "TidelogError",
    "Timeout",
    "aio",
]
