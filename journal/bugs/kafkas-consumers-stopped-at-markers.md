# Kafka's consumers stopped at markers and holes

**Found by** independent tests of restores, migration, transactions and gateways, on release 0.3.0.

**How it showed.**

- After a move or a restore, no client passed a slot's last marker. Streams never finished loading its state.
- KafkaJS never passed a marker at all. It stopped for good before a transaction of 10 MB, and committed an offset that retention later deleted.
- kafka-python 2.0 raised `IndexError` at a slot that ended in a resend.

**Cause.** A fetch gave either records or a gap, and only a consumer that followed the gap moved the cursor on. A gap has no bytes, so the wait for `min_bytes` threw it away. After a jump the cursor then searched again from the offset that was asked for, and met the same marker.
A cursor asked for a transaction's verdict only if the undecided record was at that very offset. And only librdkafka was sent a marker for a gap: KafkaJS ignores the empty batch that the others got.

**Fix.** A fetch gives records and the place that it has reached. The [cursor](../../crates/client/src/machine/slots/cursor.rs) remembers what it has passed, and searches, waits and parks from there, whether or not its consumer follows.
One function encodes the records and then the gap, in [a form chosen by how the client fetches](../../docs/internals/kafka-internals.md#offsets-without-records).

| option | why not |
|---|---|
| a marker for every client | kafka-python 2.0 hands it to its application as a record, and other old libraries may |
| a marker only for clients that name themselves | KafkaJS does not |
| nothing for any client that asks for no fetch session | This was tried. An independent test found that aiokafka up to 0.13 then never reached an end behind a marker, as it had under release 0.3.0 |
| an empty batch for every client at versions 5 to 10 | This was tried. An independent test found that segmentio's kafka-go goes back to offset 1 at an answer that has nothing else, and so read its slot again and again. Release 0.3.0 did that to it after 9 s of quiet |
| the gap in an answer of its own | KafkaJS moves past it, but commits only after an answer that has records |

**Tests.** `tests/kafka-clients/test_positions.py`, and the unit tests of `cursor.rs` and `records/tests.rs`.

**Cost.** 78 bytes for each slot of an answer that ends in a gap. A client that is sent neither form stays before a slot's last holes until a record follows them.
