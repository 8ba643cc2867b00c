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
    StreamExists,
    StreamNotFound,
    TidelogError,
    Timeout,
)
from .values import ALL_HASHES, Event, Expelled, Gained, HashRange, Lost, Record, Saved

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
    "GroupMember",
    "HashRange",
    "Lost",
    "OutOfSequence",
    "OutcomeUnknown",
    "Producer",
    "Reader",
    "Record",
    "RecordRefused",
    "Replaced",
    "Saved",
    "StreamExists",
    "StreamNotFound",
    "TidelogError",
    "Timeout",
    "aio",
]
