"""Single questions, each asked of a cluster under the usual load."""

import json
import time
import urllib.error

from harness.group import PATIENCE_S, await_exit
from harness.kinesis import ask
from harness.record import within
from harness.side import Side
from harness.stage import scenario
from harness.store import URL

from .misuse import MIB
from .settings import _produce, _records


@scenario(nodes=3)
def starting_places(s):
    for question in (_a_time_has_a_zone, _a_group_starts_where_it_is_told):
        s.record.guarded(question, s)


def _a_time_has_a_zone(s):
    side = Side(s, "timed")
    side.save(10)
    time.sleep(2)
    second = int(time.time())
    later = side.save(10)
    for hours, zone in ((0, "Z"), (2, "+02:00"), (2, ".000000+02:00"), (-5, ".000000-05:00")):
        place = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(second + hours * 3600)) + zone
        reply, numbers = side.numbers("--from", place)
        is_right = sorted(numbers) == later if reply.code == 0 else hours and not numbers
        s.expect("I19", is_right, "a time in another zone is that time, or an error", (place, reply.code, numbers))


def _a_group_starts_where_it_is_told(s):
    side, group = Side(s, "grouped", "--partitions", 3), ("--group", "g")

    def expect(what, due, *flags):
        reply, numbers = side.numbers(*group, *flags)
        s.expect("G7", reply.code == 0 and sorted(numbers) == due, what, (reply.code, reply.err, len(numbers)))

    first = side.save(100)
    token = side.numbers()[0].json["checkpoint"]
    expect("a new group starts at --from", [], "--from", "end")
    side.roll_all()
    second = side.save(100)
    expect("a later --from is ignored", second, "--from", "start")
    expect("--until-end has committed what it printed", [])
    for place, due in ((("--from", "start"), first + second), (("--checkpoint", token), second)):
        assert s.cli.call("group", "reset", side.name, "g", *place).code == 0
        expect("after a reset the group starts exactly there", due)
    assert s.cli.call("group", "delete", side.name, "g").code == 0
    expect("a deleted group starts afresh", first + second)


@scenario(nodes=3)
def copies_and_headers(s):
    for question in (_headers_are_kept_and_counted, _a_copy_has_every_record, _plain_produce_tells_by_its_code):
        s.record.guarded(question, s)


def _headers_are_kept_and_counted(s):
    Side(s, "headed")
    headers = [{"name": "a", "value": "1"}, {"name": "a", "value": None}, {"name": "b", "value": ""}]
    lines = [{"key": "van-7", "value": value, "headers": headers} for value in ("small", "x" * MIB)]
    outcomes = {each["line"]: each["outcome"] for each in _produce(s, "headed", *lines).objects}
    s.expect("B1", outcomes == {0: "saved", 1: "refused"}, "headers count towards the 1 MiB", outcomes)
    got = [each.get("headers") for each in _records(s, "headed")]
    s.expect("B4", got == [headers], "headers come back exactly", got)


def _a_copy_has_every_record(s):
    """The original forgot a van, which then counted from 1 again. Some keys are named `checkpoint`."""
    original, copy = Side(s, "original", "--key-expiry", "2s"), Side(s, "copy")
    _produce(s, original.name, {"key": "van-7", "value": "first", "key_seq": 1}, {"key": "checkpoint", "value": "v"})

    def is_forgotten():
        _produce(s, original.name, {"key": "van-7", "value": "again", "key_seq": 1}, {"key": "tick", "value": ""})
        return any(each["value"] == "again" for each in _records(s, original.name))

    assert within(90, is_forgotten, every_s=6), "the van was not forgotten"
    lines = s.cli.call("consume", original.name, "--until-end").out.splitlines(keepends=True)
    reply = s.cli.call("produce", copy.name, stdin="".join(it for it in lines if not it.startswith('{"checkpoint"')))
    due, got = (sorted((each["key"], each["value"]) for each in _records(s, it.name)) for it in (original, copy))
    s.expect("B4", got == due, "the documented way to copy a stream copies all of it", (reply.out, got, due))


def _plain_produce_tells_by_its_code(s):
    Side(s, "plain")
    codes = [s.cli.call("produce", "plain", stdin=f"{key} v\n", json_flag=()).code for key in ("van", "k" * 65537)]
    s.expect("I3", codes == [0, 1], "without --json, produce exits with 1 unless all is saved", codes)


@scenario(nodes=3)
def careless_requests(s):
    """Requests that say that they are not meant, or that come from another website's page."""
    node, side = s.cluster.nodes[0], Side(s, "guarded")
    side.save(10)
    ask(node, "PutRecord", StreamName=side.name, PartitionKey="van-0", Data="MTA=", DryRun=True)
    side.read()
    arn = ask(node, "DescribeStreamSummary", StreamName=side.name)["StreamDescriptionSummary"]["StreamARN"]
    ask(node, "RegisterStreamConsumer", StreamARN=arn, ConsumerName="billing")
    ask(node, "DeleteStream", StreamName=side.name, EnforceConsumerDeletion=False)
    s.expect("K4", side.numbers()[0].code == 0, "a stream with consumers is deleted only if that is enforced")
    for n, headers in enumerate(
        ({"Origin": "http://evil.example"}, {"Origin": "http://evil.example:7451", "Host": "evil.example:7451"})
    ):
        side = Side(s, f"browsed-{n}")
        headers |= {"X-Amz-Target": "Kinesis_20131202.DeleteStream", "Content-Type": "application/x-amz-json-1.1"}
        _status(node, "/", json.dumps({"StreamName": side.name}).encode(), headers)
        s.expect("T6", side.numbers()[0].code == 0, "another website cannot use the HTTP port", headers)


def _status(node, *request):
    try:
        return node.open(*request).status
    except urllib.error.HTTPError as error:
        return error.code
    except OSError:
        return None


@scenario(nodes=3, has_store=True)
def refused_beginnings(s):
    """A node that belongs to no cluster is not ready, and is not given a store that it must not have."""
    assert within(PATIENCE_S, lambda: s.store.named("catalogue/")), "no catalogue was written"
    loner = s.cluster.stranger("loner")
    argv = ("node", "--dir", loner.dir, "--listen", loner.address, "--http", loner.http, "--insecure")
    process = s.cluster.run(loner, *argv, "--seeds", loner.address)
    assert within(PATIENCE_S, lambda: _status(loner, "/healthz") == 200), "the node did not start"
    s.expect("O4", _status(loner, "/readyz") == 503, "a node that has joined no cluster is not ready")
    reply = s.cli.call("init", "--object-store", URL, via=loner.address)
    s.expect("H6", reply.code == 1, "init refuses another cluster's prefix", reply)
    with s.store.failing("refusing"):
        reply = s.cli.call("init", "--object-store", f"{URL}-2", via=loner.address)
    s.expect("H6", reply.code == 1, "init refuses a store that refuses it", reply)
    process.kill()


@scenario(nodes=3, secured=True)
def rights_on_one_stream(s):
    mine, other = Side(s, "mine"), Side(s, "other")
    mine.save(10)
    made = {}
    for right, due in (("consume", [0, 1, 1]), ("admin", [0, 0, 0])):
        file = s.folder / f"{right}.toml"
        made[right] = s.cli.call("credential", "create", right, f"--{right}", mine.name, "--out", file).json["id"]
        for side, expected in ((mine, due), (other, [1, 1, 1])):
            orders = (
                ("consume", side.name, "--until-end"),
                ("produce", side.name, "--deadline", 3),
                ("stream", "configure", side.name, "--retention", "1d"),
            )
            codes = [s.cli.call(*it, "--credentials", file, stdin="a 0", json_flag=()).code for it in orders]
            s.expect(
                "T1", codes == expected, "a right holds on its own stream, and no other", (right, side.name, codes)
            )
    flags = ("--credentials", s.folder / "consume.toml")
    reader = s.cli.spawn("bystander", "consume", mine.name, *flags, may_fail_at=None)
    assert within(PATIENCE_S, lambda: reader.records_received == 11)
    assert s.cli.call("credential", "revoke", made["consume"]).code == 0
    time.sleep(2)
    mine.save(10)
    await_exit(s.record, reader, PATIENCE_S)
    saw = (reader.code, reader.records_received)
    s.expect("T2", saw == (1, 11), "a revocation ends a reader that is running", saw)
