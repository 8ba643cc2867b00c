# Frames of many small parts took a node past its memory

**Found by** going through the requests of the native and HTTP ports for costs that are not charged. A credential with no right to do either of these took a node of 128 MiB past that with one frame.

| the frame of 4 MiB | cause | the node's peak |
|---|---|---|
| A Kafka group's commit for 330,000 topics | It was decoded before any right or limit was looked at, and a map with one entry takes hundreds of bytes | 210 MiB |
| Empty batches for a stream with a long name | Each was told why it was denied, in an answer of 38 MB | 141 MiB |

**Fix.** The decoder of clients' frames [counts its steps](../../crates/protocol/src/wire/parts.rs), and a call with more than any valid one has is refused as invalid. A denial counts towards its credential's rate, and beyond that the batch is told to try again.

**Tests.** `a_call_of_many_small_parts_takes_little_memory_to_refuse`, `the_reasons_for_denying_batches_count_towards_a_credentials_rate` and `the_largest_honest_calls_are_decoded`.

**Cost.** One Kafka commit can have only about 24,000 slots, if each has metadata. A credential that floods a stream which it may not write is slowed in its other calls too.

## The rest of that pass

These are from reading, but for the first, and none is changed.

- Questions about lineage wait in one queue, and are charged only by their size. Eight connections that kept it full made another credential's reader take 1.1 to 1.7 s to read one record. Deeper lineage would make that longer.
- A client that has once been given a signal to forward across a cut can send it again and again, and may be answered each time with the map's changes since. That is not charged.
- The dashboard's figures, its reads and the metrics of streams are each shared or taken in turn by a credential's callers, and go through its rate. `/dashboard/history` and `/safe-to-stop` only go through the rate.
