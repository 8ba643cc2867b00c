# Fetches broke three of Kafka's rules

Each was found through another project's bug reports. tidelog's own tests used only clients' defaults, which is why [the comparison](../comparing-with-kafka.md) now exists.

| what happened | cause | fix |
|---|---|---|
| kafka-go's `Client.Fetch` was always refused | Any session id but 0 was taken for a session, and it sends -1 | The epoch decides, as in Kafka: 0 and -1 are full fetches |
| An answer passed `max_bytes`, and librdkafka hung up on each | A cursor gives whole runs of 16 KiB, and counts tidelog's bytes rather than Kafka's | The encoder stops at the exact limit. Only an answer's first record may pass it |
| A fetch with `min_bytes=0` or `max_wait_ms=0` got nothing on a new connection | "Do not wait" was applied to tidelog's own read from another node | Those limits now concern only records that have yet to be written |

**Exact limits can starve a large record,** which fits only when it is first. Kafka leaves it to clients to rotate their slots. The gateway already reorders topics,
so it now puts first the slot that it served longest ago, and a topic keeps its place while such a slot is left out.

**There are two waits for saved records.** A slot at a new offset is waited for during its first half second, so that a first answer has all its slots.
After that a fetch waits only if it would be empty though a leader has confirmed a later end: for up to 3 s, and not again until records have come.
Waiting for every owed slot in every fetch was not built, since one slow partition would then set the pace of all.

The tests are in `test_fairness.py`, and the comparison's `Fetch`.
