"""Spans of time, after a clock has been wrong."""

import itertools
import json
import shutil
import struct
import subprocess
import time
from collections.abc import Callable, Iterator
from datetime import datetime, timezone
from pathlib import Path

import pytest
from nodes import Nodes
from shards import ids, iterator, open_shards

from cluster import PROGRAM, ROOT, wait_until

# The clock after the three nodes'.
READER = 3


def moment(ahead_s: float = 0) -> str:
    """A time that shares its millisecond with no record."""
    time.sleep(0.01)
    now = time.time()
    time.sleep(0.01)
    return datetime.fromtimestamp(now + ahead_s, timezone.utc).isoformat(timespec="milliseconds")


class Vans:
    """A stream on three nodes, each with a clock of its own."""

    def __init__(self, nodes: Nodes) -> None:
        self.nodes, self.library = nodes, nodes.folder / "wrong_clock.so"
        self.probes = itertools.count()
        source = ROOT / "audit/harness/wrong_clock.c"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", self.library, source], check=True)
        for node in range(3):
            self.clock(node).write_bytes(bytes(8))
            nodes.kill(node)
            self.start(node)
        nodes.tidelog("stream", "create", "vans", "--partitions", 1)
        self.write("early")
        wait_until(lambda: self._status()["healthy"], "the cluster is healthy")

    def start(self, node: int) -> None:
        plain = dict(self.nodes.environment)
        self.nodes.environment |= self.preloading(node)
        self.nodes.up()
        self.nodes.environment = plain

    def preloading(self, node: int) -> dict[str, str]:
        return {"LD_PRELOAD": str(self.library), "CLOCK_ERROR_FILE": str(self.clock(node))}

    def write(self, value: str) -> None:
        self.nodes.produce("vans", [("van", value)])

    def misdate(self, is_a_node_down: bool = False) -> None:
        """The leader takes a record while its clock is a day ahead, and the partition rolls."""
        fast = self.nodes.leader_of("vans")
        self.set_clock(fast, 86_400)
        self.await_dates(0)
        self.write("fast")
        if is_a_node_down:
            self.nodes.kill((fast + 1) % 3)
            wait_until(lambda: not all(it["up"] for it in self._status()["nodes"]), "the node is missed")
            time.sleep(6)  # The controller first waits for a third clock.
        wait_until(self.roll, "it has rolled")
        self.set_clock(fast, 0)
        self.start((fast + 1) % 3)
        wait_until(lambda: self._status()["healthy"], "the cluster is healthy")

    def misdate_by_every_clock(self) -> None:
        self.set_every_clock(86_400)
        self.write("fast")
        wait_until(self.roll, "it has rolled")
        self.set_every_clock(0)
        wait_until(self.roll, "it has rolled")

    def read(self, since: str, until: str) -> list[str]:
        lines = self.nodes.json("consume", "vans", "--from", since, "--until", until)
        return [line["value"] for line in lines if "value" in line]

    def _status(self) -> dict:
        return self._ask("status")

    def roll(self, stream: str = "vans") -> bool:
        (partition,) = self.nodes.led_partitions(stream)
        return self._ask("partition", "roll", stream, str(partition["id"])).get("outcome") == "done"

    def _ask(self, *words: str) -> dict:
        """The answer of a command that may fail."""
        command = [PROGRAM, *words, "--json", "--timeout", "60"]
        return json.loads(
            subprocess.run(command, env=self.nodes.environment, stdout=subprocess.PIPE).stdout or "{}"
        )

    def clock(self, node: int) -> Path:
        return self.nodes.folder / f"{node}.clock"

    def set_clock(self, node: int, error_s: int) -> None:
        with self.clock(node).open("r+b") as mapped:
            mapped.write(struct.pack("q", error_s))

    def set_every_clock(self, error_s: int) -> None:
        """Waits until each node dates records so, and the controller its seals."""
        for node in range(3):
            self.set_clock(node, error_s)
        self.await_dates(error_s)

    def await_dates(self, error_s: int) -> None:
        """No earlier date bears on a new stream's records. A node that seems slow is given no part of one."""
        all_are_tried_until = time.monotonic() + 15

        def are_dated() -> bool:
            stream = f"probe-{next(self.probes)}"
            self.nodes.tidelog("stream", "create", stream, "--partitions", 3, "--replicas", 1)
            self.nodes.produce(stream, [(f"van-{it}", "probe") for it in range(60)])
            leaders = {it["leader"] for it in self.nodes.led_partitions(stream)}
            dates = [
                it["saved_at_ms"] for it in self.nodes.json("consume", stream, "--until-end") if "value" in it
            ]
            dates.append(self.nodes.json("stream", "describe", stream)[0]["created_at_ms"])
            are_enough = len(leaders) == 3 or time.monotonic() > all_are_tried_until
            return are_enough and all(abs(it / 1000 - time.time() - error_s) < 600 for it in dates)

        wait_until(are_dated, "every node has heard the time")


@pytest.fixture
def vans(tmp_path: Path) -> Iterator[Vans]:
    with Nodes(tmp_path) as nodes:
        yield Vans(nodes)


def spans_after_misdating(vans: Vans, is_a_node_down: bool) -> list[list[str]]:
    times = [moment()]
    vans.misdate(is_a_node_down)
    for day in ["monday", "tuesday"]:
        time.sleep(1)  # The cluster's time is a little off, even when every clock is right.
        times.append(moment())
        vans.write(day)
    return [vans.read(*span) for span in itertools.pairwise([*times, moment()])]


@pytest.mark.parametrize("is_a_node_down", [False, True])
def test_each_record_is_in_its_own_span_only(vans: Vans, is_a_node_down: bool) -> None:
    assert spans_after_misdating(vans, is_a_node_down) == [["fast"], ["monday"], ["tuesday"]]


def test_a_slow_clocks_own_record_is_in_its_span(vans: Vans) -> None:
    vans.nodes.tidelog("stream", "create", "trips", "--partitions", 1)
    vans.set_clock(vans.nodes.leader_of("trips"), -3600)
    vans.await_dates(0)
    since = moment(ahead_s=-60)
    vans.nodes.produce("trips", [("van", "slow")])
    assert "slow" in vans.nodes.tidelog("consume", "trips", "--from", since, "--until-end")


def test_a_reader_whose_clock_is_fast_waits_until_its_end_has_come_at_the_nodes(vans: Vans) -> None:
    vans.clock(READER).write_bytes(struct.pack("q", 7200))
    command = [PROGRAM, "consume", "vans", "--until", moment(ahead_s=3600)]
    environment = vans.nodes.environment | vans.preloading(READER)
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True) as reader:
        try:
            assert "early" in reader.stdout.readline()
            vans.write("in its span")
            vans.set_every_clock(7200)
            vans.write("beyond it")
            rest, _ = reader.communicate(timeout=120)
        finally:
            reader.kill()
    assert (reader.returncode, "in its span" in rest, "beyond it" in rest) == (0, True, False)


def test_a_reader_whose_clock_is_fast_is_refused_a_start_that_has_yet_to_come_at_the_nodes(
    vans: Vans,
) -> None:
    vans.clock(READER).write_bytes(struct.pack("q", 7200))
    command = [PROGRAM, "consume", "vans", "--from", moment(ahead_s=3600), "--until-end"]
    environment = vans.nodes.environment | vans.preloading(READER)
    ended = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=120)
    assert ended.returncode != 0 and "yet to come" in ended.stderr


def read_while(vans: Vans, work: Callable[[], None]) -> subprocess.CompletedProcess[str]:
    """The reader's end is an hour away until `work` is done. Every clock is then moved on."""
    vans.clock(READER).write_bytes(bytes(8))
    command, pipe = [PROGRAM, "consume", "vans", "--until", moment(ahead_s=3600)], subprocess.PIPE
    environment = vans.nodes.environment | vans.preloading(READER)
    with subprocess.Popen(command, env=environment, stdout=pipe, stderr=pipe, text=True) as reader:
        try:
            assert "early" in reader.stdout.readline()
            work()
            vans.write("later")
            lines = "".join(itertools.takewhile(lambda line: "later" not in line, reader.stdout))
            for clock in [0, 1, 2, READER]:
                vans.set_clock(clock, 3600)
            return subprocess.CompletedProcess(command, reader.wait(120), lines, reader.stderr.read())
        finally:
            reader.kill()


def test_a_reader_that_awaits_its_end_gets_a_fast_clocks_record(vans: Vans) -> None:
    ended = read_while(vans, vans.misdate)
    assert ended.returncode == 0 and "fast" in ended.stdout


def test_a_reader_that_awaits_its_end_is_told_of_a_record_that_every_clock_has_misdated(vans: Vans) -> None:
    ended = read_while(vans, vans.misdate_by_every_clock)
    assert ended.returncode == 1 and "a fast clock has dated" in ended.stderr


def test_a_start_passes_records_that_every_clock_has_dated_in_the_future(vans: Vans) -> None:
    first = moment()
    vans.misdate_by_every_clock()
    second = moment()
    vans.write("monday")
    assert [vans.read(first, second), vans.read(second, moment())] == [["fast"], ["monday"]]


# It shows a limit: docs/limits.md#a-misdated-seal
@pytest.mark.xfail(reason="a known issue", raises=AssertionError, strict=True)
def test_a_record_is_in_the_span_of_a_seal_that_every_clock_has_misdated(vans: Vans) -> None:
    first = moment()
    vans.set_every_clock(86_400)
    vans.write("fast")
    wait_until(vans.roll, "it has rolled")
    vans.set_every_clock(0)
    assert vans.read(first, moment()) == ["fast"]


# It shows a limit: docs/limits.md#misdated-records
@pytest.mark.xfail(reason="a known issue", raises=AssertionError, strict=True)
def test_a_start_is_exact_once_a_wrong_date_has_come(vans: Vans) -> None:
    vans.misdate_by_every_clock()
    vans.write("sunday")
    since = moment()
    vans.write("monday")
    vans.clock(READER).write_bytes(struct.pack("q", 2 * 86_400))
    vans.nodes.environment |= vans.preloading(READER)
    assert vans.read(since, moment()) == ["monday"]


def test_a_start_passes_no_record_from_before_every_clock_went_back(vans: Vans) -> None:
    """The partition is older than the step is long, so that its seal is dated after its opening."""
    vans.set_every_clock(-7200)
    wait_until(vans.roll, "it has rolled")
    vans.set_every_clock(0)
    since = moment()
    vans.write("right")
    vans.set_every_clock(-3600)
    wait_until(vans.roll, "it has rolled")
    read = vans.nodes.json("consume", "vans", "--from", since, "--until-end")
    assert [it["value"] for it in read if "value" in it] == ["right"]


@pytest.mark.parametrize(
    ("error_s", "wrong"), [(-3600, "all"), (-3600, "followers"), (3600, "all"), (3600, "followers")]
)
def test_a_start_passes_no_record_from_after_the_clocks_were_put_right(
    vans: Vans, error_s: int, wrong: str
) -> None:
    nodes = vans.nodes
    vans.set_every_clock(error_s)
    nodes.tidelog("stream", "create", "trips", "--partitions", 1)
    nodes.produce("trips", [("van", "misdated")])
    if wrong == "followers":
        vans.set_clock(nodes.leader_of("trips"), 0)
        vans.await_dates(error_s)
    for node in range(3):
        vans.set_clock(node, 0)
    since, values = moment(), [f"right-{it}" for it in range(10)]
    for value in values:
        nodes.produce("trips", [("van", value)])
    read = nodes.json("consume", "trips", "--from", since, "--until-end")
    assert [it["value"] for it in read if "right" in it.get("value", "")] == values


def test_a_slow_clock_tells_no_kinesis_consumer_that_it_has_caught_up(vans: Vans) -> None:
    vans.write("unread")
    vans.set_clock(0, -3600)
    kinesis = vans.nodes.kinesis(0)
    (shard,) = ids(open_shards(kinesis, "vans"))
    page = kinesis.get_records(ShardIterator=iterator(kinesis, "vans", shard), Limit=1)
    assert len(page["Records"]) == 1 and page["MillisBehindLatest"] > 0


@pytest.mark.skipif(not shutil.which("kcat"), reason="it needs kcat")
def test_kafkas_seek_finds_a_record_from_before_a_slow_clock(vans: Vans) -> None:
    nodes = vans.nodes
    nodes.tidelog("stream", "create", "trips", "--slots", 1, "--partitions", 1)
    since_ms = int(time.time() * 1000) - 1
    nodes.produce("trips", [("van", "right")] * 100)
    vans.set_every_clock(-3600)
    wait_until(lambda: vans.roll("trips"), "it has rolled")
    nodes.produce("trips", [("van", "slow")] * 300)
    seek = ["kcat", "-b", nodes.nodes[0]["kafka"], "-Q", "-m", "60", "-t", f"trips:0:{since_ms}"]
    assert subprocess.check_output(seek, text=True).split()[-1] == "0"
