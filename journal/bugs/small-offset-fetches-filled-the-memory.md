# Small OffsetFetch requests filled the memory

**Seen.** A review of bfbccf96 sent 400 requests of 1 kB, which each named small groups 250 times. The node passed 525 MiB of 256.

**Cause.** A coordinator's answer of up to 512 bytes was not charged. It grows to 10 kB, and a request collects one for each name. So does DescribeGroups.

**Fix.** Every answer with offsets or a description is charged, by its items as well as its bytes. A small one may use its connection's own room. A group for which there is none gets an error that clients retry.

**Tests.** `the_small_answers_that_one_offset_fetch_collects_are_charged`.

**Cost.** A request for over 150,000 offsets, at the default `--memory`, gets some groups only at its next try.
