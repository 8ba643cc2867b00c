"""An application of confluent-kafka. It takes a recipe, a topic, and settings as NAME=VALUE. See ../README.md."""

import json
import os
import random
import signal
import sys
import threading
import time

from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaError, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, AlterConfigOpType, ConfigEntry, ConfigResource

RECIPE, TOPIC, *PAIRS = (each for each in sys.argv[1:] if each != "--json")
SETTINGS = dict(pair.split("=", 1) for pair in PAIRS)
SLOTS = int(SETTINGS.pop("slots"))
STARTS = json.loads(SETTINGS.pop("starts", "{}"))
stop = threading.Event()


def say(**line):
    print(json.dumps(line), flush=True)


def text(data):
    return None if data is None else data.decode()


def produce():
    producer = Producer(SETTINGS)

    def send_lines():
        for number, line in enumerate(map(json.loads, sys.stdin)):
            producer.produce(
                TOPIC,
                key=line["key"],
                value=line["value"],
                headers=[(each["name"], each["value"]) for each in line["headers"]],
                timestamp=line["timestamp"],
                on_delivery=lambda error, message, number=number: answer(number, error, message),
            )

    def answer(number, error, message):
        if error:
            say(line=number, outcome="unknown", reason=str(error))
        else:
            say(line=number, outcome="saved", slot=message.partition(), slot_offset=message.offset())

    sender = threading.Thread(target=send_lines)
    sender.start()
    while sender.is_alive() or len(producer):
        producer.poll(0.05)


def consumer(**settings):
    """An offset that is out of range is an error, and not a silent jump."""
    defaults = {"group.id": "none", "enable.auto.commit": False, "auto.offset.reset": "error", "check.crcs": True}
    return Consumer(defaults | SETTINGS | settings)


def show(message):
    """Returns whether it is a record."""
    if message.error():
        is_lost = message.error().code() == KafkaError._AUTO_OFFSET_RESET
        say(note="out of range" if is_lost else "error", error=str(message.error()))
        return False
    say(
        key=text(message.key()),
        value=text(message.value()),
        slot=message.partition(),
        slot_offset=message.offset(),
        headers=[{"name": name, "value": text(value)} for name, value in message.headers() or []],
        timestamp=message.timestamp()[1],
    )
    return True


def consume():
    reader = consumer()
    reader.assign([TopicPartition(TOPIC, slot, STARTS.get(str(slot), OFFSET_BEGINNING)) for slot in range(SLOTS)])
    while not stop.is_set():
        if (message := reader.poll(0.1)) is not None:
            show(message)


def member():
    """Commits just what it has shown, ten times a second and before it gives slots up."""
    reader, shown = consumer(**{"auto.offset.reset": "earliest"}), {}

    def commit(*_):
        if shown:
            say(note="committing", offsets=shown)
            try:
                done = reader.commit(
                    offsets=[TopicPartition(TOPIC, *each) for each in shown.items()], asynchronous=False
                )
                say(note="committed", offsets={each.partition: each.offset for each in done if not each.error})
            except KafkaException as error:
                say(note="error", error=str(error))
            shown.clear()

    def on_assign(_, slots):
        say(note="assigned", slots=[each.partition for each in slots])

    reader.subscribe([TOPIC], on_assign=on_assign, on_revoke=commit, on_lost=lambda *_: shown.clear())
    due = 0
    while not stop.is_set():
        if (message := reader.poll(0.1)) is not None and show(message):
            shown[message.partition()] = message.offset() + 1
        if time.monotonic() > due:
            commit()
            due = time.monotonic() + 0.1
    commit()
    reader.close()


def commit_each_line():
    """Each line's value goes with a commit of its own, as its metadata."""
    reader = consumer(**{"group.id": "marks"})
    for number, line in enumerate(map(json.loads, sys.stdin)):
        try:
            (done,) = reader.commit(offsets=[TopicPartition(TOPIC, 0, 0, line["value"])], asynchronous=False)
            say(line=number, outcome="unknown" if done.error else "saved")
        except KafkaException as error:
            say(line=number, outcome="unknown", reason=str(error))


def configure():
    """Each line's value is the topic's next `retention.bytes`."""
    admin = AdminClient(SETTINGS)
    for number, line in enumerate(map(json.loads, sys.stdin)):
        entry = ConfigEntry("retention.bytes", str(line["value"]), incremental_operation=AlterConfigOpType.SET)
        changes = [ConfigResource("topic", TOPIC, incremental_configs=[entry])]
        try:
            (answer,) = admin.incremental_alter_configs(changes, request_timeout=10).values()
            answer.result()
            say(line=number, outcome="saved")
        except KafkaException as error:
            say(line=number, outcome="unknown", reason=str(error))


def watch():
    """Keeps asking where the group is, and where a slot ends."""
    reader, slots = consumer(), [TopicPartition(TOPIC, slot) for slot in range(SLOTS)]
    while not stop.wait(0.05):
        slot = random.choice(slots)
        try:
            say(note="asking")
            committed = reader.committed(slots, timeout=2)
            say(note="group is at", offsets={each.partition: each.offset for each in committed if not each.error})
            say(note="asking")
            if ends := reader.get_watermark_offsets(slot, timeout=2):
                say(note="slot ends at", offsets={slot.partition: ends[1]})
        except KafkaException as error:
            say(note="error", error=str(error))


signal.signal(signal.SIGTERM, lambda *_: stop.set())
say(note="ready")
RECIPES = {"produce": produce, "consume": consume, "member": member, "commit": commit_each_line, "watch": watch}
(RECIPES | {"configure": configure})[RECIPE]()
os._exit(0)
