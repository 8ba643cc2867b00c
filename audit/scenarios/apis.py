"""Faults while every API writes and reads one stream, and the dashboard follows a key. See harness/apis.py."""

import contextlib
import json
import random
import threading
import time
import urllib.error
from http.client import HTTPException
from urllib.parse import urlencode

from harness.apis import STREAM, EveryApi
from harness.record import within
from harness.stage import scenario

from .crashes import LONG_S, kills_and_pauses
from .disks import old_copy_and_laggard, wipes_of_three
from .kafka import WITH_KAFKA
from .operations import HANDOVER_S

KEY = "cli/0"


def _status_of(node, path, patience_s=10):
    try:
        return node.open(path, patience_s=patience_s).status
    except urllib.error.HTTPError as error:
        return error.code


@contextlib.contextmanager
def every_api(s, **how):
    """The dashboard's requests are those of its page, each through any node."""
    shown, stop = [], threading.Event()

    def follow():
        question = {"stream": STREAM, "key": KEY}
        while not stop.wait(0.2):
            with contextlib.suppress(OSError, HTTPException):
                path = f"/dashboard/records?{urlencode(question)}"
                page = json.load(random.choice(s.cluster.nodes).open(path, patience_s=2))
                shown.extend((each["value"], each["partition"], int(each["offset"])) for each in page["records"])
                question["after"] = page["checkpoint"]

    with EveryApi(s, **how) as apis:
        s.record.background(follow)
        yield apis
    lines = s.cli.call("consume", STREAM, "--key", KEY, "--until-end").objects
    due = [(each["value"], each["partition"], each["offset"]) for each in lines if "key" in each]
    is_right = due and within(30, lambda: shown == due)
    s.expect("E4", is_right, "the dashboard shows a key's records once, in order", (len(shown), len(due)))
    stop.set()


@scenario(**WITH_KAFKA)
def every_api_kills_and_pauses(s):
    with every_api(s):
        kills_and_pauses(s)


@scenario(**WITH_KAFKA)
def every_api_default_partitioner(s):
    """librdkafka chooses slots as it comes, for keys that no other producer has."""
    with every_api(s, partitioner="consistent_random"):
        kills_and_pauses(s)


@scenario(**WITH_KAFKA)
def every_api_cuts(s):
    """Clients still reach the node, and may take its word for what the others have gone on to do."""
    with every_api(s):
        for shape in ({}, {"inbound": False}, {"outbound": False}):
            s.cluster.cut(node := s.victim(), clients=False, **shape)
            time.sleep(LONG_S)
            s.cluster.heal(node)
            s.cluster.await_healthy()
            time.sleep(2)


@scenario(nodes=3, **WITH_KAFKA)
def every_api_old_and_empty_disks(s):
    with every_api(s):
        old_copy_and_laggard(s)
        wipes_of_three(s)


@scenario(nodes=3, **WITH_KAFKA)
def every_api_rolling_restart(s):
    """Each node gets SIGTERM as soon as another says over HTTP that it may. The last round leaves each down a while."""
    with every_api(s):
        for seconds in (0, 1, LONG_S):
            for node in s.cluster.nodes:
                witness, other = s.random.sample([each for each in s.cluster.nodes if each is not node], 2)
                is_ready = within(30, lambda witness=witness: _is_ready(witness))
                status = is_ready and _status_of(witness, f"/safe-to-stop?node={node.address}&wait=60", 90)
                assert s.expect("U1", status == 200, "a node becomes safe to stop", status)
                code, took_s = s.cluster.terminate(node)
                s.expect("O4", code == 0 and took_s < HANDOVER_S + 1, "SIGTERM ends a node in 3 s", (code, took_s))
                time.sleep(seconds)
                if seconds:
                    status = _status_of(witness, f"/safe-to-stop?node={other.address}", 30)
                    s.expect("U1", status == 503, "with one of three away, another is not safe to stop", status)
                s.cluster.start(node)
        s.cluster.await_healthy()


def _is_ready(node):
    with contextlib.suppress(OSError, HTTPException):
        return _status_of(node, "/readyz") == 200
