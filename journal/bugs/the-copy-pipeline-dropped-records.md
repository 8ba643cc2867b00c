# The documented way to copy a stream dropped records, and succeeded

**Found by** a review. `produce` refused every line of a topic for its `slot_offset`. A key that had expired and begun again was answered "saved", and not stored.
And the last lines waited in `grep`'s buffer.

**Fix.** `produce` takes `slot_offset`. `consume` marks the `key_seq`s of a stream whose keys may expire, and `produce` leaves those out. Without `--json` it passes over
checkpoints, so the documented command needs no `grep`, and fails unless every record is saved.

**Tests.** `a_topic_is_copied_whole` and `a_key_that_expired_and_began_again_is_copied_whole`.

**Cost.** A copy of a stream whose keys expire has no `key_seq`s, so copying it twice stores it twice.
