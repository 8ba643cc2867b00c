"""Certificates, and then their authority, are replaced on running nodes while every API is in use over TLS."""

import re
import shutil
import socket
import ssl
import time

from harness.record import within
from harness.stage import scenario
from harness.topic import KAFKA_PORT, open_kafka_ports

from .apis import every_api
from .kafka import WITH_KAFKA

# A node reads its identity file each second.
RELOAD_S = 5
BRIEF_S = 20


def _certs(s, *flags, folder="secrets"):
    reply = s.cli.call("certs", "--dir", s.folder / folder, *flags, json_flag=())
    assert reply.code == 0, reply


def _issued(s, node, folder="secrets"):
    return s.folder / folder / f"node-{node.host}.toml"


def _installed(node):
    return node.log.with_suffix(".identity")


def _prepare(s):
    """Nodes begin with the old authority alone. Clients read their files only at a start, so they get both now."""
    open_kafka_ports(s)
    for node in s.cluster.nodes:
        node.security = ["--identity", shutil.copy(_issued(s, node), _installed(node))]
    shutil.copytree(s.folder / "secrets", s.folder / "old-secrets")
    _certs(s, "--rotate", "add")


def _field(text, name):
    return re.search(f'^{name} = """.*?"""', text, re.MULTILINE | re.DOTALL)[0]


def _shows(node, identity):
    """Whether each of its ports gives a new connection this file's certificate."""
    context = ssl.create_default_context()
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    due = ssl.PEM_cert_to_DER_cert(_field(identity, "certificate").split('"""')[1].strip())
    for port in (node.address.partition(":")[2], node.http.partition(":")[2], KAFKA_PORT):
        try:
            with context.wrap_socket(socket.create_connection((node.host, port), timeout=3)) as connection:
                if connection.getpeercert(binary_form=True) != due:
                    return False
        except OSError:
            return False
    return True


def _hand_out(s):
    """Each node then loses its connections, so that it must make new ones with peers that have the old files."""
    for node in s.cluster.nodes:
        _installed(node).write_text(identity := _issued(s, node).read_text())
        is_used = within(RELOAD_S, lambda node=node, identity=identity: _shows(node, identity))
        s.expect("T4", is_used, "every port uses a new certificate with no restart", node.address)
        s.cluster.reset_connections(node)
        time.sleep(1)


def _bad_files(s, node):
    good = _installed(node).read_text()
    _certs(s, "--hosts", node.host, folder="foreign")
    foreign = _issued(s, node, "foreign").read_text()
    shutil.copytree(s.folder / "secrets", s.folder / "expired")
    _certs(s, "--renew", "--valid-for", "1s", folder="expired")
    yield "half written", good[: len(good) // 2]
    yield "another cluster's", foreign
    yield "with another key", good.replace(_field(good, "private_key"), _field(foreign, "private_key"))
    yield "from no authority in it", good.replace(_field(good, "authority"), _field(foreign, "authority"))
    yield "expired", _issued(s, node, "expired").read_text()


def _expect_rejections(s, node):
    good = _installed(node).read_text()
    for what, bad in _bad_files(s, node):
        for identity, is_rejected in ((bad, 1), (good, 0)):
            _installed(node).write_text(identity)
            is_said = within(RELOAD_S, lambda due=is_rejected: node.metric("tidelog_identity_file_rejected") == due)
            s.expect("T5", is_said and _shows(node, good), "a bad file is reported, and not used", (what, is_rejected))


@scenario(nodes=3, secured=True, **WITH_KAFKA | {"prepare": _prepare})
def new_certificates(s):
    with every_api(s):
        _hand_out(s)
        _expect_rejections(s, s.victim())
        _certs(s, "--rotate", "switch", "--valid-for", f"{BRIEF_S}s")
        expired_at = time.monotonic() + BRIEF_S
        _hand_out(s)
        _certs(s, "--rotate", "retire")
        _hand_out(s)
        # From here on, a node that still dialled with an earlier certificate would be refused.
        time.sleep(max(0, expired_at + 2 - time.monotonic()))
        for node in s.cluster.nodes:
            s.cluster.kill(node)
            time.sleep(1)
            s.cluster.start(node)
            s.cluster.await_healthy()
        outdated = s.cli.call("status", "--timeout", 3, "--credentials", s.folder / "old-secrets/admin.toml")
        s.expect("T4", outdated.code == 1, "a client that trusts only the old authority is answered no more", outdated)


def _answer_to_a_long_first_request(node):
    """It is sent in one write with the end of the handshake."""
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    context = ssl.create_default_context(cafile=node.secrets / "ca.pem")
    tls = context.wrap_bio(incoming, outgoing, server_hostname=node.host)
    with socket.create_connection(node.http.split(":"), timeout=10) as connection:

        def finish(step):
            while True:
                try:
                    return step()
                except ssl.SSLWantReadError:
                    connection.sendall(outgoing.read())
                    incoming.write(received) if (received := connection.recv(1 << 16)) else incoming.write_eof()

        try:
            finish(tls.do_handshake)
            tls.write(f"GET /healthz?{'a' * 22_000} HTTP/1.1\r\nHost: {node.host}\r\n\r\n".encode())
            return finish(tls.read)[:20]
        except OSError as error:
            return repr(error).encode()


@scenario(nodes=3, secured=True)
def long_first_requests(s):
    answers = {_answer_to_a_long_first_request(node) for node in s.cluster.nodes * 10}
    s.expect("T8", all(each.startswith(b"HTTP/1.1 ") for each in answers), "each is answered", answers)
