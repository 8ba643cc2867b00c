import asyncio
import collections
import contextlib
import itertools

import pytest

import tidelog
from cluster import Cluster
from tidelog import aio


def test_many_tasks_share_a_producer_with_a_small_buffer(stream):
    async def drive(producer, van):
        await asyncio.gather(*[await producer.send(van, str(n)) for n in range(20)])

    async def main():
        client, vans = aio.Client(buffer_bytes=10_000), {f"van-{n}".encode(): [] for n in range(100)}
        async with await client.producer(stream) as producer:
            await asyncio.gather(*(drive(producer, van) for van in vans))
            with pytest.raises(tidelog.RecordRefused):
                await (await producer.send(bytes(65_537), "x"))
        async with await client.reader(stream, until_end=True) as reader:
            async for records in reader:
                for record in records:
                    vans[record.key].append(int(record.value))
        assert all(numbers == list(range(20)) for numbers in vans.values())

    asyncio.run(main())


def test_cancelled_reads_lose_nothing(stream):
    async def write(client, cancellations):
        async with await client.producer(stream) as producer:
            for n in range(200):
                # A writer that ran ahead would leave no read waiting, to be cancelled.
                await cancellations.acquire()
                await (await producer.send("van", str(n)))

    async def main():
        client, numbers, cancellations = aio.Client(), [], asyncio.Semaphore(0)
        async with await client.reader(stream) as reader:
            writing = asyncio.create_task(write(client, cancellations))
            while len(numbers) < 200:
                read = asyncio.create_task(reader.read())
                await asyncio.sleep(0.001)
                if read.cancel():
                    cancellations.release()
                with contextlib.suppress(asyncio.CancelledError):
                    numbers += [int(record.value) for record in await read]
        await writing
        assert numbers == list(range(200))

    asyncio.run(main())


def test_members_share_a_stream_without_repeats(stream):
    async def consume(client, seen):
        async with await client.join(stream, "routes", until_end=True, auto_commit=False) as member:
            async for records in member:
                seen += [int(record.value) for record in records]
                await member.commit()

    async def main():
        client, seen = aio.Client(), []
        async with await client.producer(stream) as producer:
            for n in range(1000):
                await producer.send(f"van-{n}", str(n))
        await asyncio.gather(*(consume(client, seen) for _ in range(3)))
        assert sorted(seen) == list(range(1000))

    asyncio.run(main())


def test_a_loop_of_sends_lets_other_tasks_run(stream):
    async def main():
        sent, sent_at_each_turn = [], [0]

        async def watch():
            while True:
                await asyncio.sleep(0)
                sent_at_each_turn.append(len(sent))

        async with await aio.Client().producer(stream) as producer:
            watcher = asyncio.create_task(watch())
            for _ in range(5000):
                sent.append(await producer.send("van", "x"))
        watcher.cancel()
        assert max(later - earlier for earlier, later in itertools.pairwise(sent_at_each_turn)) < 500

    asyncio.run(main())


def test_callbacks_have_run_by_the_end_of_the_block(stream):
    async def main():
        outcomes = []
        async with await aio.Client().producer(stream) as producer:
            for key in ["van", bytes(65537)] * 200:
                await producer.send(key, "x", on_delivery=outcomes.append)
        assert collections.Counter(map(type, outcomes)) == {tidelog.Saved: 200, tidelog.RecordRefused: 200}
        assert len((await aio.Client().describe_stream(stream)).partitions) == 2

    asyncio.run(main())


def test_a_coroutine_is_refused_as_a_callback(stream):
    async def callback(outcome):
        pass

    async def main():
        async with await aio.Client().producer(stream) as producer:
            with pytest.raises(TypeError, match="plain function"):
                await producer.send("van", "x", on_delivery=callback)

    asyncio.run(main())
    with tidelog.Client().producer(stream) as producer, pytest.raises(TypeError, match="plain function"):
        producer.send("van", "x", on_delivery=callback)


async def let_it_wait(read: asyncio.Task[object]) -> None:
    for _ in range(5):
        await asyncio.sleep(0)
    assert not read.done()


def test_another_task_may_close_a_reader_that_is_waiting(stream: str) -> None:
    async def main() -> None:
        reader = await aio.Client().reader(stream)
        await let_it_wait(read := asyncio.create_task(reader.read()))
        with pytest.raises(RuntimeError, match="another thread or task"):
            await reader.read()
        reader.close()
        with pytest.raises(tidelog.Closed):
            await read

    asyncio.run(main())


def test_another_task_may_commit_and_leave_while_a_member_is_waiting(stream: str) -> None:
    async def main() -> None:
        client = aio.Client()
        member = await client.join(stream, "billing", auto_commit=False)
        async with await client.producer(stream) as producer:
            await (await producer.send("van", "committed"))
            assert [it.value for it in await anext(member)] == [b"committed"]
            await let_it_wait(read := asyncio.create_task(member.__anext__()))
            await member.commit()
            await (await producer.send("van", "only read"))
        assert [it.value for it in await read] == [b"only read"]
        await let_it_wait(read := asyncio.create_task(member.__anext__()))
        await member.leave()
        with pytest.raises(tidelog.Closed):
            await read
        async with await client.join(stream, "billing") as successor:
            assert [it.value for it in await anext(successor)] == [b"only read"]

    asyncio.run(main())


def test_a_member_can_be_abandoned_during_another_tasks_commit(stream: str, cluster: Cluster) -> None:
    async def main() -> None:
        client = aio.Client()
        async with await client.producer(stream) as producer:
            await (await producer.send("van", "1"))
        member = await client.join(stream, "billing", auto_commit=False)
        await anext(member)
        with cluster.paused():
            await let_it_wait(commit := asyncio.create_task(member.commit()))
            member.abandon()
            with pytest.raises(tidelog.Closed):
                await commit

    asyncio.run(main())


@pytest.mark.parametrize("in_a_task", [False, True])
def test_a_commit_covers_no_batch_that_another_task_gets_after_the_call(stream: str, in_a_task: bool) -> None:
    async def main() -> None:
        client = aio.Client()
        member = await client.join(stream, "billing", auto_commit=False)
        await let_it_wait(read := asyncio.create_task(member.__anext__()))
        with tidelog.Client().producer(stream) as producer:
            producer.send("van", "first")
        assert [it.value for it in await read] == [b"first"]
        with tidelog.Client().producer(stream) as producer:
            producer.send("van", "later")
        # The member fetches that record meanwhile, so a read would not have to wait.
        await asyncio.sleep(1)

        earlier = [] if in_a_task else [asyncio.create_task(member.commit())]
        read = asyncio.create_task(member.__anext__())
        # The read is about to begin, or waits for the earlier commit.
        for _ in range(1 + len(earlier)):
            await asyncio.sleep(0)
        await (asyncio.create_task(member.commit()) if in_a_task else member.commit())
        await asyncio.gather(*earlier)
        assert [it.value for it in await read] == [b"later"]
        await member.leave()
        async with await client.join(stream, "billing", until_end=True) as successor:
            assert [it.value async for batch in successor for it in batch] == [b"later"]

    asyncio.run(main())


def test_one_commit_after_another_starves_no_read(stream: str) -> None:
    async def main() -> None:
        with tidelog.Client().producer(stream) as producer:
            producer.send("van", "x")
        async with await aio.Client().join(stream, "billing", auto_commit=False) as member:
            read = asyncio.create_task(member.__anext__())
            asyncio.get_running_loop().call_later(30, read.cancel)
            while not read.done():
                await member.commit()
            assert [it.value for it in await read] == [b"x"]

    asyncio.run(main())


@pytest.mark.parametrize("turns", range(4))
def test_a_commit_covers_no_batch_that_wait_for_has_yet_to_return(stream: str, turns: int) -> None:
    async def main() -> None:
        with tidelog.Client().producer(stream) as producer:
            producer.send("van", "x")
        client, ended, gathered = aio.Client(), [], []
        member = await client.join(stream, "billing", auto_commit=False)

        async def read() -> list[tidelog.Record]:
            records = await member.__anext__()
            ended.append(True)
            return records

        async def gather() -> None:
            gathered.extend(await asyncio.wait_for(read(), 600))

        gathering = asyncio.create_task(gather())
        while not ended and not gathering.done():
            await asyncio.sleep(0)
        for _ in range(turns):
            await asyncio.sleep(0)
        written = [it.value for it in gathered]
        with contextlib.nullcontext() if written else pytest.raises(RuntimeError, match="wait_for"):
            await member.commit()
        await gathering
        await member.leave()
        async with await client.join(stream, "billing", until_end=True) as successor:
            assert written + [it.value async for batch in successor for it in batch] == [b"x"]

    asyncio.run(main())


def test_the_task_that_wait_for_has_returned_a_batch_to_may_commit_at_once(stream: str) -> None:
    async def main() -> None:
        with tidelog.Client().producer(stream) as producer:
            producer.send("van", "x")
        async with await aio.Client().join(stream, "billing", auto_commit=False) as member:
            assert await asyncio.wait_for(asyncio.wait_for(member.__anext__(), 600), 600)
            await member.commit()
        async with await aio.Client().join(stream, "billing", until_end=True) as successor:
            assert not [batch async for batch in successor]

    asyncio.run(main())
