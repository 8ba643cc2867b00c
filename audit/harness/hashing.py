"""XXH3-64 with seed 0, for keys of 9 to 16 bytes. Python has none, and the audit must not borrow the system's own."""

import functools

MASK = 2**64 - 1


@functools.cache
def key_hash(key):
    data = key.encode()
    assert 9 <= len(data) <= 16
    low = int.from_bytes(data[:8], "little") ^ 0x1F67B3B7A4A44072 ^ 0x78E5C0CC4EE679CB
    high = int.from_bytes(data[-8:], "little") ^ 0x2172FFCC7DD05A82 ^ 0x8E2443F7744608B8
    product = low * high
    mixed = (
        len(data) + int.from_bytes(low.to_bytes(8, "little"), "big") + high + (product & MASK ^ product >> 64)
    ) & MASK
    mixed = (mixed ^ mixed >> 37) * 0x165667919E3779F9 & MASK
    return mixed ^ mixed >> 32


def murmur2(data):
    """With Kafka's seed. It gives a key its slot in a topic."""
    m, mask = 0x5BD1E995, 2**32 - 1
    mixed, whole = 0x9747B28C ^ len(data), len(data) // 4 * 4
    for at in range(0, whole, 4):
        word = int.from_bytes(data[at : at + 4], "little") * m & mask
        mixed = mixed * m & mask ^ (word ^ word >> 24) * m & mask
    if data[whole:]:
        mixed = (mixed ^ int.from_bytes(data[whole:], "little")) * m & mask
    mixed = (mixed ^ mixed >> 13) * m & mask
    return mixed ^ mixed >> 15
