# The key table, and how children inherit it

## The problem

A producer's numbers die with it. A van that resends through another gateway needs state that belongs to the
key: the first and last `key_seq` saved. With 4 million keys and 16 partitions that is 250,000 rows in each, and
a reshard must hand them on without making writers wait for that.

## The layout

The budget was 64 bytes a key on each replica. By arithmetic, for a key of 16 bytes:

| layout | bytes a key, at the worst moment of growth |
|---|---|
| `HashMap<Vec<u8>, Span>` | about 125: a 48-byte slot at 44% load, and an allocation |
| hashes instead of keys | about 57, but a collision drops a reading without a word |
| rows end to end in one buffer, and a table of 4-byte places | 55, measured by `a_key_costs_under_64_bytes_at_every_size` |

We took the last. The buffer grows by an eighth and not by doubling, which would have cost up to 33 bytes more.
It is also the snapshot format and the format of a piece, so neither needs encoding.

An entry says whether its block has any `key_seq`, so followers never look inside blocks that have none.

## Inheriting

- **Send it all with `Open`.** Simple, and puts 9 MB through two logs inside the write pause.
- **Ask the sealed parent on a miss.** No copying, but every key's first record in a child waits for a disk on
  another node, and lookups chain back through hundreds of ancestors that retention wants to delete.
- **Copy ahead, and send only the last changes with `Open`.** Chosen.

For "the last changes" we first meant to stamp each row with the offset of its last change, so that any leader
could resume. That costs 8 bytes a key, and a scan of the whole table inside the pause. Instead the leader notes
the places of changed rows while a copy is under way, and a new leader starts over. Starting over is safe because
rows hold only committed state and the later of two wins.

The partner in a merge could send its last piece straight to the child. But if it then lost its majority, a
sealed decider would have a child that can never open, even in a stream that uses no `key_seq` at all. So that
piece goes into the decider's `Seal` entry.

## Expiry

Off by default. When it is on, a leader proposes `SweepKeys`, so that every replica forgets the same keys
at the same point. It is never proposed during a reshard, because it moves every row. Rows are stamped with a
second that never goes back, so a key that expired and began again outranks any old copy of its row.
A row is saved undated, and the next sweep dates it by [the cluster's time, and not the leader's](bugs/one-slow-clock-deleted-history.md).
There are eight sweeps in a key's life, so it may be remembered for a quarter longer.

## Measured

`workloads/key-table.toml` writes 12 million records over 4 million keys in 16 partitions, and then makes eight splits and eight
merges at 50,000 records a second. One run each, on an idle machine:

| | reshard pause, median | longest of 16 | reshard wait p99 | largest node |
|---|---|---|---|---|
| with `key_seq` | 4.2 ms | 26 ms | 29 ms | 307 MB |
| without | 4.0 ms | 5 ms | 19 ms | 88 MB |

The usual pause is 5% longer, where half was allowed. The longest is not within that. We suspect another reshard's work on the
same loop, such as the index doubling or a snapshot of a 9 MB table, and have not confirmed it. Memory at its peak is well above
the tables' own 60 MB a node, since parents, children, pieces and snapshots are all alive during a reshard.
