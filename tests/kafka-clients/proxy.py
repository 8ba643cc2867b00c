"""Stands between a real client and the nodes, so that a test can lose the answers that it likes."""

import contextlib
import queue
import socket
import struct
import threading
import time

PRODUCE, METADATA = 0, 3


class Proxy:
    """It gives itself out for every broker. Each Produce request takes the next of its `fates`, if any.

    After one that is `unanswered`, the client is hung up on, and 2 s after one that is `unanswered late`.
    After one that is `unheard`, it is only sent no more answers. All reach the node.
    At one that is `held`, the client is hung up on. It reaches the node just before one that is `behind`.
    """

    def __init__(self, nodes, *fates):
        self.fates = list(fates)
        self.is_holding, self.lets_go, self.dials_since_holding = False, threading.Event(), 0
        self.answers_to_the_held: queue.Queue[bytes] = queue.Queue()
        self.error_of_the_held: int | None = None
        ports = [int(node["kafka"].split(":")[1]) for node in nodes.nodes]
        self.listeners = {port: socket.create_server(("127.0.0.1", 0)) for port in ports}
        self.ports = {port: listener.getsockname()[1] for port, listener in self.listeners.items()}
        self.address = f"127.0.0.1:{self.ports[ports[0]]}"

    def __enter__(self):
        for port in self.ports:
            self._start(self._accept, port)
        return self

    def __exit__(self, *_):
        for listener in self.listeners.values():
            listener.shutdown(socket.SHUT_RDWR)
            listener.close()

    def _start(self, work, *args):
        def run():
            with contextlib.suppress(OSError):
                work(*args)

        threading.Thread(target=run, daemon=True).start()

    def _accept(self, port):
        while True:
            self._start(self._pass_requests, self.listeners[port].accept()[0], port)

    def _pass_requests(self, client, port):
        with client, socket.create_connection(("127.0.0.1", port)) as node:
            asked = {}
            self.dials_since_holding += self.is_holding
            self._start(self._pass_answers, node, client, asked)
            for frame in frames(client):
                key = struct.unpack_from(">h", frame, 4)[0]
                fate = self.fates.pop(0) if key == PRODUCE and self.fates else None
                asked[frame[8:12]] = key, fate
                if fate == "held":
                    self.is_holding = True
                    client.shutdown(socket.SHUT_RDWR)
                    self.lets_go.wait(60)
                    node.sendall(frame)
                    # Its hang-up is held for longer still.
                    return time.sleep(60)
                if fate == "behind":
                    self.lets_go.set()
                    self.error_of_the_held = error_of_a_produce(self.answers_to_the_held.get(timeout=60))
                node.sendall(frame)
        return None

    def _pass_answers(self, node, client, asked):
        for frame in frames(node):
            key, fate = asked.pop(frame[4:8])
            if fate in ("unanswered", "unanswered late"):
                time.sleep(2 * (fate != "unanswered"))
                return client.shutdown(socket.SHUT_RDWR)
            if fate == "held":
                return self.answers_to_the_held.put(frame)
            if fate == "unheard":
                return None
            for port, own in self.ports.items() if key == METADATA else ():
                frame = frame.replace(b"127.0.0.1" + port.to_bytes(4), b"127.0.0.1" + own.to_bytes(4))
            client.sendall(frame)


def error_of_a_produce(answer: bytes) -> int:
    """That of its only slot. The header, the topic's name and the slot come first."""
    is_flexible = answer[9] != 0
    return struct.unpack_from(">h", answer, 15 + answer[10] if is_flexible else 22 + answer[13])[0]


def frames(connection):
    while len(length := connection.recv(4, socket.MSG_WAITALL)) == 4:
        yield length + connection.recv(int.from_bytes(length), socket.MSG_WAITALL)
