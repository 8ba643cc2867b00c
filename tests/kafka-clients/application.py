"""The audit's application of confluent-kafka. audit/drivers/README.md says how it is used."""

import functools
import json
import os
import sys
import threading

from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaException, Producer, TopicPartition

PRINTING = threading.Lock()


def say(**line):
    with PRINTING:
        print(json.dumps(line), flush=True)


def tell(number, error, saved):
    if error:
        say(id=number, error=str(error))
    else:
        say(id=number, slot=saved.partition(), offset=-1 if saved.offset() is None else saved.offset())


def open_producer(brokers, order):
    settings = {"bootstrap.servers": brokers, "client.id": order["producer"]}
    settings["enable.idempotence"] = order.get("is_idempotent", True)
    if order.get("timeout_ms"):
        settings["message.timeout.ms"] = order["timeout_ms"]
    producer = Producer(settings)

    def poll():
        while True:
            try:
                producer.poll(1)
            except (KafkaException, SystemError) as error:
                print(order["producer"], error, file=sys.stderr)

    threading.Thread(target=poll, daemon=True).start()
    return producer


def write(brokers):
    producers = {}
    for order in map(json.loads, sys.stdin):
        if order["producer"] not in producers:
            producers[order["producer"]] = open_producer(brokers, order)
        producer = producers[order["producer"]]
        if "purge" in order:
            producer.purge(blocking=False)
        for it in order.get("records", []):
            on_delivery = functools.partial(tell, it["id"])
            more = {"partition": it["slot"], "headers": {"key_seq": it["key_seq"]}} if "key_seq" in it else {}
            try:
                producer.produce(
                    it["topic"], bytes.fromhex(it["value"]), it["key"], on_delivery=on_delivery, **more
                )
            except (KafkaException, BufferError) as error:
                on_delivery(error, None)


def read(brokers, topic):
    settings = {"group.id": "unused", "enable.auto.commit": False, "enable.partition.eof": True}
    consumer = Consumer({"bootstrap.servers": brokers, **settings})
    slots = consumer.list_topics(topic).topics[topic].partitions
    ends = {slot: consumer.get_watermark_offsets(TopicPartition(topic, slot))[1] for slot in slots}
    consumer.assign([TopicPartition(topic, slot, OFFSET_BEGINNING) for slot in slots])
    while ends := {slot: end for slot, end in ends.items() if end}:
        for it in consumer.consume(1000, 0.1):
            if not it.error():
                key = it.key() and it.key().decode()
                headers = {name: value.decode() for name, value in it.headers() or ()}
                say(slot=it.partition(), offset=it.offset(), key=key, value=it.value().hex(), **headers)
                if it.offset() + 1 >= ends.get(it.partition(), 0):
                    ends[it.partition()] = 0
            elif it.error().name() == "_PARTITION_EOF" and it.offset() >= ends.get(it.partition(), 0):
                ends[it.partition()] = 0
            else:
                print(it.error(), file=sys.stderr)


if __name__ == "__main__":
    say(note="ready")
    read(sys.argv[1], sys.argv[3]) if sys.argv[2:3] == ["read"] else write(sys.argv[1])
    os._exit(0)
