"""Kafka Connect and Kafka Streams, which keep their own state in topics and groups."""

import json
from collections import Counter
from urllib.error import URLError
from urllib.request import Request, urlopen

from programs import JAVA, Record, wait_for
from upheaval import Traffic, check_exactly_once, kill_each_node

from ports import free_ports

TASKS = 2


class Worker:
    """One process of a distributed Connect cluster."""

    def __init__(self, site, java=JAVA, discovery="service_load"):
        self.url = f"http://127.0.0.1:{free_ports(1)[0]}"
        self.client_id = f"connect-{self.url.removeprefix('http://')}"
        settings = site.settings("java") | {"group.id": "connect", "listeners": self.url}
        settings |= {f"{it}.storage.topic": f"connect-{it}" for it in ["config", "offset", "status"]}
        # Connect turns this off, and then a dying broker can double a source's records, as in Kafka.
        settings["producer.enable.idempotence"] = "true"
        text = "org.apache.kafka.connect.storage.StringConverter"
        # Scanning every jar for connectors takes many seconds.
        settings |= {"key.converter": text, "value.converter": text, "plugin.discovery": discovery}
        path = site.folder / f"worker-{len(site.programs)}.properties"
        path.write_text("".join(f"{name}={value}\n" for name, value in settings.items()))
        self.program = site.start("connect", *java, "ConnectWorker", path)

    def put(self, name, connector, **settings):
        body = json.dumps({"connector.class": connector, "tasks.max": TASKS} | settings).encode()
        url, headers = f"{self.url}/connectors/{name}/config", {"Content-Type": "application/json"}
        self.call(Request(url, body, headers, method="PUT"))

    def call(self, request):
        """It refuses calls while it is starting or rebalancing."""
        self.trouble = None

        def attempt():
            try:
                return urlopen(request)
            except URLError as error:
                self.trouble = error

        wait_for(attempt, lambda: f"{self.trouble}{self.program.complaint()}")


def test_connect_copies_each_record_once(site):
    topic, copy = site.create("connected", 16, partitions=2), site.folder / "copy"
    copy.touch()

    def copied():
        rows = map(str.split, copy.read_text().split("\n")[:-1])
        return [Record(int(slot), int(offset), key, value) for slot, offset, key, value in rows]

    def count_to(worker, count):
        worker.put("source", "Numbers$Source", topic=topic, count=count)
        return lambda: wait_for(lambda: len(copied()) >= TASKS * count, worker.program.complaint)

    first = Worker(site)
    first.put("sink", "Numbers$Sink", topics=topic, file=str(copy))
    wait = count_to(first, 5000)
    second = Worker(site)
    kill_each_node(site.nodes, topic)
    wait()
    # All that the last worker knows of the connectors, and of how far they had got, comes from the cluster.
    second.program.stop()
    first.program.stop()
    last = Worker(site)
    count_to(last, 6000)()
    sent = {(f"{task}-{n % 50}", str(n // 50)) for task in range(TASKS) for n in range(6000)}
    check_exactly_once(copied(), sent)


def test_streams_restores_its_counts(site):
    topic, counts = site.create("counted", 4), Counter()

    def run(folder, trouble):
        traffic = Traffic(site, topic)
        application = site.start("counts", *JAVA, "Counts", site.bootstrap, topic, site.folder / folder)

        def shown():
            return {digit: int(count) for digit, count in map(str.split, application.lines())}

        wait_for(shown, application.complaint)
        trouble()
        counts.update(key[-1] for key, _ in traffic.finish())
        wait_for(lambda: shown() == counts, lambda: f"{shown()} for {counts}{application.complaint()}")
        application.finish()

    run("first", lambda: kill_each_node(site.nodes, topic))
    run("second", lambda: None)
