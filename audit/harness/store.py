"""As much of S3 as a node needs. It is ours so that it can misbehave, and tell the record of every change."""

import contextlib
import copy
import hashlib
import os
import random
import re
import socket
import threading
import time
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote, urlsplit

from .network import CLIENTS

PORT, PREFIX = 9000, "readings/"
URL = "s3://tidewater/readings"
# Longer than the 8 s after which a node gives a request up.
LATE_S = 12


class Store:
    def __init__(self, record):
        self.objects, self.record = {}, record
        self.fault, self.lock, self.uploads = None, threading.Lock(), {}
        self._connections = set()
        # `pick_fault` takes a request's host, method and path. `fetched` has the host and name of every GET.
        self.pick_fault, self.fetched = lambda *_: None, set()
        self.replicas = {}
        os.environ.update(
            AWS_ACCESS_KEY_ID="audit",
            AWS_SECRET_ACCESS_KEY="audit-secret",
            AWS_REGION="us-east-1",
            AWS_ENDPOINT=f"http://{CLIENTS}:{PORT}",
        )
        self._listen()

    def _listen(self):
        self._server = _Server((CLIENTS, PORT), _Request)
        self._server.store, self._server.connections = self, self._connections
        self.record.background(self._server.serve_forever, 0.05)

    def named(self, prefix):
        return sorted(name for name in list(self.objects) if name.startswith(prefix))

    @contextlib.contextmanager
    def replicated_for(self, host):
        """That host finds a replica of the bucket at the URL. It follows the bucket, and what is put in it goes no further."""
        replica, is_over = copy.copy(self), threading.Event()
        replica.objects, replica.uploads, replica.record = dict(self.objects), {}, _Unrecorded()

        def follow():
            while not is_over.wait(0.2):
                with self.lock:
                    replica.objects.update(self.objects)

        self.record.add("store fault", what="replica", host=host)
        self.record.background(follow)
        self.replicas[host] = replica
        yield
        is_over.set()
        del self.replicas[host]
        self.record.add("store fault", what=None)

    @contextlib.contextmanager
    def failing(self, fault):
        """`stopped`, or one of those in `_Request.serve`."""
        self.record.add("store fault", what=fault)
        self.fault = fault
        if fault == "stopped":
            self._server.shutdown()
            self._server.server_close()
            for connection in list(self._connections):
                with contextlib.suppress(OSError):
                    connection.shutdown(socket.SHUT_RDWR)
        yield
        self.record.add("store fault", what=None)
        self.fault = None
        if fault == "stopped":
            self._listen()


class _Unrecorded:
    def add(self, *_, **__):
        """What reaches only a replica is not in the store."""


class _Server(ThreadingHTTPServer):
    request_queue_size = 128

    def handle_error(self, *_):
        """A node that is killed, or gives up, hangs up in mid-request."""


def _xml(root, **fields):
    return f"<{root}>{''.join(f'<{name}>{text}</{name}>' for name, text in fields.items())}</{root}>"


def _error(status, code):
    return status, _xml("Error", Code=code, Message=code), {}


def _etag(content):
    return f'"{hashlib.md5(content).hexdigest()}"'


class _Request(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle(self):
        self.server.connections.add(self.connection)
        try:
            super().handle()
        finally:
            self.server.connections.discard(self.connection)

    def log_message(self, *_):
        pass

    def serve(self):
        self.store = self.server.store.replicas.get(self.client_address[0], self.server.store)
        length = int(self.headers.get("Content-Length", 0))
        body, fault, is_change = (
            self.rfile.read(length),
            self.store.fault,
            self.command not in ("GET", "HEAD"),
        )
        fault = self.store.pick_fault(self.client_address[0], self.command, unquote(self.path)) or fault
        if len(body) < length or fault == "stopped":
            self.close_connection = True
            return
        if fault == "erratic":
            fault = random.choice([None] * 6 + ["busy", "slow", "losing answers", "losing answers"] * 2 + ["late"])
        time.sleep({"slow": random.uniform(0.5, 2), "late": LATE_S}.get(fault, 0))
        if fault == "busy" or fault == "read-only" and is_change:
            status, content, headers = _error(503, "SlowDown")
        elif fault == "refusing":
            status, content, headers = _error(403, "AccessDenied")
        else:
            with self.store.lock:
                status, content, headers = self._carry_out(body)
        content = content.encode() if isinstance(content, str) else content
        self.close_connection = fault == "losing answers"
        if not (self.close_connection and is_change):
            self.send_response(status)
            for name, value in {"Content-Length": len(content), **headers}.items():
                self.send_header(name, value)
            self.end_headers()
            if self.command != "HEAD":
                self.wfile.write(content[: len(content) // 2] if self.close_connection else content)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve

    def _carry_out(self, body):
        url, uploads = urlsplit(self.path), self.store.uploads
        name = unquote(url.path).removeprefix("/tidewater").removeprefix("/").removeprefix(PREFIX)
        query = dict(parse_qsl(url.query, keep_blank_values=True))
        if "list-type" in query:
            return self._list(query)
        if "delete" in query:
            keys = re.findall("<Key>(.*?)</Key>", body.decode())
            for key in keys:
                self._delete(key.removeprefix(PREFIX))
            return 200, f"<DeleteResult>{''.join(_xml('Deleted', Key=key) for key in keys)}</DeleteResult>", {}
        if "uploads" in query:
            uploads[upload := uuid.uuid4().hex] = {}
            return 200, _xml("InitiateMultipartUploadResult", UploadId=upload), {}
        if "uploadId" in query:
            return self._multipart(name, query, body)
        if self.command == "PUT":
            return self._put(name, body)
        if self.command == "DELETE":
            self._delete(name)
            return 204, "", {}
        return self._get(name)

    def _multipart(self, name, query, body):
        if (parts := self.store.uploads.get(query["uploadId"])) is None:
            return _error(404, "NoSuchUpload")
        if self.command == "PUT":
            parts[int(query["partNumber"])] = body
            return 200, "", {"ETag": _etag(body)}
        del self.store.uploads[query["uploadId"]]
        if self.command == "DELETE":
            return 204, "", {}
        status, error, headers = self._put(name, b"".join(parts[number] for number in sorted(parts)))
        return status, error or _xml("CompleteMultipartUploadResult", ETag=headers["ETag"]), {}

    def _put(self, name, content):
        if self.headers.get("If-None-Match") == "*" and name in self.store.objects:
            return _error(412, "PreconditionFailed")
        self.store.objects[name] = content
        self.store.record.add("put", name=name, etag=_etag(content), by=self.client_address[0])
        return 200, "", {"ETag": _etag(content)}

    def _delete(self, name):
        if self.store.objects.pop(name, None) is not None:
            self.store.record.add("deleted", name=name, by=self.client_address[0])

    def _get(self, name):
        if (content := self.store.objects.get(name)) is None:
            return _error(404, "NoSuchKey")
        if self.command == "GET":
            self.store.fetched.add((self.client_address[0], name))
        headers = {"ETag": _etag(content), "Last-Modified": self.date_time_string()}
        if not (asked := re.fullmatch(r"bytes=(\d*)-(\d*)", self.headers.get("Range", ""))):
            return 200, content, headers
        size = len(content)
        first = int(asked[1]) if asked[1] else max(0, size - int(asked[2]))
        end = min(size, int(asked[2]) + 1) if asked[1] and asked[2] else size
        if first >= size:
            return _error(416, "InvalidRange")
        return 206, content[first:end], {**headers, "Content-Range": f"bytes {first}-{end - 1}/{size}"}

    def _list(self, query):
        contents = "".join(
            _xml("Contents", Key=PREFIX + name, Size=len(content), LastModified="2027-01-01T00:00:00Z")
            for name, content in sorted(self.store.objects.items())
            if (PREFIX + name).startswith(query.get("prefix", "")) and PREFIX + name > query.get("start-after", "")
        )
        return 200, f"<ListBucketResult><IsTruncated>false</IsTruncated>{contents}</ListBucketResult>", {}
