"""A member of a group in kafka-python: `python_member.py TIMEOUT_MS BROKERS TOPIC GROUP POLICY [PAUSE]`."""

import sys
import time

from kafka import KafkaConsumer

timeout_ms, brokers, topic, group, policy, *pause = sys.argv[1:]
member = KafkaConsumer(topic, bootstrap_servers=brokers, group_id=group, auto_offset_reset=policy)
while True:
    for records in member.poll(int(timeout_ms)).values():
        for it in records:
            print(it.partition, it.offset, it.key.decode(), it.value.decode(), flush=True)
    time.sleep(float(*pause))
