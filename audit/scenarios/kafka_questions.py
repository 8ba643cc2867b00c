"""Single questions of Kafka's API, each on a topic of its own."""

import json
import signal
import subprocess
import sys
import time

from harness.clients import DRIVERS
from harness.group import PATIENCE_S, await_exit
from harness.record import within
from harness.side import Side
from harness.stage import scenario
from harness.topic import KAFKA_PORT

from .crashes import LONG_S
from .kafka import WITH_KAFKA
from .settings import _produce



def _brokers(s):
    return ",".join(f"{node.host}:{KAFKA_PORT}" for node in s.running())


def ask_kafka(s, question, topic, slots, settings=()):
    argv = [sys.executable, DRIVERS / "kafka/questions.py", _brokers(s), question, topic, str(slots)]
    argv += map("=".join, dict(settings).items())
    saw = json.loads(subprocess.run(argv, env=s.cli.environment(), stdout=subprocess.PIPE, timeout=90).stdout)
    s.record.add("asked", question=question, saw=str(saw)[:1500])
    return saw


@scenario(nodes=3, **WITH_KAFKA)
def kafka_questions(s):
    def ask(question, slots=1):
        return ask_kafka(s, question, Side(s, question.replace("_", "-"), "--slots", slots).name, slots)

    saw = ask("codecs")
    s.expect("KA6", saw["records"] == saw["sent"], "nulls are kept, and all four codecs work", saw["records"][:5])
    saw = ask("transaction")
    s.expect("KA12", saw == {}, "a transactional producer starts", saw)
    s.expect("KA12", (saw := ask("seek_by_time")) == {"offset": 5}, "a seek by time finds its record", saw)
    s.expect("KA7", (saw := ask("commit_from_outside")) == {"offset": 1}, "only members may commit", saw)

    saved, keys = ask("default_keys", slots=16)["saved"], [f"van-{n}" for n in range(20)]
    replies = [s.cli.call("consume", "default-keys", "--key", key, "--until-end") for key in keys]
    missed = [key for key, reply in zip(keys, replies) if reply.code == 0 and '"reading"' not in reply.out]
    s.expect("KA13", saved == len(keys) and not missed, "no reader of a key misses it in silence", (saved, missed))
    _produce(s, "default-keys", *({"key": key, "value": "native"} for key in keys))
    slots = ask_kafka(s, "to_the_end", "default-keys", 16)["slots"]
    split = [key for key in keys if len(set(slots.get(key, []))) > 1]
    s.expect("KA13", not split, "a native write puts no key in a second slot", split)


@scenario(**WITH_KAFKA)
def kafka_steady_group(s):
    """Neither reshards nor the death of any node rebalance it."""
    topic, notes = Side(s, "steady", "--slots", 8, "--partitions", 2), []
    settings = ("slots=8", f"bootstrap.servers={_brokers(s)}", "group.id=steady", "reconnect.backoff.max.ms=1000")
    members = [
        s.cli.spawn("bystander", "member", topic.name, *settings, api="kafka", on_line=notes.append) for _ in range(2)
    ]

    def assignments():
        return [note["slots"] for note in map(json.loads, list(notes)) if note.get("note") == "assigned"]

    assert within(PATIENCE_S, lambda: [len(each) for each in assignments()[-2:]] == [4, 4]), "the group did not settle"
    before = len(assignments())
    for node in s.cluster.nodes:
        topic.save(100)
        topic.roll_all()
        s.cluster.kill(node)
        time.sleep(LONG_S / 2)
        s.cluster.start(node)
        s.cluster.await_healthy()
    s.expect("KA14", len(assignments()) == before, "a reshard or a killed node causes no rebalance", assignments())
    for member in members:
        member.signal(signal.SIGTERM)
        await_exit(s.record, member, PATIENCE_S)
