"""Signals, time-outs, cancellation and concurrent callers lose, double and reorder nothing."""

import _thread
import asyncio
import contextlib
import functools
import itertools
import pickle
import random
import signal
import subprocess
import sys
import textwrap
import threading

import pytest

import tidelog
from tidelog import aio

TOO_BIG = bytes(2**20 + 1)


def stored(client, stream):
    with client.reader(stream, until_end=True) as reader:
        return [record.value for records in reader for record in records]


class Interrupt(BaseException):
    pass


@contextlib.contextmanager
def interrupts():
    """Raises `Interrupt` from a signal at random moments, whenever the package's own code is running."""

    def strike(_, frame):
        if frame.f_globals["__name__"].startswith("tidelog."):
            raise Interrupt

    def aim():
        while not done.wait(random.uniform(0, 0.002)):
            signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)

    done, aimer = threading.Event(), threading.Thread(target=aim)
    signal.signal(signal.SIGUSR1, strike)
    aimer.start()
    try:
        yield
    finally:
        done.set()
        aimer.join()


@contextlib.contextmanager
def trickle(client, stream, count):
    def write():
        with client.producer(stream) as producer:
            for n in range(count):
                producer.send("van", str(n)).result()
            producer.send("van", "end")

    writer = threading.Thread(target=write)
    writer.start()
    yield
    writer.join()


@pytest.mark.parametrize("in_group", [False, True], ids=["alone", "in a group"])
def test_an_interrupted_read_takes_no_records(client, stream, in_group):
    values, start, struck = [], "earliest", 0
    with trickle(client, stream, 300):
        while b"end" not in values:
            with client.join(stream, "g") if in_group else client.reader(stream, start=start) as reader:
                batches = iter(reader)
                with interrupts():
                    for _ in range(30):
                        try:
                            for records in batches:
                                values += [record.value for record in records]
                        except Interrupt:
                            struck += 1
                start = None if in_group else reader.checkpoint()
    assert values == [str(n).encode() for n in range(300)] + [b"end"] and struck


def test_a_send_during_a_flush_comes_before_one_after_it(client, stream):
    async def main():
        async with await aio.Client().producer(stream) as producer:
            numbers = itertools.count()

            async def send():
                await producer.send("van", str(next(numbers)))

            for _ in range(100):
                await send()
                during = asyncio.create_task(send())
                await producer.flush()
                await send()
                await during

    asyncio.run(main())
    assert stored(client, stream) == [str(n).encode() for n in range(300)]


def test_a_close_that_timed_out_can_be_waited_for_again(cluster, client, stream):
    with client.producer(stream) as producer:
        with cluster.paused():
            for _ in range(10_000):
                producer.send("van", bytes(1000))
            for _ in range(2):
                with pytest.raises(tidelog.Timeout):
                    producer.close(timeout=0.1)
            with pytest.raises(tidelog.Closed):
                producer.send("van", "x")
    assert len(stored(client, stream)) == 10_000


def test_a_close_that_was_cancelled_can_be_waited_for_again(cluster, client, stream):
    async def main():
        producer = await aio.Client().producer(stream)
        with cluster.paused():
            await producer.send("van", "x")
            for _ in range(2):
                with pytest.raises(asyncio.TimeoutError):
                    await asyncio.wait_for(producer.close(), 0.1)
        await producer.close()

    asyncio.run(main())
    assert stored(client, stream) == [b"x"]


def test_flush_and_close_raise_the_failures_that_nobody_has_seen(client, stream):
    with pytest.raises(tidelog.RecordRefused, match="1 refused"), client.producer(stream) as producer:
        producer.send("van", TOO_BIG)
        with pytest.raises(tidelog.RecordRefused, match="1 MiB"):
            producer.flush()
        with pytest.raises(tidelog.RecordRefused):
            producer.send("van", TOO_BIG).result()
        producer.flush()
        producer.send("van", TOO_BIG)
    with pytest.raises(tidelog.RecordRefused):
        producer.close()


def test_closing_an_abandoned_producer_is_no_success(cluster, client, stream):
    with client.producer(stream) as producer, cluster.paused():
        producer.send("van", "x")
        producer.abandon()
    with pytest.raises(tidelog.OutcomeUnknown):
        producer.close()


def test_a_producer_that_is_dropped_with_records_on_their_way_warns(cluster, client, stream, capfd):
    producer = client.producer(stream)
    producer.send("van", "x")
    producer.flush()
    del producer
    assert not capfd.readouterr().err

    producer = client.producer(stream)
    with cluster.paused():
        producer.send("van", "y")
        del producer
    assert "may not be stored" in capfd.readouterr().err


def test_a_leave_that_timed_out_can_be_waited_for_again(cluster, stream):
    # The last test's pause may have left its coordinator to be elected.
    tidelog.Client(timeout=60).join(stream, "g").leave()
    member = tidelog.Client(timeout=3).join(stream, "g")
    with cluster.paused():
        for _ in range(2):
            with pytest.raises(tidelog.Timeout):
                member.leave()
    member.abandon()


def test_a_close_waits_until_a_record_that_was_given_up_cannot_come_late(cluster, client, stream, capfd):
    producer = client.producer(stream)
    producer.send("van", "first").result()
    with cluster.paused():
        with pytest.raises(tidelog.OutcomeUnknown):
            producer.send("van", "in doubt", deadline=0.5).result()
        with pytest.raises(tidelog.Timeout):
            producer.close(timeout=0.1)
        producer.close()
    assert "still in doubt" in capfd.readouterr().err


@pytest.mark.parametrize("in_group", [False, True], ids=["alone", "in a group"])
def test_a_signal_while_a_batchs_rows_are_freed_takes_no_records(client, stream, in_group, monkeypatch):
    """The signal comes from C, so that no Python code can notice it before the read does."""

    class Tripwire:
        __del__ = staticmethod(functools.partial(_thread.interrupt_main, signal.SIGUSR1))

    def as_records(rows):
        records = original(rows)
        rows.append(Tripwire())
        monkeypatch.undo()
        return records

    def strike(*_):
        raise Interrupt

    with client.producer(stream) as producer:
        producer.send("van", "x")
    signal.signal(signal.SIGUSR1, strike)
    original = tidelog._common.as_records
    for module in (tidelog._common, tidelog.blocking):
        monkeypatch.setattr(module, "as_records", as_records)
    reader = client.join(stream, "g", until_end=True) if in_group else client.reader(stream, until_end=True)
    with reader:
        with pytest.raises(Interrupt):
            next(iter(reader))
        assert [record.value for records in reader for record in records] == [b"x"]


def run_apart(script, stream):
    """A program that hangs must not take the tests with it."""
    subprocess.run([sys.executable, "-c", textwrap.dedent(script), stream], check=True, timeout=120)


def test_a_signal_handler_can_close_a_producer_whose_send_is_waiting(client, stream):
    script = """
        import signal, sys, tidelog
        for _ in range(10):
            producer = tidelog.Client(buffer_bytes=1).producer(sys.argv[1])
            signal.signal(signal.SIGALRM, lambda *_: producer.close())
            signal.setitimer(signal.ITIMER_REAL, 0.05)
            try:
                while True:
                    producer.send("van", "x")
            except tidelog.Closed:
                pass
    """
    run_apart(script, stream)


def test_a_signal_handler_can_close_a_producer_at_any_step_of_a_send_with_a_callback(client, stream):
    script = """
        import itertools, sys, tidelog
        client = tidelog.Client()
        for step in itertools.count():
            producer, steps, outcomes = client.producer(sys.argv[1]), itertools.count(), []
            def trace(frame, event, _):
                if event == "line" and next(steps) == step:
                    producer.close(timeout=20)
                return trace
            sys.settrace(trace)
            try:
                producer.send("van", "x", on_delivery=outcomes.append)
            except tidelog.Closed:
                outcomes.append(None)
            sys.settrace(None)
            producer.close(timeout=20)
            assert len(outcomes) == 1
            if next(steps) <= step:
                break
    """
    run_apart(script, stream)


def test_a_signal_handler_can_close_a_producer_whose_callback_waits_behind_a_result(client, stream):
    script = """
        import signal, sys, tidelog
        for _ in range(20):
            producer = tidelog.Client().producer(sys.argv[1])
            signal.signal(signal.SIGALRM, lambda *_: producer.close(timeout=20))
            signal.setitimer(signal.ITIMER_REAL, 0.05)
            try:
                while True:
                    producer.send("van", "x", on_delivery=lambda _: None).result()
            except tidelog.Closed:
                pass
    """
    run_apart(script, stream)


def test_a_program_that_ends_with_callbacks_due_is_warned(client, stream):
    script = """
        import sys, threading, tidelog
        producer = tidelog.Client().producer(sys.argv[1])
        producer.send("van", "first", on_delivery=lambda _: threading.Event().wait())
        producer.send("van", "second", on_delivery=print)
    """
    command = [sys.executable, "-c", textwrap.dedent(script), stream]
    assert "may not be stored" in subprocess.run(command, capture_output=True, text=True, timeout=120).stderr


@pytest.mark.parametrize("leaves", [True, False], ids=["leave", "commit"])
def test_a_signal_handler_can_use_a_member_whose_read_is_waiting(client, stream, leaves):
    def handle(*_):
        member.leave() if leaves else member.commit()
        with client.producer(stream) as producer:
            producer.send("van", "second")

    with client.producer(stream) as producer:
        producer.send("van", "first")
    signal.signal(signal.SIGUSR1, handle)
    aimer = threading.Timer(0.5, signal.pthread_kill, (threading.main_thread().ident, signal.SIGUSR1))
    with client.join(stream, "group") as member:
        assert [record.value for record in next(iter(member))] == [b"first"]
        aimer.start()
        if leaves:
            with pytest.raises(tidelog.Closed):
                next(iter(member))
        else:
            assert [record.value for record in next(iter(member))] == [b"second"]
    aimer.join()
    with client.join(stream, "group", until_end=True) as member:
        assert [record.value for records in member for record in records] == [b"second"] * leaves


@pytest.mark.parametrize("in_group", [False, True], ids=["alone", "in a group"])
def test_a_signal_between_a_reads_return_and_its_caller_takes_no_records(client, stream, in_group):
    """The interpreter frees the arguments of `next` just before it looks for signals."""

    class Tripwire:
        __del__ = staticmethod(functools.partial(_thread.interrupt_main, signal.SIGUSR1))

    def strike(*_):
        raise Interrupt

    with client.producer(stream) as producer:
        producer.send("van", "x")
    signal.signal(signal.SIGUSR1, strike)
    reader = client.join(stream, "g", until_end=True) if in_group else client.reader(stream, until_end=True)
    with reader:
        with pytest.raises(Interrupt):
            next(iter(reader), Tripwire())
        # One that has reached the caller stays taken, though an exception then drops it.
        with pytest.raises(ZeroDivisionError):
            print(next(iter(reader)), 1 / 0)
        assert list(reader) == []


def test_a_batch_can_be_pickled(client, stream):
    with client.producer(stream) as producer:
        producer.send("van", "x")
    with client.reader(stream) as reader:
        records = reader.read()
    assert pickle.loads(pickle.dumps(records)) == records


def test_a_forked_child_leaves_its_parents_producer_alone(client, stream, capfd):
    script = """
        import os, sys, tidelog
        producer = tidelog.Client().producer(sys.argv[1])
        for _ in range(20):
            for n in range(2000):
                producer.send(str(n), "x")
            if os.fork() == 0:
                sys.exit()
            os.wait()
        producer.close()
    """
    run_apart(script, stream)
    assert "may not be stored" not in capfd.readouterr().err
