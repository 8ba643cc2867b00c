"""Retention by size, settings that change together, and disks that the cluster fills by itself."""

import itertools
import os
import queue
import time

from harness.kinesis import ask
from harness.record import within
from harness.side import Side
from harness.stage import scenario
from harness.traffic import drain

from .crashes import LONG_S, kills_and_pauses
from .kafka import WITH_KAFKA

LIMIT_BYTES, VALUE_BYTES = 10_000_000, 10_000
QUOTA_BYTES, REMEDY_S = 200 << 20, 60


@scenario()
def retention_by_size(s):
    """A stream just passes its limit in a burst, one is given its limit late, and one passes it many times."""
    limit = ("--retention-bytes", LIMIT_BYTES)
    burst, late, steady = Side(s, "burst", *limit), Side(s, "late"), Side(s, "steady", "--partitions", 3, *limit)
    for side in (burst, late):
        side.save(1050, VALUE_BYTES)
    late.configure(*limit)
    faults = s.record.background(kills_and_pauses, s)
    while faults.is_alive():
        steady.save(150, VALUE_BYTES)
        time.sleep(1)
    time.sleep(LONG_S)
    for side in (burst, late, steady):
        kept = side.read(LIMIT_BYTES)
    s.expect("O7", len(kept) * VALUE_BYTES < 2 * LIMIT_BYTES, "what is far beyond the limit goes", len(kept))


@scenario(**WITH_KAFKA)
def settings_change_together(s):
    """Each API keeps raising a setting of its own, on one topic, while nodes fail."""
    name, slots, base = "tuned", 4, 10**9
    Side(s, name, "--slots", slots, "--retention", f"{base // 1000}s")
    brokers = "bootstrap.servers=" + ",".join(node.flags[1] for node in s.cluster.nodes)
    drivers = []

    def by_flag(flag, unit=""):
        return lambda value: s.cli.call("stream", "configure", name, flag, f"{value}{unit}").code == 0

    def by_driver(api, *flags):
        answers = queue.Queue()
        driver = s.cli.spawn("bystander", "configure", name, *flags, api=api, on_line=answers.put, is_unrecorded=True)
        drivers.append(driver)
        answers.get()

        def change(value):
            driver.send([{"value": value}])
            return '"saved"' in answers.get(timeout=120)

        return change

    def by_tag(value):
        node = s.random.choice(s.cluster.nodes)
        return "__type" not in ask(node, "AddTagsToStream", StreamName=name, Tags={"n": str(value)})

    settings = {
        "retention": (by_flag("--retention", "s"), lambda it: it["retention"]["seconds"]),
        "roll-bytes": (by_flag("--roll-bytes"), lambda it: it["roll_bytes"]),
        "key-expiry": (by_driver("configure"), lambda it: it["key_expiry_seconds"]),
        "retention.bytes": (
            by_driver("kafka", f"slots={slots}", brokers),
            lambda it: (it["retention"]["bytes"] or 0) // slots,
        ),
        "tag": (by_tag, lambda it: int(it["tags"].get("n", 0))),
    }

    def keep_raising(setting):
        for value in itertools.takewhile(lambda _: faults.is_alive(), itertools.count(base)):
            s.record.add("setting changed", setting=setting, value=value, is_done=settings[setting][0](value))
            time.sleep(s.random.uniform(0, 0.2))

    def look():
        began = s.record.now()
        if stream := s.cli.call("stream", "describe", name).json:
            values = {setting: value_in(stream) or 0 for setting, (_, value_in) in settings.items()}
            s.record.add("settings seen", began=began, values=values)

    faults = s.record.background(lambda: (time.sleep(LONG_S), kills_and_pauses(s), time.sleep(LONG_S)))
    writers = [s.record.background(keep_raising, setting) for setting in settings]
    while any(thread.is_alive() for thread in writers):
        look()
        time.sleep(0.1)
    look()
    for driver in drivers:
        drain(s.record, driver)


def _give_quotas(s):
    for node in s.cluster.nodes:
        node.dir.mkdir(parents=True)
        (node.dir / "quota").write_text(str(QUOTA_BYTES))


def _fill_and_remedy(s, remedy, what):
    """What fills the disks lies in open partitions. The quotas go at the end, so that the cluster can be healthy."""
    nodes, ballast, probe = list(s.cluster.nodes), Side(s, "ballast", "--partitions", 4), Side(s, "probe")
    s.cluster.note("the disks fill", impaired=nodes)
    filler = s.cli.spawn("bystander", "produce", ballast.name, is_unrecorded=True)

    def pour():
        try:
            for n in itertools.count():
                filler.send([{"key": f"van-{k}", "value": f"{n} {os.urandom(4000).hex()}"} for k in range(32)])
                time.sleep(0.01)
        except BrokenPipeError:
            pass

    def takes_writes(stream):
        lines = "".join(f"van-{n} reading\n" for n in range(100))
        return s.cli.call("produce", stream, "--deadline", 2, stdin=lines, json_flag=()).code == 0

    s.record.background(pour)
    assert within(90, lambda: sum(node.metric("tidelog_disk_full") for node in nodes) >= 2), "the disks did not fill"
    time.sleep(3)
    filler.kill()
    remedy(ballast)
    has_helped = within(REMEDY_S, lambda: takes_writes(ballast.name) and takes_writes(probe.name))
    s.expect("O11", has_helped, what, s.cluster.status().get("problems"))
    time.sleep(LONG_S)
    for node in nodes:
        (node.dir / "quota").unlink()
    s.cluster.note("room again", well=nodes)


@scenario(nodes=3, prepare=_give_quotas, is_long=True)
def full_disks_and_retention(s):
    _fill_and_remedy(s, lambda ballast: ballast.configure("--retention", "5s"), "shorter retention makes room")


@scenario(nodes=3, prepare=_give_quotas, is_long=True)
def full_disks_and_new_nodes(s):
    _fill_and_remedy(s, lambda _: [s.cluster.add() for _ in range(3)], "new nodes take a full cluster's writes")
