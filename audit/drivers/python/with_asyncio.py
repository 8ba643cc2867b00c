"""The recipes of docs/python.md through `tidelog.aio`, with tasks that are often cancelled."""

import asyncio
import contextlib
import json
import signal
import sys
from functools import partial

import common
import tidelog
import tidelog.aio
from common import FAILURES, Told, patience_s, say

CUT_SHORT = object()


async def impatiently(call):
    """Unlike `wait_for` in some versions of Python, this never drops a result that beat the cancellation."""
    task = asyncio.ensure_future(call)
    await asyncio.wait([task], timeout=patience_s())
    task.cancel()
    try:
        return await task
    except asyncio.CancelledError:
        Told.cut_short += 1
        return CUT_SHORT


async def patiently(call, *args, **options):
    while True:
        with contextlib.suppress(tidelog.Timeout):
            return await call(*args, **options)


async def input_lines():
    lines = asyncio.StreamReader(limit=1 << 26)
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(lines), sys.stdin)
    async for line in lines:
        yield json.loads(line)


async def first_batch(source):
    async for records in source:
        return records


async def has_failed(wait):
    """Calls `flush` or `close` until a call gets to its end."""
    try:
        while await impatiently(wait()) is CUT_SHORT:
            pass
    except FAILURES:
        return True
    return False


async def produce(client, args):
    """A task for each record, started in input order. Another flushes all the while."""

    async def send(line, reading):
        delivery = await producer.send(**reading, deadline=args.deadline)
        try:
            if line % 8 or (saved := await impatiently(delivery)) is CUT_SHORT:
                saved = await delivery
            common.answer(line, saved)
        except FAILURES as failure:
            common.answer(line, failure)

    async def flush_until_done():
        while not is_done:
            await has_failed(producer.flush)
            await asyncio.sleep(0.01)

    async with await patiently(client.producer, args.stream) as producer:
        is_done, flusher, sends = False, asyncio.create_task(flush_until_done()), []
        async for reading in input_lines():
            sends.append(asyncio.create_task(send(len(sends), reading)))
            await asyncio.sleep(0)
        is_done = True
        await asyncio.gather(flusher, *sends)


async def produce_with_callbacks(client, args):
    """It exits as soon as `close` returns, so a callback that was not waited for leaves its line unanswered."""
    producer, line = await patiently(client.producer, args.stream), 0
    async for reading in input_lines():
        await producer.send(**reading, on_delivery=partial(common.answer, line))
        line += 1
    await has_failed(producer.close)


async def load(client, args):
    """Drops every delivery, and trusts `flush` and `close`."""
    producer, readings = await patiently(client.producer, args.stream), [each async for each in input_lines()]
    for chunk, through in common.chunks(readings):
        sends = [producer.send(**reading) for reading in chunk]
        meanwhile = asyncio.create_task(has_failed(producer.flush))
        await asyncio.gather(*sends)
        failed = await meanwhile | await has_failed(producer.close if through == len(readings) else producer.flush)
        say({"note": "flushed", "through": through, "failed": failed})


async def read(client, args):
    async with await patiently(client.reader, args.stream, **common.reader_options(args)) as reader:
        while True:
            say({"checkpoint": reader.checkpoint()})  # After a cancelled read too.
            if Told.to_stop or (records := await impatiently(first_batch(reader))) is None:
                return
            if records is not CUT_SHORT:
                say(*common.lines_of(records))


def join(client, args):
    return patiently(client.join, args.stream, args.group, until_end=args.until_end, auto_commit=not args.manual)


async def share(client, args):
    output = common.Output(args)
    async with await join(client, args) as member:
        while not Told.to_stop:
            must_hear_of_losses = args.manual and not args.never_commit
            if (
                event := await impatiently(member.next_event() if must_hear_of_losses else first_batch(member))
            ) is None:
                break
            output.take(event)
            await commit(member, output.write())
        await commit(member, output.write(is_last=True))


async def commit(member, count):
    try:
        if count:
            if await impatiently(member.commit()) is CUT_SHORT:
                await patiently(member.commit)
            say({"note": "committed", "count": count})
    except tidelog.Replaced:
        say({"note": "replaced"})


async def count(client, args):
    """The exactly-once recipe. Each question to the harness is one transaction."""
    answers = input_lines()

    async def ask(question):
        say(question)
        return await anext(answers)

    async with await join(client, args) as member:
        while not Told.to_stop and (event := await impatiently(member.next_event())) is not None:
            if isinstance(event, tidelog.Gained):
                fence = event.fence
                for token in await ask(common.claim(event)):
                    member.start_from(token)
            elif isinstance(event, list):
                await ask({"note": "holding"})
                await ask(common.addition(member, fence, event))


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: setattr(Told, "to_stop", True))
    signal.signal(signal.SIGUSR1, lambda *_: setattr(Told, "to_fail", True))
    args = common.arguments()
    common.run(lambda: asyncio.run(globals()[args.recipe](tidelog.aio.Client(), args)))
