"""many_readers.py STREAM COUNT reads a stream with so many narrow readers at once, and prints each key's numbers."""

import asyncio
import contextlib
import json
import os
import sys

import tidelog
import tidelog.aio

READERS_PER_CLIENT = 10


async def read(client, stream, hashes, keys):
    reader = None
    while reader is None:
        with contextlib.suppress(tidelog.Timeout):
            reader = await client.reader(stream, hashes=hashes, until_end=True)
    async with reader:
        async for records in reader:
            for record in records:
                keys.setdefault(record.key.decode(), []).append(int(record.value.split()[0]))


async def main(stream, count):
    clients = [tidelog.aio.Client(os.environ["TIDELOG_CLUSTER"]) for _ in range(0, count, READERS_PER_CLIENT)]
    ranges, keys = ([tidelog.HashRange(2**64 * n // count, 2**64 * (n + 1) // count - 1) for n in range(count)], {})
    await asyncio.gather(*(read(clients[n % len(clients)], stream, each, keys) for n, each in enumerate(ranges)))
    print(json.dumps(keys))


asyncio.run(main(sys.argv[1], int(sys.argv[2])))
