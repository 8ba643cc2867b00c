"""Finding text in a node's files, where records may be compressed and laid over the sectors of a write-ahead file."""

import ctypes
import functools
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

from .sealed import SECTOR, SECTOR_BODY, SECTOR_HEAD

ZSTD_MAGIC = b"\x28\xb5\x2f\xfd"
STENCIL_MARK = b"tls\x83"
MOST_FRAME_BYTES = 16 << 20


def unpacked(name: str, content: bytes) -> bytes:
    """All that can be read in a file, or in whole sectors of one: its bytes, and what each compressed frame in it holds."""
    bodies = _bodies(name, content)
    return b"\n".join([bodies, *(plain for _, plain in _frames(bodies))])


def places(name: str, content: bytes, text: bytes) -> list[int]:
    """In order, a byte of the file within each plain copy of `text`, and within each frame that has any."""
    bodies = _bodies(name, content)
    found = [*_find_all(bodies, text), *(middle for middle, plain in _frames(bodies) if text in plain)]
    if _has_sectors(name):
        found = [at // SECTOR_BODY * SECTOR + SECTOR_HEAD + at % SECTOR_BODY for at in found]
    return sorted(found)


@functools.cache
def zstd() -> ctypes.CDLL:
    library, size, pointer = ctypes.CDLL("libzstd.so.1"), ctypes.c_ssize_t, ctypes.c_void_p
    for function, arguments in (
        (library.ZSTD_findFrameCompressedSize, [pointer, size]),
        (library.ZSTD_decompress, [pointer, size, pointer, size]),
        (library.ZSTD_compress, [pointer, size, pointer, size, ctypes.c_int]),
    ):
        function.restype, function.argtypes = size, arguments  # An error reads as a negative size.
    return library


@functools.cache
def _stencil() -> ctypes.CDLL:
    with tempfile.TemporaryDirectory() as folder:
        path, source = f"{folder}/stencil.so", Path(__file__).with_name("stencil.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-O1", "-o", path, source], check=True)
        library, size, pointer = ctypes.CDLL(path), ctypes.c_size_t, ctypes.c_void_p
    library.unpack_stencil.restype, library.unpack_stencil.argtypes = size, [pointer, size, pointer, size, pointer]
    return library


def _has_sectors(name: str) -> bool:
    return "wal-" in name or "shared-" in name


def _bodies(name: str, content: bytes) -> bytes:
    if not _has_sectors(name):
        return content
    return b"".join(content[at : at + SECTOR_BODY] for at in range(SECTOR_HEAD, len(content), SECTOR))


def _find_all(content: bytes, text: bytes) -> Iterator[int]:
    at = -1
    while (at := content.find(text, at + 1)) >= 0:
        yield at


def _frames(content: bytes) -> Iterator[tuple[int, bytes]]:
    """The middle of each frame, and what it unpacks to."""
    address, plain = ctypes.cast(content, ctypes.c_void_p).value, ctypes.create_string_buffer(MOST_FRAME_BYTES)
    for at in _find_all(content, ZSTD_MAGIC):
        stored = zstd().ZSTD_findFrameCompressedSize(address + at, len(content) - at)
        if stored > 0 and (size := zstd().ZSTD_decompress(plain, len(plain), address + at, stored)) > 0:
            yield at + stored // 2, ctypes.string_at(plain, size)
    for at in _find_all(content, STENCIL_MARK):
        length = ctypes.c_size_t()
        if size := _stencil().unpack_stencil(plain, len(plain), address + at, len(content) - at, ctypes.byref(length)):
            yield at + length.value // 2, ctypes.string_at(plain, size)
