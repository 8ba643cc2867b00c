"""librdkafka's copier. test_transactions.py says what it does."""

import itertools
import sys

from confluent_kafka import Consumer, Producer, TopicPartition

servers, source, target = sys.argv[1:]
common = {"bootstrap.servers": servers, "reconnect.backoff.max.ms": 1000}
producer = Producer(common | {"transactional.id": target, "partitioner": "murmur2_random"})
group = {"group.id": target, "group.instance.id": "only"}
consumer = Consumer(common | group | {"auto.offset.reset": "earliest", "enable.auto.commit": False})
producer.init_transactions()
consumer.subscribe([source])

rounds = itertools.count(1)
while True:
    if not (records := [it for it in consumer.consume(500, 0.05) if not it.error()]):
        continue
    producer.begin_transaction()
    for record in records:
        producer.produce(target, record.value(), record.key())
    ends = {it.partition(): it.offset() + 1 for it in records}
    offsets = [TopicPartition(source, *it) for it in ends.items()]
    producer.send_offsets_to_transaction(offsets, consumer.consumer_group_metadata())
    if next(rounds) % 4:
        producer.commit_transaction()
        print("committed", flush=True)
    else:
        producer.flush()
        producer.abort_transaction()
        for start in {it.partition(): it.offset() for it in reversed(records)}.items():
            consumer.seek(TopicPartition(source, *start))
        print("aborted", flush=True)
