"""confluent-kafka, which is librdkafka. programs.py says how it is used."""

import signal
import sys
import threading

from confluent_kafka import Consumer, Producer, TopicPartition


def show(error, it):
    words = (
        ["failed", error] if error else [it.partition(), it.offset(), it.key().decode(), it.value().decode()]
    )
    print(" ".join(map(str, words)), flush=True)


def write(topic, settings):
    producer = Producer(settings)

    def send():
        for line in sys.stdin:
            key, value = line.split()
            producer.produce(topic, value, key, on_delivery=show)

    sender = threading.Thread(target=send)
    sender.start()
    while sender.is_alive() or len(producer):
        producer.poll(0.1)


def read(topic, settings):
    if "group.id" in settings:
        consumer = Consumer(settings)
        consumer.subscribe([topic])
    else:
        consumer = Consumer(settings | {"group.id": "unused", "enable.auto.commit": False})
        slots = consumer.list_topics(topic).topics[topic].partitions
        consumer.assign([TopicPartition(topic, slot, -2) for slot in slots])
    stopped = []
    signal.signal(signal.SIGTERM, lambda *_: stopped.append(True))
    while not stopped:
        if (it := consumer.poll(0.1)) is not None:
            show(it.error(), it)
    consumer.close()


if __name__ == "__main__":
    mode, topic, *settings = sys.argv[1:]
    {"write": write, "read": read}[mode](topic, dict(it.split("=", 1) for it in settings))
