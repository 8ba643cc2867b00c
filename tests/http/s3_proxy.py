"""Stands before a test's S3 server, and can keep an answer back, or put a fault in its place."""

import http.client
import random
import threading
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from s3 import S3


@dataclass(frozen=True)
class Fault:
    """What a client gets in place of its answer. Without a status, the connection is closed."""

    status: int | None
    code: str = ""
    has_landed: bool = False


# What AWS's SDKs try again after.
PASSING_FAULTS = {
    "slow down": Fault(503, "SlowDown"),
    "timeout": Fault(400, "RequestTimeout"),
    "conflict": Fault(409, "OperationAborted"),
    "error after landing": Fault(500, "InternalError", has_landed=True),
    "hang-up after landing": Fault(None, has_landed=True),
}


def every_write_fails_first(fault: Fault, times: int) -> Callable[[str, str], Fault | None]:
    tries: Counter[tuple[str, str]] = Counter()

    def decide(method: str, path: str) -> Fault | None:
        tries[method, path] += 1
        return fault if method not in ("GET", "HEAD") and tries[method, path] <= times else None

    return decide


def far_away(seed: int) -> Callable[[str, str], Fault | None]:
    """It is 70 ms away. One request in fifty takes up to a second more, and one fails."""
    dice = random.Random(seed)

    def decide(_method: str, _path: str) -> Fault | None:
        time.sleep(0.07 + (dice.random() if dice.random() < 0.02 else 0))
        return dice.choice(list(PASSING_FAULTS.values())) if dice.random() < 0.02 else None

    return decide


class Proxy(ThreadingHTTPServer):
    request_queue_size = 256

    def __init__(self, s3: S3) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.s3, self.has_held = s3, threading.Event()
        self.variables = s3.variables | {"AWS_ENDPOINT": f"http://127.0.0.1:{self.server_port}"}
        # Given a request's method and path, once it has been carried out.
        self.holds: Callable[[str, str], bool] = lambda *_: False
        # Given the same, before that.
        self.fails: Callable[[str, str], Fault | None] = lambda *_: None
        threading.Thread(target=self.serve_forever, daemon=True).start()


class Handler(BaseHTTPRequestHandler):
    server: Proxy

    def forward(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        fault = self.server.fails(self.command, self.path)
        if fault and not fault.has_landed:
            return self.fail(fault)
        onward = http.client.HTTPConnection("127.0.0.1", self.server.s3.ports[0])
        onward.request(self.command, self.path, body, dict(self.headers))
        answer = onward.getresponse()
        content = answer.read()
        onward.close()
        if fault:
            return self.fail(fault)
        if self.server.holds(self.command, self.path):
            self.server.has_held.set()
            self.rfile.read()
            return None
        self.send_response_only(answer.status)
        for name, value in answer.getheaders():
            if name != "Transfer-Encoding":
                self.send_header(name, value)
        self.end_headers()
        self.wfile.write(content)
        return None

    def fail(self, fault: Fault) -> None:
        if fault.status:
            content = f"<Error><Code>{fault.code}</Code><Message>Try again.</Message></Error>".encode()
            self.send_response_only(fault.status)
            self.send_header("Content-Length", str(len(content)))
            self.end_headers()
            self.wfile.write(b"" if self.command == "HEAD" else content)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward
