"""A few of Kafka's requests, in their oldest versions, for what no client would send when it is told to."""

import socket
import ssl
import struct
import time
import zlib


def pack(form, *values):
    return struct.pack(f">{form}", *values)


def text(value):
    return pack("h", len(value)) + value.encode()


def take_text(answer):
    length = int.from_bytes(answer[:2])
    return answer[2 : 2 + length].decode(), answer[2 + length :]


def blob(value):
    return pack("i", len(value)) + value


def array(items):
    return pack("i", len(items)) + b"".join(items)


def varint(length):
    number = 2 * length
    places = range(0, max(1, number.bit_length()), 7)
    return bytes(number >> it & 127 | 128 * (it != places[-1]) for it in places)


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


def batch(
    value,
    producer=-1,
    first=-1,
    epoch=0,
    timestamp=None,
    key=None,
    has_latest_time=True,
    gzip=False,
    is_transactional=False,
    key_seq=None,
):
    """One record, or one for each value in a list."""
    key = varint(len(key)) + key.encode() if key else b"\x01"
    headers = b"\x02\x0ekey_seq" + varint(len(key_seq)) + key_seq.encode() if key_seq else b"\0"
    values, records = [value] if isinstance(value, str) else value, b""
    for index, each in enumerate(values):
        record = b"\0\0" + varint(index) + key + varint(len(each)) + each.encode() + headers
        records += varint(len(record)) + record
    records = zlib.compress(records, wbits=31) if gzip else records
    at = timestamp or int(time.time() * 1000)
    latest = at if has_latest_time else -1
    flags = gzip | is_transactional << 4
    checked = pack("hiqqqhii", flags, len(values) - 1, at, latest, producer, epoch, first, len(values))
    checked += records
    return pack("qiibI", 0, len(checked) + 9, -1, 2, crc32c(checked)) + checked


class Connection:
    def __init__(self, nodes, node=0, credential=None, source="127.0.0.1", client_id="by-hand"):
        self.client_id, self.has_named_a_library = client_id, False
        host, port = nodes.nodes[node]["kafka"].split(":")
        self.socket = socket.create_connection((host, port), 60, (source, 0))
        if nodes.authority:
            context = ssl.create_default_context(cafile=nodes.authority)
            context.verify_flags &= ~ssl.VERIFY_X509_STRICT
            self.socket = context.wrap_socket(self.socket, server_hostname=host)
        self.answers = self.socket.makefile("rb")
        if nodes.authority:
            user, password = credential or nodes.admin
            self.ask(17, 1, text("PLAIN"))
            self.ask(36, 0, blob(f"\0{user}\0{password}".encode()))

    def send(self, key, version, body, correlation_id=1):
        self.socket.sendall(blob(pack("hhi", key, version, correlation_id) + text(self.client_id) + body))

    def receive(self):
        if len(length := self.answers.read(4)) < 4:
            raise ConnectionError("the node has hung up")
        answer = self.answers.read(int.from_bytes(length))
        if answer != pack("i", -1):
            return answer[4:]
        # Only KafkaJS passes over an answer to no request.
        assert not self.has_named_a_library and self.client_id != "sarama", "this client would hang up"
        return self.receive()

    def ask(self, key, version, body):
        self.send(key, version, body)
        return self.receive()

    def name_library(self, name, version="1"):
        self.has_named_a_library = True
        self.ask(
            18, 3, b"\0" + b"".join(bytes([len(it) + 1]) + it.encode() for it in (name, version)) + b"\0"
        )
        return self

    def producer_id(self):
        return struct.unpack(">ihqh", self.ask(22, 0, pack("hi", -1, 60000)))[2]

    def begin_produce(self, topic, records, slot=0, version=3):
        self.begin_produce_many(topic, {slot: records}, version)

    def begin_produce_many(self, topic, batches, version=3, timeout_ms=30000):
        slots = array([pack("i", slot) + blob(records) for slot, records in batches.items()])
        self.send(0, version, pack("hhi", -1, -1, timeout_ms) + array([text(topic) + slots]))

    def begin_deletion(self, topic):
        self.send(20, 1, array([text(topic)]) + pack("i", 30000))

    def produced(self):
        """The error code and the offset."""
        return struct.unpack(">hq", self.receive()[-22:-12])

    def produce(self, topic, records, slot=0):
        self.begin_produce(topic, records, slot)
        return self.produced()

    def fetch(self, topic, offset, wait_ms):
        """The first slot's error code, its high watermark, and whether it gave any records."""
        slots = array([pack("iqi", 0, offset, 1 << 20)])
        answer = self.ask(1, 4, pack("iiiib", -1, wait_ms, 1, 1 << 20, 0) + array([text(topic) + slots]))
        error, end, _, _, size = struct.unpack_from(">hqqii", answer, 18 + len(topic))
        return error, end, size > 0

    def offsets(self, topic, slots, mark):
        """Each slot's error code and offset."""
        wanted = array([pack("iq", slot, mark) for slot in slots])
        answer = self.ask(2, 1, pack("i", -1) + array([text(topic) + wanted]))
        return [
            (error, offset) for _, error, _, offset in struct.iter_unpack(">ihqq", answer[10 + len(topic) :])
        ]

    def count_brokers(self, topic):
        return struct.unpack_from(">i", self.ask(3, 0, array([text(topic)])))[0]

    def leaders(self, topic, slots, zones=1):
        """The brokers that lead any of its slots."""
        answer = self.ask(3, 7, array([text(topic)]) + b"\0")
        slot = struct.Struct(f">h{6 + 2 * zones}i")
        return {leader for _, _, leader, *_ in slot.iter_unpack(answer[-slot.size * slots :])}

    def count_groups(self):
        return struct.unpack_from(">hi", self.ask(16, 0, b""))[1]
