"""Everything that tidelog raises, apart from `ValueError` and `TypeError` for bad arguments."""


class TidelogError(Exception):
    """The base of all the others."""


class Timeout(TidelogError, TimeoutError):
    """The wait is over. That says nothing of whether what was asked for will still happen."""


class Closed(TidelogError):
    """The producer, reader or member has been closed."""


class AccessDenied(TidelogError):
    """The credentials are missing or revoked, or lack the right."""


class StreamNotFound(TidelogError):
    """There is no such stream, or it has been deleted."""


class StreamExists(TidelogError):
    """There is already a stream with this name."""


class RecordRefused(TidelogError):
    """The record is not stored, and never will be."""


class OutOfSequence(RecordRefused):
    """The record's `key_seq` is above its key's next, which is `expected`, and its predecessor is missing."""

    def __init__(self, expected: int) -> None:
        super().__init__(expected)
        self.expected = expected

    def __str__(self) -> str:
        return f"key_seq is out of sequence: expected {self.expected}"


class OutcomeUnknown(TidelogError):
    """The record may or may not be stored. Only one with a `key_seq` is safe to send again."""


class BadCheckpoint(TidelogError, ValueError):
    """The checkpoint is damaged, or is of another stream or other hashes."""


class CheckpointExpired(TidelogError):
    """Retention has deleted records that had yet to be read. The message names the gap."""


class Replaced(TidelogError):
    """The group took this member for dead and refused its commit. It joins again when it next reads."""


class RolledBack(TidelogError):
    """The split or merge did not happen, and the stream goes on as before."""
