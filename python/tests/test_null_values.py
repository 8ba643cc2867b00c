"""Kafka's null value, which deletes a key from a compacted topic."""

import json
import subprocess

import tidelog
from cluster import PROGRAM


def test_a_null_value_is_told_from_an_empty_one_and_copied_as_it_is(
    client: tidelog.Client, stream: str
) -> None:
    def read() -> list[tidelog.Record]:
        with client.reader(stream, until_end=True) as reader:
            return [record for records in reader for record in records]

    lines = [json.dumps({"key": "van", "value": "", "null_value": is_null}) for is_null in (True, False)]
    subprocess.run([PROGRAM, "produce", stream], input="\n".join(lines), text=True, check=True)
    with client.producer(stream) as producer:
        for record in read():
            producer.send(record.key, record.value)
    assert [(it.value, it.null_value) for it in read()] == [(b"", True), (b"", False)] * 2
