"""One node, one object or one catalogue fails. The rest of history must still reach the store."""

import time

from harness.record import within
from harness.stage import scenario

from .store import CATCH_UP_S, WITH_A_STORE, _expect_to_catch_up, _flip_a_bit, await_releases, released, sealed

# A leader that cannot use the store gives way after 30 s.
GIVES_WAY_S = 30


def _leader(s):
    return s.cluster.at(s.cluster.status()["metadata"]["leader"])


def _expect_archiving(s, what):
    due = {each["id"] for each in sealed(s)}

    def late():
        return due - {each["id"] for each in sealed(s) if each.get("archived")}

    s.expect("H3", within(GIVES_WAY_S + CATCH_UP_S, lambda: not late(), every_s=1), what, sorted(late()))


@scenario(**WITH_A_STORE)
def leader_without_the_store(s):
    """The store lets the metadata leader only read, and then takes 12 s over each request of the next."""
    await_releases(s)
    for fault in ("read-only", "late"):
        blind = _leader(s).host
        s.record.add("store fault", what=fault, host=blind)
        s.store.pick_fault = lambda host, *_, blind=blind, fault=fault: host == blind and fault
        time.sleep(10)
        _expect_archiving(s, f"archiving goes on while the store is {fault} for one node")
        s.traffic.read_everything()
    s.store.pick_fault = lambda *_: None
    _expect_to_catch_up(s)


@scenario(**WITH_A_STORE)
def damaged_catalogues(s):
    """The newest is damaged, and its writer dies. Then the same happens to the newest's copy."""
    await_releases(s)
    for prefix, damage in (
        ("catalogue/", _flip_a_bit),
        ("catalogue/", lambda *_: b""),
        ("catalogue-copy/", _flip_a_bit),
    ):
        newest = s.store.named("catalogue-copy/")[-1:]
        assert within(CATCH_UP_S, lambda newest=newest: s.store.named("catalogue-copy/")[-1:] != newest)
        time.sleep(1)
        s.cluster.kill(leader := _leader(s))
        name = s.store.named(prefix)[-1]
        s.store.objects[name] = damage(s.store.objects[name], None, s.random)
        s.cluster.start(leader)
        time.sleep(5)
        _expect_archiving(s, f"archiving goes on after damage to the newest of {prefix}")


@scenario(**WITH_A_STORE)
def one_unreadable_object(s):
    """Every read of one object fails from when it is archived. Later partitions must still be released."""
    await_releases(s)
    kept = within(CATCH_UP_S, lambda: [each for each in sealed(s) if each.get("archived") and each["replicas"]])
    name = s.store.named(f"data/{kept[-1]['id']:020}-")[-1]
    s.store.pick_fault = lambda _, method, path: method == "GET" and name in path and "busy"
    time.sleep(10)
    due = {each["id"] for each in sealed(s)} - {kept[-1]["id"]}

    def late():
        return due - {each["id"] for each in released(s)}

    s.expect("H3", within(CATCH_UP_S, lambda: not late(), every_s=1), "other partitions are released", late())
    s.store.pick_fault = lambda *_: None
    _expect_to_catch_up(s)
