"""Any of Kafka's messages at any version, as dictionaries with the field names of Kafka's schemas."""

import functools
import io
import json
import re
import struct
import uuid
import zipfile
from typing import Any

from programs import TOOLS

Message = dict[str, Any]

NUMBERS = {"bool": "?", "int8": "b", "int16": "h", "uint16": "H", "int32": "i", "int64": "q"}
NO_ID = uuid.UUID(int=0)


@functools.cache
def schema(name: str) -> Message:
    (jar,) = TOOLS.glob("jars/kafka-clients-*.jar")
    with zipfile.ZipFile(jar) as files:
        return json.loads(re.sub(r"(?m)^\s*//.*$", "", files.read(f"common/message/{name}.json").decode()))


def is_among(version: int, versions: str) -> bool:
    """A schema writes `none`, `3`, `3-7` or `3+`."""
    bounds = [int(it) for it in re.findall(r"\d+", versions)]
    return bool(bounds) and bounds[0] <= version and (versions.endswith("+") or version <= bounds[-1])


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def take_varint(source: io.BytesIO) -> int:
    (byte,) = source.read(1)
    return byte if byte < 128 else byte & 127 | take_varint(source) << 7


def take(source: io.BytesIO, form: str) -> tuple[Any, ...]:
    return struct.unpack(f">{form}", source.read(struct.calcsize(f">{form}")))


class Codec:
    """One version of one message. A field that the version lacks is not sent."""

    def __init__(self, name: str, version: int) -> None:
        self.schema, self.version = schema(name), version
        self.is_flexible = is_among(version, self.schema["flexibleVersions"])

    def encode(self, message: Message) -> bytes:
        return self._put_struct(self.schema["fields"], message)

    def decode(self, source: io.BytesIO) -> Message:
        message = self._take_struct(self.schema["fields"], source)
        assert not source.read(), f"bytes follow a {self.schema['name']}"
        return message

    def _present(self, fields: list[Message]) -> list[Message]:
        return [it for it in fields if is_among(self.version, it["versions"])]

    def _members(self, field: Message, kind: str) -> list[Message]:
        common = {it["name"]: it for it in self.schema.get("commonStructs", [])}
        return common.get(kind, field)["fields"]

    def _default(self, field: Message) -> Any:
        kind, default = field["type"], str(field.get("default", ""))
        if default == "null":
            return None
        if kind in NUMBERS:
            return default.lower() == "true" if kind == "bool" else int(default or "0", 0)
        if kind.startswith("[]"):
            return []
        return {"string": default, "bytes": b"", "uuid": NO_ID}.get(kind)

    def _put_struct(self, fields: list[Message], message: Message) -> bytes:
        assert not (unknown := message.keys() - {it["name"] for it in fields}), f"no such field: {unknown}"
        plain, tagged = b"", []
        for field in self._present(fields):
            if "tag" not in field:
                plain += self._put(field, field["type"], message.get(field["name"], self._default(field)))
            elif field["name"] in message:
                value = self._put(field, field["type"], message[field["name"]])
                tagged.append(varint(field["tag"]) + varint(len(value)) + value)
        return plain + (varint(len(tagged)) + b"".join(tagged) if self.is_flexible else b"")

    def _put(self, field: Message, kind: str, value: Any) -> bytes:
        if kind in NUMBERS:
            return struct.pack(f">{NUMBERS[kind]}", value)
        if kind == "uuid":
            return value.bytes
        if kind[0].isupper():
            return self._put_struct(self._members(field, kind), value)
        value = value.encode() if isinstance(value, str) else value
        length = -1 if value is None else len(value)
        form = ">h" if kind == "string" else ">i"
        head = varint(length + 1) if self.is_flexible else struct.pack(form, length)
        if kind.startswith("[]"):
            return head + b"".join(self._put(field, kind[2:], it) for it in value or [])
        return head + (value or b"")

    def _take_struct(self, fields: list[Message], source: io.BytesIO) -> Message:
        fields = self._present(fields)
        message = {
            it["name"]: self._default(it) if "tag" in it else self._take(it, it["type"], source)
            for it in fields
        }
        for _ in range(take_varint(source) if self.is_flexible else 0):
            tag, value = take_varint(source), io.BytesIO(source.read(take_varint(source)))
            (field,) = (it for it in fields if it.get("tag") == tag)
            message[field["name"]] = self._take(field, field["type"], value)
        return message

    def _take(self, field: Message, kind: str, source: io.BytesIO) -> Any:
        if kind in NUMBERS:
            return take(source, NUMBERS[kind])[0]
        if kind == "uuid":
            return uuid.UUID(bytes=source.read(16))
        if kind[0].isupper():
            may_be_null = kind == field["type"] and "nullableVersions" in field
            is_null = may_be_null and take(source, "b") == (-1,)
            return None if is_null else self._take_struct(self._members(field, kind), source)
        form = "h" if kind == "string" else "i"
        length = take_varint(source) - 1 if self.is_flexible else take(source, form)[0]
        if length < 0:
            assert is_among(self.version, field.get("nullableVersions", "none")), f"{field['name']} is null"
            return None
        if kind.startswith("[]"):
            return [self._take(field, kind[2:], source) for _ in range(length)]
        return source.read(length).decode() if kind == "string" else source.read(length)
