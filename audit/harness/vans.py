"""Vans that number their readings, and move between the gateways of the five Kafka clients."""

import random
import threading
import zlib

# So many vans take turns, until each has had so many readings. Then new ones come, so faults meet first readings too.
VANS_AT_ONCE, READINGS_A_VAN = 4, 10


class Vans:
    """All their readings are in one row, and a reading's *place* is its index there."""

    def __init__(self, name: str, slots: int) -> None:
        self._name, self._slots, self._lock = name, slots, threading.Lock()
        self._first_unsaved = 0
        self._saved_beyond: set[int] = set()

    def on_saved(self, place: int) -> None:
        with self._lock:
            self._saved_beyond |= {place} if place >= self._first_unsaved else set()
            while self._first_unsaved in self._saved_beyond:
                self._saved_beyond.remove(self._first_unsaved)
                self._first_unsaved += 1

    def next_places(self, rng: random.Random, sent_to: int, count: int, is_idempotent: bool) -> range:
        """What a gateway sends next, which has sent all below `sent_to` and had no failure since. Some are resends."""
        unsent = max(self._first_unsaved, sent_to)
        first = max(0, unsent - rng.choice((0, 0, 1, 3, 20)))
        end = first + count
        # The documents tell a producer without idempotence to have a van's first reading saved before it sends the second.
        seconds = (it for it in range(first, end) if it // VANS_AT_ONCE % READINGS_A_VAN == 1)
        too_early = (it for it in seconds if it - VANS_AT_ONCE >= self._first_unsaved and not is_idempotent)
        return range(first, next(too_early, end))

    def reading(self, place: int) -> dict[str, str | int]:
        turn, van = divmod(place, VANS_AT_ONCE)
        key, key_seq = f"{self._name}-{turn // READINGS_A_VAN}-{van}", turn % READINGS_A_VAN
        slot, value = zlib.crc32(key.encode()) % self._slots, f"{key}:{key_seq}".encode().hex()
        return {"key": key, "key_seq": str(key_seq), "slot": slot, "value": value}
