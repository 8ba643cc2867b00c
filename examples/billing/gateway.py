"""Pass vans' readings from standard input to tidelog, and acknowledge each once it is saved.

A gateway keeps nothing, and may die at any moment. The vans then send what was not acknowledged again,
through any gateway, and their own sequence numbers keep it from being stored twice.
"""

import argparse
import json
import queue
import sys
import threading
from typing import Any

import tidelog

Awaited = queue.Queue[tuple[dict[str, Any], tidelog.Delivery] | None]


def acknowledge(awaited: Awaited) -> None:
    for reading, delivery in iter(awaited.get, None):
        answer = {"van": reading["van"], "seq": reading["seq"]}
        try:
            delivery.result()
        except tidelog.TidelogError as error:
            answer["error"] = str(error)
        print(json.dumps(answer), flush=True)


def main(stream: str) -> None:
    awaited: Awaited = queue.Queue(maxsize=10_000)
    acknowledger = threading.Thread(target=acknowledge, args=(awaited,), daemon=True)
    acknowledger.start()
    with tidelog.Client().producer(stream) as producer:
        for reading in map(json.loads, sys.stdin):
            van, metres = reading["van"], str(reading["metres"])
            delivery = producer.send(van, metres, key_seq=reading["seq"], key_seq_after=reading.get("after"))
            awaited.put((reading, delivery))
        awaited.put(None)
        acknowledger.join()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--stream", default="distances")
    main(parser.parse_args().stream)
