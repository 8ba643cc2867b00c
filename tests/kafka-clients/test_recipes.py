"""The settings in docs/recipes.md, as they stand there."""

import json
import re
import shutil
import subprocess
from pathlib import Path

import pytest
from programs import HERE, JAVA, TOOLS, Site, wait_for
from test_frameworks import Worker
from upheaval import kill_each_node

from cluster import PROGRAM
from ports import free_ports

PAGE = (HERE.parents[1] / "docs/recipes.md").read_text()
RECIPES = TOOLS.parent / "recipes"
VANS = 20
FIRST = 1_800_000_000_000_001

pytestmark = pytest.mark.skipif(
    not (RECIPES.exists() and shutil.which("mosquitto_pub")),
    reason="it needs Mosquitto, and a run of the script with RECIPES=1",
)


def block(language: str) -> str:
    [text] = re.findall(rf"```{language}\n(.*?)```", PAGE, re.DOTALL)
    return text


def create(site: Site, topic: str, name: str) -> None:
    [flags] = re.findall(rf"^tidelog stream create {topic} (.*)", PAGE, re.MULTILINE)
    site.nodes.tidelog("stream", "create", name, *flags.split(), "--partitions", 1 + (topic == "vans"))


def readings(van: int, numbers: range) -> list[str]:
    return [json.dumps({"van": van, "seq": FIRST + n, "note": 'a "wet" road\n'}) for n in numbers]


def test_telegraf_delivers_each_mqtt_reading_once(site: Site) -> None:
    create(site, "vans", "vans")
    [port] = free_ports(1)
    broker, agent = site.folder / "mosquitto.conf", site.folder / "telegraf.toml"
    limits = "max_queued_messages 100000\nmax_inflight_messages 1000\n"
    broker.write_text(f"listener {port} 127.0.0.1\nallow_anonymous true\nlog_type subscribe\n{limits}")
    settings = block("toml").replace("mqtt:1883", f"127.0.0.1:{port}")
    agent.write_text(settings.replace("log-1:7451", site.nodes.nodes[0]["http"]))
    mosquitto = site.start("mosquitto", shutil.which("mosquitto") or "/usr/sbin/mosquitto", "-c", broker)

    def publish(van: int, lines: list[str]) -> None:
        command = ["mosquitto_pub", "-h", "127.0.0.1", "-p", str(port), "-q", "1", "-t", f"vans/{van}", "-l"]
        subprocess.run(command, input="\n".join(lines), text=True, check=True)

    def stored() -> list[tuple[str, str]]:
        return [
            (it["key"], it["value"])
            for it in site.nodes.json("consume", "vans", "--until-end")
            if "value" in it
        ]

    bridge = site.start("telegraf", RECIPES / "telegraf", "--config", agent)
    wait_for(lambda: "vans/+" in mosquitto.log.read_text(), bridge.complaint)
    for van in range(VANS):
        publish(van, readings(van, range(100)))
    wait_for(stored, bridge.complaint)
    bridge.end()
    unnumbered = ["parked", "[1]", '{"seq": -1}', '{"seq": "7"}', '{"kmh": 0}']
    publish(VANS, unnumbered)
    for van in range(VANS):
        publish(van, readings(van, range(50, 200)))
    bridge = site.start("telegraf", RECIPES / "telegraf", "--config", agent)
    kill_each_node(site.nodes, "vans")
    for van in range(VANS):
        publish(van, readings(van, range(150, 300)))

    wait_for(lambda: sum(key != str(VANS) for key, _ in stored()) >= VANS * 300, bridge.complaint)
    records = stored()
    for van in range(VANS):
        assert [value for key, value in records if key == str(van)] == readings(van, range(300))
    assert {value for key, value in records if key == str(VANS)} == set(unnumbered)


def test_icebergs_sink_makes_one_row_of_each_record(site: Site) -> None:
    create(site, "vans", "for-iceberg")
    create(site, "control-iceberg", "control-iceberg")
    warehouse: Path = site.folder / "warehouse"
    java = [word.replace(f"{TOOLS}/jars", f"{RECIPES}/iceberg") for word in JAVA]
    settings = json.loads(block("json")) | {
        "topics": "for-iceberg",
        "iceberg.kafka.bootstrap.servers": site.bootstrap,
    }
    settings |= {"iceberg.catalog.warehouse": warehouse.as_uri(), "iceberg.control.commit.interval-ms": 3000}

    def send(numbers: range) -> None:
        producer = site.start("produce", PROGRAM, "produce", "for-iceberg", "--json")
        for van in range(VANS):
            pairs = zip(numbers, readings(van, numbers), strict=True)
            producer.send(json.dumps({"key": str(van), "value": it, "key_seq": FIRST + n}) for n, it in pairs)
        assert {json.loads(it)["outcome"] for it in producer.finish().lines()} == {"saved"}

    def rows() -> list[tuple[int, ...]]:
        source, table = HERE / "iceberg/Rows.java", warehouse / "fleet/readings"
        return sorted(
            tuple(map(int, it.split())) for it in site.start("rows", *java, source, table).finish().lines()
        )

    send(range(100))
    worker = Worker(site, java, discovery="only_scan")
    worker.put("vans", settings.pop("connector.class"), **settings)
    wait_for(rows, worker.program.complaint)
    send(range(50, 200))
    kill_each_node(site.nodes, "for-iceberg")
    send(range(150, 300))
    wait_for(lambda: len(rows()) >= VANS * 300, worker.program.complaint, 400)
    assert rows() == [(van, FIRST + n) for van in range(VANS) for n in range(300)]
