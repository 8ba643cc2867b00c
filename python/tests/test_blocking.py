import os
import signal
import subprocess
import sys
import threading
import time
from datetime import datetime

import pytest

import tidelog
from cluster import PROGRAM, Cluster


def send_all(client, stream, numbers):
    with client.producer(stream) as producer:
        deliveries = [producer.send(f"van-{n % 10}", str(n)) for n in numbers]
    return [delivery.result() for delivery in deliveries]


def numbers_by_van(batches):
    vans = {}
    for records in batches:
        for record in records:
            vans.setdefault(record.key, []).append(int(record.value))
    return vans


def expected(numbers):
    return {f"van-{van}".encode(): [n for n in numbers if n % 10 == van] for van in range(10)}


def test_a_record_comes_back_as_it_was_sent(client, stream):
    with client.producer(stream) as producer:
        saved = producer.send(b"\xff\x00", "é").result()
    with client.reader(stream, until_end=True) as reader:
        [[record]] = reader
    assert (record.key, record.value, record.key_seq) == (b"\xff\x00", "é".encode(), None)
    assert record.partition == saved.partition and saved.offset in (record.offset, None)
    assert abs(record.saved_at_ms / 1000 - time.time()) < 600


def test_headers_come_back_in_order(client, stream):
    repeated = (("hop", b"\xff"), ("empty", b""), ("hop", None))
    with client.producer(stream) as producer:
        for headers in {"unit": "km"}, repeated, None:
            producer.send("van-7", "", headers=headers)
        with pytest.raises(tidelog.RecordRefused, match="headers"):
            producer.send("van-7", bytes(1 << 20), headers={"unit": "km"}).result()
    with client.reader(stream, until_end=True) as reader:
        assert [it.headers for records in reader for it in records] == [(("unit", b"km"),), repeated, ()]


def test_only_a_record_without_a_key_may_choose_its_hash(client, stream):
    with client.producer(stream) as producer:
        producer.send("", "placed", hash=7).result()
        with pytest.raises(tidelog.RecordRefused, match="would split this key"):
            producer.send("van", "refused", hash=7).result()
    with client.reader(stream, until_end=True) as reader:
        [[record]] = reader
    assert (record.value, record.hash) == (b"placed", 7)


def test_keys_stay_in_order_through_reshards_and_a_dead_node(cluster, client, stream):
    faults = {
        1000: lambda: cluster.split(stream),
        2000: lambda: os.kill(cluster.pids[0], signal.SIGKILL),
        3000: lambda: cluster.merge(stream),
        4000: cluster.up,
    }
    with client.producer(stream) as producer:
        for n in range(5000):
            faults.get(n, lambda: None)()
            producer.send(f"van-{n % 10}", str(n))
    with client.reader(stream, until_end=True) as reader:
        assert numbers_by_van(reader) == expected(range(5000))


def test_callbacks_run_in_order_and_take_their_failures_from_flush(client, stream):
    outcomes = []
    with client.producer(stream) as producer:
        producer.send("van", "x", on_delivery=lambda _: 1 / 0)
        for key in ["van", bytes(65537)] * 200:
            producer.send(key, "x", on_delivery=outcomes.append)
    assert list(map(type, outcomes)) == [tidelog.Saved, tidelog.RecordRefused] * 200


def test_a_checkpoint_resumes_exactly(cluster, client, stream):
    send_all(client, stream, range(100))
    with client.reader(stream) as reader:
        first = reader.read()
        checkpoint = reader.checkpoint()
    cluster.merge(stream)
    send_all(client, stream, range(100, 200))
    with client.reader(stream, start=checkpoint, until_end=True) as reader:
        assert numbers_by_van([first, *reader]) == expected(range(200))


def test_a_read_that_times_out_loses_nothing(client, stream):
    send_all(client, stream, [1])
    with client.reader(stream, start="latest") as reader:
        with pytest.raises(TimeoutError):
            reader.read(timeout=0.1)
        send_all(client, stream, [2])
        assert [record.value for record in reader.read()] == [b"2"]


def test_one_key_is_read_over_a_span_of_time(client, stream):
    times = []
    for numbers in (range(20), range(20, 40), range(40, 60)):
        send_all(client, stream, numbers)
        time.sleep(0.01)
        times.append(datetime.now())
        time.sleep(0.01)
    with client.reader(stream, key="van-3", since=times[0], until=times[1]) as reader:
        assert numbers_by_van(reader) == {b"van-3": [23, 33]}
        checkpoint = reader.checkpoint()
    with client.reader(stream, key="van-3", start=checkpoint, until=times[1]) as reader:
        assert list(reader) == []
    with pytest.raises(tidelog.BadCheckpoint):
        client.reader(stream, key="van-3", start=checkpoint)


def test_readers_and_members_can_want_one_header(client: tidelog.Client, stream: str) -> None:
    with client.producer(stream) as producer:
        for number, kind in enumerate(["fault", "position", "", "fault"]):
            producer.send("van-7", str(number), headers={"kind": kind})
    with client.reader(stream, header=("kind", "fault"), until_end=True) as reader:
        assert numbers_by_van(reader) == {b"van-7": [0, 3]}
    with client.join(stream, "alerts", header=(b"kind", b""), until_end=True) as member:
        assert numbers_by_van(member) == {b"van-7": [2]}
    with pytest.raises(ValueError, match="a name and a value"):
        client.reader(stream, header="k=")


@pytest.mark.parametrize("start", ["latest", datetime(2026, 1, 2)])
def test_since_does_not_override_a_start(client: tidelog.Client, stream: str, start: str | datetime) -> None:
    with pytest.raises(ValueError, match="not both"):
        client.reader(stream, start=start, since=datetime(2026, 1, 1))


def test_a_key_seq_is_stored_once_whoever_sends_it(client, stream):
    for _ in range(2):
        with client.producer(stream) as producer:
            producer.send("van", "x", key_seq=5).result()
            with pytest.raises(tidelog.OutOfSequence, match="expected 6") as refused:
                producer.send("van", "x", key_seq=7).result()
            assert refused.value.expected == 6
    with client.reader(stream, until_end=True) as reader:
        assert [record.key_seq for records in reader for record in records] == [5]
    assert (client.last_key_seq(stream, "van"), client.last_key_seq(stream, "other")) == (5, None)


def test_an_outage_fills_the_buffer_and_passes_deadlines(cluster, stream):
    with tidelog.Client(buffer_bytes=1000).producer(stream) as producer:
        with cluster.paused():
            hurried, patient = producer.send("a", "x", deadline=0.3), producer.send("b", bytes(1000))
            blocked = threading.Thread(target=producer.send, args=("c", "x"))
            blocked.start()
            with pytest.raises((tidelog.OutcomeUnknown, tidelog.RecordRefused), match="deadline"):
                hurried.result()
            with pytest.raises(tidelog.Timeout):
                patient.result(timeout=0.1)
            assert blocked.is_alive()
        blocked.join()
        assert patient.result() == patient.result()


def test_a_member_that_leaves_is_followed_without_repeats(client, stream):
    send_all(client, stream, range(100))
    with client.join(stream, "alerts") as member:
        gained = member.next_event()
        assert gained.hashes == tidelog.ALL_HASHES and list(member.checkpoints()) == [gained.hashes]
        first = member.next_event()
    with client.join(stream, "alerts", until_end=True) as member:
        assert numbers_by_van([first, *member]) == expected(range(100))


def test_an_exception_does_not_commit_the_batch_in_hand(client, stream):
    send_all(client, stream, range(100))
    with pytest.raises(ZeroDivisionError), client.join(stream, "alerts") as member:
        for _ in member:
            raise ZeroDivisionError
    with client.join(stream, "alerts", until_end=True) as member:
        assert numbers_by_van(member) == expected(range(100))


def test_a_member_can_start_from_a_place_that_the_sink_stored(client, stream):
    send_all(client, stream, range(100))
    with client.reader(stream, start="latest") as reader:
        stored = reader.checkpoint()
    send_all(client, stream, range(100, 200))
    with client.join(stream, "alerts", until_end=True) as member:
        assert isinstance(member.next_event(), tidelog.Gained)
        member.start_from(stored)
        assert numbers_by_van(member) == expected(range(100, 200))


def test_mistakes_get_exceptions_that_name_them(client, stream):
    for open_it in (client.producer, client.reader, lambda name: client.join(name, "alerts")):
        with pytest.raises(tidelog.StreamNotFound, match="missing"):
            open_it("missing")
    with pytest.raises(tidelog.StreamExists):
        client.create_stream(stream)
    with pytest.raises(tidelog.BadCheckpoint):
        client.reader(stream, start="tl1_nonsense")
    with client.producer(stream) as producer:
        with pytest.raises(tidelog.RecordRefused, match="1 MiB"):
            producer.send("van", bytes(2**20 + 1)).result()
        with pytest.raises(TypeError):
            producer.send("van", 7)
    with pytest.raises(tidelog.Closed):
        producer.send("van", "x")
    with client.reader(stream) as reader:
        client.delete_stream(stream)
        with pytest.raises(tidelog.StreamNotFound):
            reader.read()


def test_a_wrong_address_is_reported():
    with pytest.raises(ValueError, match="HOST:PORT"):
        tidelog.Client("localhost")
    client = tidelog.Client("127.0.0.1:1", timeout=0.3)
    for open_it in (client.producer, client.reader):
        with pytest.raises(tidelog.Timeout, match="127.0.0.1:1"):
            open_it("readings")


def test_a_secured_cluster_needs_credentials(tmp_path, monkeypatch):
    subprocess.run([PROGRAM, "certs", "--dir", tmp_path, "--hosts", "127.0.0.1"], check=True)
    secured = Cluster(tmp_path / "cluster", f"--identity={tmp_path / 'node-127.0.0.1.toml'}")
    try:
        with monkeypatch.context() as environment:
            environment.setenv("TIDELOG_CREDENTIALS", str(tmp_path / "admin.toml"))
            addresses = secured.up()
        client = tidelog.Client(addresses, credentials=tmp_path / "admin.toml")
        client.create_stream("readings")
        send_all(client, "readings", range(10))
        with pytest.raises(tidelog.AccessDenied):
            tidelog.Client(addresses).producer("readings")
    finally:
        secured.down()


BLOCKING_WAIT = """
with tidelog.Client().reader(stream) as reader:
    print(flush=True)
    reader.read()
"""
ASYNCIO_WAIT = """
async def main():
    async with await tidelog.aio.Client().reader(stream) as reader:
        print(flush=True)
        await reader.read()
asyncio.run(main())
"""


@pytest.mark.parametrize("wait", [BLOCKING_WAIT, ASYNCIO_WAIT], ids=["blocking", "asyncio"])
def test_ctrl_c_ends_a_wait(stream, wait):
    # A shell starts background jobs with SIGINT ignored, and this test may be one.
    setup = "import asyncio, signal, tidelog; signal.signal(signal.SIGINT, signal.default_int_handler)"
    program = f"{setup}; stream = {stream!r}{wait}"
    child = subprocess.Popen([sys.executable, "-c", program], stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    try:
        child.stdout.readline()
        time.sleep(0.2)
        child.send_signal(signal.SIGINT)
        assert child.communicate(timeout=30)[1].rstrip().endswith(b"KeyboardInterrupt")
    finally:
        child.kill()


def test_a_start_within_a_records_millisecond_does_not_skip_it(client, stream):
    with client.producer(stream) as producer:
        producer.send("van", "x")
    with client.reader(stream) as reader:
        (record,) = reader.read()
    start = datetime.fromtimestamp((record.saved_at_ms + 0.9) / 1000)
    with client.reader(stream, start=start, until_end=True) as reader:
        assert reader.read() == [record]


def test_a_record_that_may_not_be_first_is_refused_until_its_key_has_one(client, stream):
    with client.producer(stream) as one, client.producer(stream) as other:
        with pytest.raises(tidelog.RecordRefused):
            other.send("van", "1", key_seq=1, may_be_first=False).result()
        one.send("van", "0", key_seq=0).result()
        other.send("van", "1", key_seq=1, may_be_first=False).result()


def test_a_block_that_ends_by_exiting_with_success_does_not_hide_a_failed_record(client, stream, caplog):
    with pytest.raises(tidelog.RecordRefused), client.producer(stream) as producer:
        producer.send("van", bytes(2**20 + 1))
        raise SystemExit
    with pytest.raises(SystemExit), client.producer(stream) as producer:
        producer.send("van", bytes(2**20 + 1))
        raise SystemExit(3)
    assert "while the producer was closed" in caplog.text


def test_a_first_reading_that_is_too_large_is_not_passed_by_the_next(client, stream):
    with client.producer(stream) as producer:
        for key_seq, value in [(1, bytes(2**20 + 1)), (2, "second")]:
            with pytest.raises(tidelog.RecordRefused):
                producer.send("van", value, key_seq=key_seq).result()
        for key_seq in (1, 2):
            producer.send("van", "again", key_seq=key_seq).result()


def test_a_record_names_its_predecessor_and_is_told_if_it_is_a_stray(client, stream):
    with client.producer(stream) as producer:
        assert not producer.send("van", "a", key_seq=1, key_seq_after="none").result().stray
        with pytest.raises(tidelog.OutOfSequence):
            producer.send("van", "c", key_seq=9, key_seq_after=5).result()
        assert producer.send("van", "c", key_seq=9, key_seq_after=1).result().offset == 1
        again = [producer.send("van", value, key_seq=9).result() for value in "cd"]
        assert [it.stray for it in again] == [False, True]
        # A flush does not take it for a failure.
        producer.send("van", "e", key_seq=9)
        with pytest.raises(ValueError, match="key_seq_after"):
            producer.send("van", "f", key_seq=10, key_seq_after="nine")
    with client.reader(stream, until_end=True) as reader:
        assert [it.value for records in reader for it in records] == [b"a", b"c"]
