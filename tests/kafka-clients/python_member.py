"""A member of a group in kafka-python: `python_member.py BROKERS TOPIC GROUP POLICY`."""

import sys

from kafka import KafkaConsumer

brokers, topic, group, policy = sys.argv[1:]
for it in KafkaConsumer(topic, bootstrap_servers=brokers, group_id=group, auto_offset_reset=policy):
    print(it.partition, it.offset, it.key.decode(), it.value.decode(), flush=True)
