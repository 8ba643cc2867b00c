# Offsets run on, so a checkpoint names no partition

Written afterwards, from the code and its history. The choice came from the starting design, and is in the first commit, `7c69e06`.
Nothing else was built.

## The problem

A month of daily cycles leaves over 20,000 sealed partitions, hundreds deep. If each partition counted its records from 0, a reader's place would be a list of
partitions and offsets. It could be understood only with the lineage in hand, and would have to be converted at every reshard.

## The choice

A child's offsets start at the highest end of its parents. So a key's offsets only rise, and a reader's place is
[an offset for each range of hashes](../crates/protocol/src/checkpoint/mod.rs). Neighbouring ranges with the same offset become one.

Retention's floors and producers' routes are [the same structure](../crates/protocol/src/range_map.rs). Its values only rise, so news of any
of them may arrive late, twice or out of order.

## What it gave

- The longest checkpoint was 87 characters, with lineage 509 deep and 97 deep alike: see [scale](../docs/internals/scale.md#deep-history).
- A [consumer group](consumer-groups.md) can deal out hash ranges, so a reshard moves no key between members.
- A key and an offset name a record for good. That is all that [the billing example](../docs/billing.md) stores to count each record once.

## What it costs

- **Offsets are not a count.** Siblings use the same numbers, and the keys of a merge's shorter parent skip some. So a group's lag is an estimate.
- **A checkpoint can have two offsets inside one merged child.** Each record is then held against its own hash's offset, or some would
  repeat: `a_reader_resumes_with_two_offsets_in_one_merged_child`.
- **A [forced seal](force-seal.md) must jump** by about four billion, since a reader may have seen offsets that are given up.
