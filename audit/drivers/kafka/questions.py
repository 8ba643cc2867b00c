"""Single questions through confluent-kafka. See ../README.md.

It takes brokers, a question, a topic, its slots, and any settings.
"""

import json
import sys
import time

from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, AlterConfigOpType, ConfigEntry, ConfigResource

BROKERS, QUESTION, TOPIC, SLOTS = {"bootstrap.servers": sys.argv[1], "log_level": 0}, *sys.argv[2:4], int(sys.argv[4])
BROKERS |= dict(each.split("=", 1) for each in sys.argv[5:])


def send(records, **settings):
    """Returns the number that were acknowledged."""
    producer, errors = Producer(BROKERS | {"message.timeout.ms": 10_000} | settings), []
    for key, value in records:
        producer.produce(TOPIC, value, key, on_delivery=lambda error, _: errors.append(error))
    producer.flush(15)
    return sum(error is None for error in errors)


def consumer(**settings):
    return Consumer(BROKERS | {"group.id": "asking", "enable.auto.commit": False} | settings)


def to_the_end():
    """The records, each key's slots, and the number of slots whose end was announced."""
    reader, records, slots, ends = consumer(**{"enable.partition.eof": True}), [], {}, set()
    reader.assign([TopicPartition(TOPIC, slot, OFFSET_BEGINNING) for slot in range(SLOTS)])
    deadline = time.monotonic() + 20
    while len(ends) < SLOTS and time.monotonic() < deadline:
        if (message := reader.poll(0.1)) is None:
            pass
        elif not message.error():
            records.append([None if it is None else it.decode() for it in (message.key(), message.value())])
            slots.setdefault(records[-1][0], []).append(message.partition())
        elif message.error().name() == "_PARTITION_EOF":
            ends.add(message.partition())
    return {"records": records, "slots": slots, "ends": len(ends)}


def codecs():
    sent = [(None, "no key"), ("no value", None), ("", "")]
    send(sent)
    for codec in ("gzip", "snappy", "lz4", "zstd"):
        sent += (batch := [(codec, f"{n:0200}") for n in range(20)])
        send(batch, **{"compression.type": codec, "linger.ms": 100})
    return {"sent": sent, **to_the_end()}


def default_keys():
    return {"saved": send((f"van-{n}", "reading") for n in range(20))}


def own_keys():
    return {"saved": send((f"kafka-{n}", "reading") for n in range(20))}


def transaction():
    began = time.monotonic()
    try:
        Producer(BROKERS | {"transactional.id": "t"}).init_transactions(20)
    except KafkaException as error:
        return {"error": str(error), "seconds": time.monotonic() - began}
    return {}


def seek_by_time():
    send([("van", "early")] * 5)
    time.sleep(1)
    between = int(time.time() * 1000)
    time.sleep(1)
    send([("van", "late")] * 5)
    return {"offset": consumer().offsets_for_times([TopicPartition(TOPIC, 0, between)], 10)[0].offset}


def commit_from_outside():
    send([("van", "reading")] * 5)
    member, deadline = consumer(), time.monotonic() + 20
    member.subscribe([TOPIC])
    while not member.assignment() and time.monotonic() < deadline:
        member.poll(0.1)
    member.commit(offsets=[TopicPartition(TOPIC, 0, 1)], asynchronous=False)
    try:
        consumer().commit(offsets=[TopicPartition(TOPIC, 0, 4)], asynchronous=False)
    except KafkaException:
        pass
    return {"offset": member.committed([TopicPartition(TOPIC, 0)], 10)[0].offset}


def committed():
    return {"offset": consumer().committed([TopicPartition(TOPIC, 0)], 10)[0].offset}


def rights():
    """Whether it could do what each right allows."""
    admin = AdminClient(BROKERS)
    setting = ConfigEntry("retention.ms", "86400000", incremental_operation=AlterConfigOpType.SET)
    (change,) = admin.incremental_alter_configs(
        [ConfigResource("topic", TOPIC, incremental_configs=[setting])]
    ).values()
    return {
        "admin": change.exception(20) is None,
        "produce": send([("kafka", "0")]) == 1,
        "consume": bool(to_the_end()["records"]),
    }


print(json.dumps(globals()[QUESTION]()))
