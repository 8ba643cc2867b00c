"""`tidelog export` to a real S3 server, whose answers can get lost."""

import itertools
import subprocess
import uuid
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from nodes import Nodes
from s3 import BUCKET, S3
from s3_proxy import PASSING_FAULTS, Proxy, every_write_fails_first
from test_export import assert_has_readings, send, wait_until

from cluster import PROGRAM


class Lake:
    """A stream, the prefix that it is exported to, and the folder of a loader that takes the files away."""

    def __init__(self, nodes: Nodes, stream: str, s3: S3, loaded: Path) -> None:
        self.nodes, self.stream, self.s3, self.loaded = nodes, stream, s3, loaded
        self.prefix, self.proxy, self.sent = stream, Proxy(s3), 0
        nodes.tidelog("stream", "create", stream)

    def send(self) -> None:
        send(self.nodes, self.stream, self.sent)
        self.sent += 1

    def start(self) -> subprocess.Popen[bytes]:
        command = [PROGRAM, "export", self.stream, "--to", f"s3://{BUCKET}/{self.prefix}"]
        return subprocess.Popen(command, env=self.nodes.environment | self.proxy.variables)

    def export(self) -> int:
        with self.start() as export:
            try:
                return export.wait(120)
            finally:
                export.kill()

    def export_until(self, is_last: Callable[[str, str], bool]) -> bool:
        """Kills it once a request has been carried out, and says whether it came to that."""
        self.proxy.holds = is_last
        self.proxy.has_held.clear()
        with self.start() as export:
            wait_until(lambda: self.proxy.has_held.is_set() or export.poll() == 0)
            export.kill()
        self.proxy.holds = lambda *_: False
        return self.proxy.has_held.is_set()

    def load(self, prefix: str) -> None:
        for key in self.s3.names(f"{prefix}/date="):
            folder = (self.loaded / key.removeprefix(f"{prefix}/")).parent
            folder.mkdir(parents=True, exist_ok=True)
            self.s3.client.download_file(BUCKET, key, str(folder / f"{uuid.uuid4()}.parquet"))
            self.s3.client.delete_object(Bucket=BUCKET, Key=key)

    def delete(self, name: str) -> None:
        self.s3.client.delete_object(Bucket=BUCKET, Key=f"{self.prefix}/{name}")

    def assert_all_is_loaded_once(self) -> None:
        self.load(self.prefix)
        assert_has_readings(self.loaded, range(self.sent))


@pytest.fixture(scope="module")
def server(tmp_path_factory: pytest.TempPathFactory) -> Iterator[S3]:
    with S3(tmp_path_factory.mktemp("s3")) as s3:
        yield s3


@pytest.fixture
def lake(nodes: Nodes, name: str, server: S3, tmp_path: Path) -> Iterator[Lake]:
    lake = Lake(nodes, name, server, tmp_path)
    with lake.proxy:
        yield lake
        lake.proxy.shutdown()


def test_it_resumes_in_s3(lake: Lake) -> None:
    for _ in range(3):
        lake.send()
        assert lake.export() == 0
    lake.assert_all_is_loaded_once()


def test_a_loader_gets_each_record_once_whichever_request_is_the_last(
    lake: Lake, capfd: pytest.CaptureFixture[str]
) -> None:
    def is_change(number: int) -> Callable[[str, str], bool]:
        changes = itertools.count()
        return lambda method, _: method not in ("GET", "HEAD") and next(changes) == number

    assert lake.export() == 0
    was_killed, questions = True, 0
    while was_killed:
        lake.send()
        was_killed = lake.export_until(is_change(lake.sent - 1))
        lake.load(lake.prefix)
        if lake.export() != 0:
            questions += 1
            lake.delete(capfd.readouterr().err.split("taken away, delete ")[1].split(",")[0])
            assert lake.export() == 0
        lake.assert_all_is_loaded_once()
    assert lake.sent > 4 and questions <= 1


@pytest.mark.parametrize("is_killed", [True, False])
def test_it_asks_if_an_upload_may_have_been_aborted(
    lake: Lake, capfd: pytest.CaptureFixture[str], is_killed: bool
) -> None:
    def abort_at_the_ticket(method: str, path: str) -> bool:
        if method != "PUT" or not path.endswith(".upload"):
            return False
        uploads = lake.s3.client.list_multipart_uploads(Bucket=BUCKET)["Uploads"]
        (upload,) = (it for it in uploads if it["Key"].startswith(f"{lake.prefix}/"))
        lake.s3.client.abort_multipart_upload(Bucket=BUCKET, Key=upload["Key"], UploadId=upload["UploadId"])
        lake.proxy.holds = lambda *_: False
        return is_killed

    lake.send()
    lake.proxy.holds = abort_at_the_ticket
    assert not is_killed or lake.export_until(abort_at_the_ticket)
    assert lake.export() == 1
    ticket = capfd.readouterr().err.split("if it never came, delete ")[1].strip()
    lake.delete(ticket)
    assert lake.export() == 0
    lake.assert_all_is_loaded_once()


def test_an_unanswered_request_is_made_again(lake: Lake, capfd: pytest.CaptureFixture[str]) -> None:
    lake.send()
    lake.proxy.holds = lambda method, _: method == "PUT" and not lake.proxy.has_held.is_set()
    assert lake.export() == 0
    assert "it is asked again" in capfd.readouterr().err
    lake.assert_all_is_loaded_once()


@pytest.mark.parametrize("fault", PASSING_FAULTS)
def test_each_write_outlasts_a_fault_that_passes(lake: Lake, fault: str) -> None:
    lake.send()
    lake.proxy.fails = every_write_fails_first(PASSING_FAULTS[fault], times=3)
    assert lake.export() == 0
    lake.assert_all_is_loaded_once()


def test_it_says_that_it_waits_for_a_store_that_keeps_refusing(
    lake: Lake, capfd: pytest.CaptureFixture[str]
) -> None:
    lake.send()
    lake.proxy.fails = lambda *_: PASSING_FAULTS["slow down"]
    with lake.start() as export:
        try:
            wait_until(lambda: "SlowDown" in capfd.readouterr().err)
            lake.proxy.fails = lambda *_: None
            assert export.wait(120) == 0
        finally:
            export.kill()
    lake.assert_all_is_loaded_once()


def test_a_prefix_is_kept_and_an_export_under_its_encoding_goes_on(lake: Lake) -> None:
    lake.prefix = "lake//münchen~[1]"
    lake.send()
    assert lake.export() == 0
    lake.prefix = "lake/münchen~[1]"
    lake.assert_all_is_loaded_once()

    lake.loaded /= "again"
    for lake.prefix in "k%C3%B6ln", "köln":
        lake.send()
        assert lake.export() == 0
    assert not lake.s3.names("köln/")
    lake.load("k%C3%B6ln")
    lake.assert_all_is_loaded_once()
