"""The recipes of docs/python.md, with threads, short time-outs and a rain of Ctrl-C."""

import json
import queue
import random
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import common
import tidelog
from common import FAILURES, Told, patience_s, say

CUT_SHORT = object()
is_interruptible = False


def on_ctrl_c(_, frame):
    """Raises only inside the package. In our own code it would be for us to keep what a call has returned."""
    global is_interruptible
    if is_interruptible and frame.f_code.co_filename != __file__:
        is_interruptible = False
        raise KeyboardInterrupt


def impatiently(call, *args, **options):
    """Only for the main thread, which is the one that gets signals."""
    global is_interruptible
    try:
        is_interruptible = True
        return call(*args, **options)
    except (KeyboardInterrupt, tidelog.Timeout):
        Told.cut_short += 1
        return CUT_SHORT
    finally:
        is_interruptible = False


def patiently(call, *args, **options):
    while True:
        try:
            return call(*args, **options)
        except tidelog.Timeout:
            pass


def first_batch(source):
    for records in source:
        return records


def next_batch(source, read):
    """By iteration, which only Ctrl-C ends, or with a time-out."""
    return impatiently(first_batch, source) if random.random() < 0.5 else impatiently(read, timeout=patience_s())


def produce(client, args):
    """Threads share the producer, each with keys of its own. Another flushes all the while."""
    with patiently(client.producer, args.stream) as producer, ThreadPoolExecutor(1) as answers:
        callers = [ThreadPoolExecutor(1) for _ in range(common.CALLERS)]
        threading.Thread(target=flush_for_ever, args=(producer,), daemon=True).start()
        answered = queue.SimpleQueue()

        def send(line, reading):
            answered.put(answers.submit(answer, line, producer.send(**reading, deadline=args.deadline)))

        for line, reading in enumerate(map(json.loads, sys.stdin)):
            if "key_seq" in reading:  # Only such a one is safe to send again after Ctrl-C.
                while (delivery := impatiently(producer.send, **reading)) is CUT_SHORT:
                    pass
                answered.put(answers.submit(answer, line, delivery))
            else:
                answered.put(callers[hash(reading["key"]) % common.CALLERS].submit(send, line, reading))
        for caller in callers:
            caller.shutdown()
        while not answered.empty():
            answered.get().result()


def produce_with_callbacks(client, args):
    """It exits as soon as `close` returns, so a callback that was not waited for leaves its line unanswered."""
    producer = patiently(client.producer, args.stream)
    for line, reading in enumerate(map(json.loads, sys.stdin)):
        producer.send(**reading, on_delivery=partial(common.answer, line))
    while impatiently(producer.close, timeout=patience_s()) is CUT_SHORT:
        pass


def answer(line, delivery):
    try:
        common.answer(line, patiently(delivery.result, timeout=0.02))
    except FAILURES as failure:
        common.answer(line, failure)


def flush_for_ever(producer):
    while True:
        time.sleep(0.03)
        try:
            producer.flush(timeout=patience_s())
        except (*FAILURES, tidelog.Timeout):
            pass
        except tidelog.Closed:
            return


def load(client, args):
    """Drops every delivery, and trusts `flush` and `close`."""
    producer, readings = patiently(client.producer, args.stream), list(map(json.loads, sys.stdin))
    for chunk, through in common.chunks(readings):
        for reading in chunk:
            producer.send(**reading)
        wait, failed = producer.close if through == len(readings) else producer.flush, False
        try:
            while impatiently(wait, timeout=patience_s()) is CUT_SHORT:
                pass
        except FAILURES:
            failed = True
        say({"note": "flushed", "through": through, "failed": failed})


def read(client, args):
    with patiently(client.reader, args.stream, **common.reader_options(args)) as reader:
        while True:
            say({"checkpoint": reader.checkpoint()})  # After a read that was cut short too.
            if Told.to_stop or (records := next_batch(reader, reader.read)) is None:
                return
            if records is not CUT_SHORT:
                say(*common.lines_of(records))


def join(client, args):
    return patiently(client.join, args.stream, args.group, until_end=args.until_end, auto_commit=not args.manual)


def share(client, args):
    output = common.Output(args)
    with join(client, args) as member:
        while not Told.to_stop:
            if args.manual and not args.never_commit:  # Iteration would pass over `Lost`.
                event = impatiently(member.next_event, timeout=patience_s())
            else:
                event = next_batch(member, member.next_event)
            if event is None:
                break
            output.take(event)
            commit(member, output.write())
        commit(member, output.write(is_last=True))


def commit(member, count):
    try:
        if count:
            if impatiently(member.commit) is CUT_SHORT:
                patiently(member.commit)
            say({"note": "committed", "count": count})
    except tidelog.Replaced:
        say({"note": "replaced"})


def count(client, args):
    """The exactly-once recipe. Each question to the harness is one transaction."""

    def ask(question):
        say(question)
        return json.loads(sys.stdin.readline())

    with join(client, args) as member:
        while not Told.to_stop and (event := impatiently(member.next_event, timeout=patience_s())) is not None:
            if isinstance(event, tidelog.Gained):
                fence = event.fence
                for token in ask(common.claim(event)):
                    member.start_from(token)
            elif isinstance(event, list):
                ask({"note": "holding"})
                ask(common.addition(member, fence, event))


if __name__ == "__main__":
    signal.signal(signal.SIGINT, on_ctrl_c)
    signal.signal(signal.SIGTERM, lambda *_: setattr(Told, "to_stop", True))
    signal.signal(signal.SIGUSR1, lambda *_: setattr(Told, "to_fail", True))
    args = common.arguments()
    common.run(lambda: globals()[args.recipe](tidelog.Client(), args))
