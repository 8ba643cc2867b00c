# A partition's file of packed blocks

**The problem.** Every replica sorted each 256 KiB of entries by hash and encoded them again, even where it then wrote only a stub, because it needed the chunk's checksum.
A model of the data path put that at 15 to 32% of a node's CPU. A compressed block cannot go through it at all: its bytes cannot be made again from its records, and the partition's digest is of those bytes.

## Options

| | for | against |
|---|---|---|
| keep sorted chunks, with each packed block opaque in the entry table | no new format | the table is one piece, so a flipped bit loses 256 KiB, and a reader of one frame checks it all. Two passes over every byte |
| no common file: each replica keeps its own index, and repair asks for entries by their indexes | a replica may lay out its files as it likes | copies, scrub, footers, comparison and salvage all need a second form, since old files keep the first |
| **a chunk of whole entries behind a table** | every replica still has the same logical file, so those keep their shape | replicas must still cut chunks alike |

Only the last was built. The others were ruled out by reasoning.

## Decisions within it

- **The chunk's checksum is the table's.** The table checks each command and header, and a header has its frames' checksums already. So the table says nothing of whether the frames in hand are good,
  and whoever rebuilds a chunk from a stub must check them. A mutant guards that.
- **An entry lies in the chunk in its write-ahead encoding.** The first plan had only the command and the block, which is about 7 bytes less. But a stub knows only the size of each encoding, so one that had lost an entry
  could not have said where the later ones go. Now it lends its chunk with zeros in the gaps, and repair is one loop over the pieces: under 100 lines, where a sorted chunk's search for records takes 600 and can still miss.
- **The table is there twice.** Compression puts four times as many readings in a chunk, and without its table `dump` would lose them all. Searching for blocks by their mark would save the 18 bytes an entry,
  but a block's checksum is not tied to its place, so a value that held a block would be dumped as records.
- **A damaged entry in a shared file gives its intact frames.** It used to give nothing, which mattered little while large entries were always written out. Now one bad page would have cost a block of megabytes.
- **The sorting encoder stays.** It looked possible to write an old log's last entries in the new form. But one replica may have written a chunk before the migration that another writes after it, and the two must repair each other.

## What it gains by itself

One chunk of 1,200 random records of 200 bytes, in the cache, at opt-level 1. Each figure is the best of 300, and three rounds agreed within 6%.

| records in an entry | sorted | laid out whole | only its table, for a stub | bytes beyond commands and blocks: sorted; now |
|---|---|---|---|---|
| 20 | 174 µs | 34 µs | 26 µs | 4,858; 2,186 |
| 200 | 172 µs | 8.4 µs | 5.0 µs | 5,518; 272 |

The cost is now for each entry, and not for each record.

## What it costs

- A narrow reader of a node's own files unpacks whole frames, where it read buckets of 1.6 KB.
- Where every copy has lost the same byte, a frame of up to 32 KiB is lost, and not a bucket. [The format's page](../docs/internals/storage-format.md#when-every-copy-has-lost-the-same-bytes) has each case.
- A search of a file's bytes no longer finds a record. The test of erasure was run with its unpacking switched off, and then saw no records in files that had them. It and the audit now unpack every zstd frame that they meet.
- Eight earlier reproductions could no longer set themselves up, and one of erasure passed without seeing anything. Five wrote values that compress to almost nothing, and four searched raw bytes.
  All nine pass with less compressible values, sizes scaled to match, and an unpacking search.
