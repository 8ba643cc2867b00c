"""Makes, splits and deletes one stream after another, and says how each call ended and what it then finds."""

import itertools
import signal
import sys
import threading

import tidelog
from common import say

client, stop = tidelog.Client(), threading.Event()


def attempt(call, *args):
    try:
        return {"result": call(*args), "error": None}
    except tidelog.TidelogError as error:
        return {"result": None, "error": repr(error)}


signal.signal(signal.SIGTERM, lambda *_: stop.set())
say({"note": "ready"})
for name in (f"{sys.argv[1]}-{n}" for n in itertools.count()):
    if stop.wait(0.05):
        break
    say({"note": "created", **attempt(client.create_stream, name), "is_listed": name in client.streams()})
    parent = client.describe_stream(name).partitions[0].id
    split = attempt(client.split, name, parent)
    lineage = client.describe_stream(name, lineage=True).partitions
    say({"note": "split", **split, "children": next(each.children for each in lineage if each.id == parent)})
    say({"note": "deleted", **attempt(client.delete_stream, name), "is_listed": name in client.streams()})
