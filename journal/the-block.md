# The block: sorted, framed and compressed once

## The problem

Each saved byte is copied 54 times and written 7 times, and none is compressed. Every replica sorts the records again for its own file, and every
reader's page is built record by record. Traffic between zones is four fifths of the main job's bill. Kafka's transactions and compaction also need
things that a record has no room for: all eight of its flags are used.

[Compression was left out](compression.md) once, because it would have run on every replica's loop. If the leader's bytes are the only form, it runs once.
This entry fixes [that form](../docs/internals/block-format.md), before the data path is built on it.

## What it costs

`cargo run --release -p tidelog-block --example pack`, on 20,000 synthetic JSON readings of about 200 bytes with 12-byte keys, as one of 256 partitions sees them.
Sizes are exact, and include the header. Times are the least of nine, at a load average of 45, so they are rough. The codec is not yet in a node.

| records in a block | frame, KiB | bytes a saved byte | with every hash stored | ns a record: pack | verify | unpack and walk | and sort by offset |
|---|---|---|---|---|---|---|---|
| 1 | 32 | 1.230 | 1.268 | 278 | 141 | 178 | 193 |
| 4 | 32 | 0.538 | 0.599 | 2,160 | 37 | 827 | 866 |
| 20, as in `day.toml` | 32 | 0.353 | 0.411 | 1,195 | 9 | 452 | 483 |
| 200, as at the real peak | 4 | 0.354 | 0.411 | 1,203 | 5 | 471 | 490 |
| 200 | 16 | 0.328 | 0.380 | 1,075 | 2 | 385 | 419 |
| **200** | **32** | **0.309** | 0.361 | 897 | 2 | 320 | 360 |
| 200 | 64 | 0.308 | 0.359 | 848 | 1 | 308 | 333 |
| 4,000 | 32 | 0.303 | 0.348 | 876 | 1 | 307 | 352 |
| 200 of random text, which is left plain | 32 | 1.027 | | 145 | 4 | 24 | 53 |

So about five sixths of packing is zstd. The benchmark's values begin with 24 bytes of its own, which these lack, so its ratio will be worse.

## The choices

**The hash is not stored.** Its 8 bytes are random, and were 17% more than all the rest of a packed record: 0.361 against 0.309. XXH3 of a key takes a few
nanoseconds. One rule covers explicit hashes and MD5 streams, where computing it again would be dear: a hash is stored if it is not the usual one.

**Frames of 32 KiB.** The first guess was 16, which costs 6% more bytes. 64 saves nothing more, and doubles what a reader of one key unpacks.
Frames are made equal, since a block of 44 KB would otherwise end with a scrap.

**Each record has its offset, and depends on no other record.** Deltas from the record before would gain nothing once records are sorted by hash, and a slice
could not be sent without encoding it again. Putting a block back in order costs a reader about 40 ns a record.

**`key_seq` stays in the record.** A column of keys and numbers in the header would spare followers from unpacking. But it repeats each key, uncompressed: about 16 bytes
on 66, or a quarter more across zones. Unpacking costs each follower 0.3 µs a record, and bytes cost more than CPU. The index says which frames have any, so other
streams pay nothing. The column was reasoned about, and not built.

**A topic's batches are in the header, uncompressed.** Followers' tables, the last stable offset and a seek by slot offset then need no frame. A batch
costs 7 to 20 bytes, which is dear only where each holds one record. If that shows in the bill, the table can replace what an entry's command now says of the same batches.

**A Kafka batch can be kept verbatim,** since its checksum leaves out the base offset. The block's crate does not know Kafka's codecs: it is given a decoder, and turns such
a frame into its own records, so everything after that is one path. A batch that loses a record is encoded again.

**Each frame has a checksum, and the header's covers those.** One checksum for the block would make a narrow reader read all of it, and would not tell repair what to fetch.

**The policy for random values counts bytes, not time,** so that it is deterministic. One frame that does not shrink skips nothing, and each further one doubles the skip, up to 63 bytes for each tried.

## Left out

- **Dictionaries** help only frames under 4 KB. A block of four readings packs to 0.54, and takes 2 µs a record, so quiet partitions would gain. They carry few of the bytes, and a dictionary
  would have to outlive every block that used it. There is room for another codec.
- **Columns** gained 0.1 to 0.3 on a ratio of 4 in an earlier model, and would end slices.
- **Telling an old block from a new one by its bytes.** An old one begins with its offset, and has no mark. A partition must have one format, so the upgrade that begins to write these has to roll every open partition.
  [Later the new ones got a mark](the-leader-packs-the-block.md#telling-the-two-kinds-apart).

## Tests

Properties on generated streams and topics: every record comes back in order; a narrow reader succeeds with all other frames zeroed; any changed, missing or extra byte is noticed;
and a block whose bytes are changed, with its checksums made good again, is refused or agrees with its header. A stored block with every field pins the bytes.
