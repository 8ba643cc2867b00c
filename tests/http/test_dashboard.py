"""The dashboard, in a real browser."""

import contextlib
import hashlib
import re
import shutil
import subprocess
import time
from urllib.parse import parse_qs, urlparse

import pytest
from nodes import Nodes
from playwright.sync_api import expect, sync_playwright
from shards import ids, merge, open_shards, split

from cluster import PROGRAM

CHROMIUM = next(filter(None, map(shutil.which, ["chromium", "chromium-browser", "google-chrome"])), None)
pytestmark = pytest.mark.skipif(not CHROMIUM, reason="the dashboard was not tested: install Chromium")
expect.set_options(timeout=60_000)

PIXEL = """([x, y]) => {
    const canvas = document.getElementById("chart");
    return [...canvas.getContext("2d").getImageData(x * canvas.width, y * canvas.height, 1, 1).data];
}"""


@pytest.fixture(scope="module")
def browser():
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=CHROMIUM)


@contextlib.contextmanager
def visit(browser, url, prepare=lambda page: None, **options):
    """A page that must throw nothing, break none of its own policy, and ask no other site."""
    with browser.new_context(ignore_https_errors=True, **options) as context:
        page, faults = context.new_page(), []
        page.on("pageerror", faults.append)
        page.on("console", lambda it: "Content Security Policy" in it.text and faults.append(it.text))
        page.on("request", lambda it: urlparse(it.url).netloc != urlparse(url).netloc and faults.append(it))
        prepare(page)
        page.goto(url)
        yield page
        assert not faults


def point_at(page, x, y):
    box = page.locator("#chart").bounding_box()
    page.mouse.move(box["x"] + x * box["width"], box["y"] + y * box["height"])


def test_it_follows_splits_and_merges_and_finds_a_key(browser, nodes, kinesis, stream):
    first = nodes.json("stream", "describe", stream)[0]["partitions"][0]["id"]

    def number(shard_id):
        return first + int(shard_id.removeprefix("shardId-"))

    def put():
        return number(kinesis.put_record(StreamName=stream, PartitionKey="van-7", Data=b"")["ShardId"])

    histories = []

    def note_history(page):
        page.on("requestfinished", lambda it: "/history" in it.url and histories.append(it.response().json()))

    with visit(browser, f"{nodes.url()}/#{stream}", note_history) as page:
        expect(page.locator("#totals")).to_have_text("2 open · 0 sealed · 1 deep")
        page.fill("#key", "van-7")
        expect(page.locator("#hashed")).to_have_text(hashlib.md5(b"van-7").hexdigest()[:16])
        chain = [put()]
        for shard in open_shards(kinesis, stream):
            split(kinesis, stream, shard)
        chain.append(put())
        expect(page.locator("#totals")).to_have_text("4 open · 2 sealed · 2 deep")
        quarters = open_shards(kinesis, stream)
        merge(kinesis, stream, *quarters[:2])
        merge(kinesis, stream, *quarters[2:])
        chain.append(put())
        expect(page.locator("#totals")).to_have_text("2 open · 6 sealed · 3 deep")
        expect(page.locator("#chain li")).to_have_text(
            [f"{chain[0]}", f"split{chain[1]}", f"merge{chain[2]}"]
        )

        point_at(page, 0.99, 0.2)
        upper = number(ids(open_shards(kinesis, stream))[0])
        expect(page.locator("#tooltip")).to_contain_text(f"Partition {upper}, open")
        asked = len(histories)
        while len(histories) < asked + 2:
            page.wait_for_timeout(100)
    assert sum(len(history["sealed"]) for history in histories) == 6, "each seal is sent once"


def test_it_opens_on_all_streams_with_the_worst_lag_of_each(browser, tmp_path):
    with Nodes(tmp_path) as nodes, visit(browser, nodes.url()) as page:
        for stream in "changelog", "readings":
            nodes.tidelog("stream", "create", stream, "--partitions", 2)
        nodes.tidelog("consume", "readings", "--group", "<b>stuck", "--until-end")
        nodes.produce("readings", [("van", "x" * 1000)] * 100)
        nodes.tidelog("consume", "readings", "--group", "live", "--until-end")
        idle, busy = (page.locator("#streams tr").nth(place).locator("td") for place in (0, 1))
        expect(idle).to_have_text(["changelog", "0", "0 B/s", "0 B", "2", "\N{EN DASH}", "", ""])
        rate, size, age = map(re.compile, [r"^\d", r"^10\d kB$", r"^[\d.]+ s$"])
        expect(busy).to_have_text(["readings", rate, rate, size, "2", age, "100", "<b>stuck"])
        expect(page.locator("#chart")).to_be_hidden()

        page.get_by_role("link", name="readings").click()
        expect(page.locator("#totals")).to_contain_text("2 open")
        expect(page.locator("#overview")).to_be_hidden()
        assert page.evaluate("document.getElementById('chart').height") > 200
        nodes.tidelog("consume", "readings", "--group", "<b>stuck", "--until-end")
        page.go_back()
        expect(busy.nth(5)).to_have_text("none")


def test_it_shows_load_lag_and_a_lost_node(browser, tmp_path):
    with Nodes(tmp_path) as nodes, visit(browser, nodes.url()) as page:
        expect(page.locator("#empty")).to_be_visible()
        expect(page.locator("#health")).to_have_text("Healthy")
        expect(page.locator("#nodes tr")).to_have_count(3)

        nodes.tidelog("stream", "create", "s", "--partitions", 1)
        nodes.tidelog("consume", "s", "--group", "<b>billing", "--until-end")
        nodes.produce("s", [("k", "v")] * 250)
        page.get_by_role("link", name="s", exact=True).click()
        expect(page.locator("#groups td")).to_have_text(["<b>billing", "0", "250", re.compile(r"^\d")])
        expect(page.locator("#groups tr")).to_have_attribute("title", re.compile("key k, .* offset 0$"))

        with subprocess.Popen(["yes", '{"key": "k", "value": "v"}'], stdout=subprocess.PIPE) as lines:
            flood = dict(stdin=lines.stdout, stdout=subprocess.DEVNULL, env=nodes.environment)
            with subprocess.Popen([PROGRAM, "produce", "s", "--json"], **flood) as producer:
                try:
                    expect(page.locator("#records")).to_have_text(re.compile("^[1-9]"))
                    expect(page.locator("#p99")).to_have_text(re.compile(r"[\d.]+ m?s"))
                    expect(page.locator("#waits .values")).to_contain_text(re.compile(r"\d m?s"))
                    expect(page.locator("#throughput .times")).to_contain_text("s ago")
                    expect(page.locator("#ratio")).to_have_text(re.compile(r"^[1-9][\d.]+"))
                finally:
                    producer.kill(), lines.kill()

        nodes.kill(2)
        expect(page.locator("#health")).to_have_text("1 node down")
        expect(page.locator("#nodes tr").first).to_contain_text(nodes.nodes[2]["listen"])
        expect(page.locator("#problems")).to_contain_text("is down")
        nodes.kill(0)
        expect(page.locator("#trouble")).to_contain_text("does not answer")
        nodes.up()
        expect(page.locator("#health")).to_have_text("Healthy")
        expect(page.locator("#trouble")).to_be_empty()


def test_it_needs_credentials_and_has_just_their_rights(browser, secured, name):
    for each in [name, f"{name}-other"]:
        secured.tidelog("stream", "create", each, "--partitions", 3)
    user, password = secured.issue("viewer", "--consume", name)
    with browser.new_context(ignore_https_errors=True) as stranger:
        for path in ["", "dashboard/main.js", "dashboard/cluster", f"dashboard/open?stream={name}"]:
            assert stranger.request.get(f"{secured.url()}/{path}").status == 401

    with visit(browser, secured.url(), http_credentials={"username": user, "password": password}) as page:
        expect(page.locator("#streams td")).to_have_text([name, "0", "0 B/s", "0 B", "3", "?", "", ""])
        page.select_option("#stream", name)
        expect(page.locator("#totals")).to_contain_text("3 open")
        expect(page.locator("#stream option")).to_have_text(["All streams", name])
        for question in ["open", "history", "groups", "hash", "records"]:
            assert page.request.get(f"{secured.url()}/dashboard/{question}?stream={name}-other").status == 403


def test_it_shows_a_keys_newest_records_through_a_split(browser, nodes, kinesis, stream):
    nodes.produce(stream, [("van-7", "<b>first"), ("van-8", "another's")])
    with visit(browser, f"{nodes.url()}/#{stream}") as page:
        values, note = page.locator("#key-records td:last-child"), page.locator("#key-note")
        page.fill("#key", "van-7")
        expect(values).to_have_text(["<b>first"])
        for shard in open_shards(kinesis, stream):
            split(kinesis, stream, shard)
        nodes.produce(stream, [("van-7", "second")])
        expect(values).to_have_text(["second", "<b>first"])

        # These take several answers, and only the start of each value is sent.
        nodes.produce(stream, [("van-7", f"{n:04}" + "x" * 2000) for n in range(1000)])
        expect(values).to_have_text([f"{n:04}" + "x" * 508 for n in range(999, 899, -1)])
        expect(note).to_have_text("The newest 100.")

        kinesis.put_record(StreamName=stream, PartitionKey="van-7", Data=b"\x00\xff")
        expect(values.first).to_have_text("00 ff")

        page.fill("#key", "van-9")
        expect(note).to_have_text("This key has none.")
        expect(values).to_have_count(0)

        def asked(**question):
            question = {"stream": stream, "key": "van-8", **question}
            return page.request.get(f"{nodes.url()}/dashboard/records", params=question)

        [record] = asked().json()["records"]
        assert asked(since=record["saved_at"]).json()["records"] == [record]
        assert asked(since=record["saved_at"] + 1).json()["records"] == []
        assert asked(after="damaged").status == 400


def test_only_a_consumer_is_shown_records(browser, secured, name):
    secured.tidelog("stream", "create", name)
    secured.produce(name, [("van-7", "secret")])
    for right in [["--consume", name], ["--produce", name], ["--monitor"]]:
        is_shown = "--consume" in right
        user, password = secured.issue(f"{name}{right[0]}", *right)
        with visit(browser, secured.url(), http_credentials={"username": user, "password": password}) as page:
            for since in ["", "&since=1"]:
                answer = page.request.get(f"{secured.url()}/dashboard/records?stream={name}&key=van-7{since}")
                assert (answer.status, "secret" in answer.text()) == (200 if is_shown else 403, is_shown)


def vast_lineage(now):
    """One partition doubles twelve times. Then 64 of the 4,096 roll in each minute, always with the first."""
    sealed, last_id = [], 0

    def block(first, width, parents, minute):
        nonlocal last_id
        last_id += 1
        hashes = {"first": f"{first:016x}", "last": f"{first + width - 1:016x}", "width": width}
        return dict(
            hashes, id=last_id, parents=parents, opened_at=now - (500 - minute) * 60_000, records=6000
        )

    def seal(parent, ways, minute):
        first, width = int(parent["first"], 16), parent["width"] // ways
        children = [block(first + n * width, width, [parent["id"]], minute) for n in range(ways)]
        sealed.append(
            dict(parent, sealed_at=children[0]["opened_at"], children=[it["id"] for it in children])
        )
        return children

    tips = [block(0, 2**64, [], 0)]
    for minute in range(1, 13):
        tips = [child for parent in tips for child in seal(parent, 2, minute)]
    for minute in range(13, 500):
        for place in [0, *(1 + (minute * 63 + n) % 4095 for n in range(63))]:
            [tips[place]] = seal(tips[place], 1, minute)
    load = {"records_per_s": 0, "bytes_per_s": 0, "leader": None, "resharding": False}
    return sealed, [{**tip, **load} for tip in tips]


def test_it_is_usable_at_4096_open_and_500_deep(browser, nodes, stream):
    """Such a history is slow to make, so the node's answers about this one stream are made up."""
    now = int(time.time() * 1000)
    sealed, tips = vast_lineage(now)
    places = {str(block["id"]): place + 1 for place, block in enumerate(sealed)}
    tips[2048]["records_per_s"] = 1e6

    def history(route):
        start = places.get(parse_qs(urlparse(route.request.url).query).get("after", [""])[0], 0)
        page = sealed[start : start + 512]
        route.fulfill(json={"stream": 1, "sealed": page, "more": start + 512 < len(sealed), "oldest": 1})

    def pretend(page):
        snapshot = {"stream": 1, "open": tips, "target_records_per_s": 100, "taken_at": now, "again_in": 4000}
        page.route("**/open?*", lambda route: route.fulfill(json=snapshot))
        page.route("**/history?*", history)
        page.route("**/hash?*", lambda route: route.fulfill(json={"hash": "0" * 16}))

    with visit(browser, f"{nodes.url()}/#{stream}", pretend) as page:
        expect(page.locator("#totals")).to_have_text("4,096 open · 35,263 sealed · 500 deep")
        page.get_by_role("button", name="All").click()
        expect(page.get_by_role("button", name="All")).to_have_attribute("aria-pressed", "true")
        rows = page.evaluate("document.getElementById('chart').height")
        column = page.evaluate(
            f"(rows) => rows.map({PIXEL})", [[0.992, y / rows] for y in range(5, rows - 25)]
        )
        assert all(alpha == 255 for *_, alpha in column), "the open partitions leave no hole"
        assert any(red > 200 and green < 100 for red, green, *_ in column), "one hot partition in 4,096 shows"

        page.fill("#key", "any")
        expect(page.locator("#chain li")).to_have_count(500)
        expect(page.locator("#chain button").last).to_be_in_viewport(ratio=0.9, timeout=10_000)
        link = page.locator("#chain button").nth(250)
        link.click()
        point_at(page, 0.52, 0.1)
        named = f"Partition {link.get_attribute('value')}, sealed"
        expect(page.locator("#tooltip")).to_contain_text(named)
        page.mouse.wheel(0, -100)
        expect(page.locator("#tooltip")).to_contain_text(named)
        page.mouse.down()
        point_at(page, 0.1, 0.1)
        page.mouse.up()
        point_at(page, 0.52, 0.1)
        expect(page.locator("#tooltip")).to_contain_text("from a roll of")
        expect(page.locator("#tooltip")).not_to_contain_text(named)


def test_it_names_the_busiest_key_as_text(browser, nodes, kinesis, stream):
    with visit(browser, f"http://{nodes.nodes[0]['http']}/#{stream}") as page:
        expect(page.locator("#stream")).to_have_value(stream)
        page.get_by_role("button", name="Count").click()
        while page.locator("#busiest-note").inner_text() == "Counting…":
            kinesis.put_record(StreamName=stream, PartitionKey="<b>van-666</b>", Data=b"")
        expect(page.locator("#busiest td").first).to_have_text("<b>van-666</b>")
