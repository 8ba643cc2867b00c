import datetime
import time

import pytest

import tidelog


def values(batches):
    with batches:
        return sorted(record.value for records in batches for record in records)


def test_settings_that_are_not_named_are_kept(client):
    client.create_stream("configured", 2, autoscale=(2, 8), retention=86_400)
    client.configure_stream("configured", partition_rate=500, retention=None)
    settings = client.describe_stream("configured").settings
    names = ["autoscale", "partition_rate", "merge_delay", "retention", "replicas"]
    assert [settings[name] for name in names] == [(2, 8), 500, 600, None, 3]
    assert "configured" in client.streams()
    with pytest.raises(TypeError, match="retension"):
        client.configure_stream("configured", retension=60)
    with pytest.raises(TypeError, match="`retention` cannot be '30d'"):
        client.configure_stream("configured", retention="30d")
    with pytest.raises(ValueError, match="autoscale"):
        client.create_stream("unscaled", partition_rate=500)


def test_a_split_and_a_merge_show_in_the_lineage(client, stream):
    left, right = client.describe_stream(stream).partitions
    [merged] = client.merge(stream, left.id, right.id)
    children = client.split(stream, merged, at=1 << 60)
    assert [it.hashes.first for it in client.describe_stream(stream).partitions] == [0, 1 << 60]
    [middle] = (it for it in client.describe_stream(stream, lineage=True).partitions if it.id == merged)
    assert (middle.parents, middle.children, middle.end_offset) == ([left.id, right.id], children, 0)


def test_a_time_to_come_is_refused_only_for_a_new_group(client, stream):
    tomorrow = datetime.datetime.now() + datetime.timedelta(days=1)
    with pytest.raises(ValueError, match="yet to come"):
        client.join(stream, "g", start=tomorrow)
    client.reset_group(stream, "g", "earliest")
    with client.join(stream, "g", start=tomorrow, until_end=True) as member:
        assert values(member) == []


def test_a_reader_and_a_group_start_from_a_time(client, stream):
    with client.producer(stream) as producer:
        producer.send("van", "early").result()
        time.sleep(0.01)
        between = datetime.datetime.now()
        time.sleep(0.01)
        producer.send("van", "late")
    assert values(client.reader(stream, start=between, until_end=True)) == [b"late"]
    assert values(client.reader(stream, start="start", until_end=True)) == [b"early", b"late"]

    client.reset_group(stream, "g", between)
    with client.join(stream, "g", until_end=True) as member:
        assert [share.hashes for share in client.describe_group(stream, "g").members] == [tidelog.ALL_HASHES]
        assert values(member) == [b"late"]
    assert (client.groups(stream), client.describe_group(stream, "g").lag) == (["g"], 0)
    client.delete_group(stream, "g")
    assert client.groups(stream) == []
