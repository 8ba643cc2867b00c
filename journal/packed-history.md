# History that is compressed: objects, narrow readers and trips

## The problem

Files used to be sorted by hash in chunks of 256 KiB, and objects in chunks of 16 MiB, so a narrow reader fetched little more than its own records.
Files now hold [the leader's blocks](the-block.md) as they are. A block is 4 to 44 KB in one or two frames, so every reader unpacks half of a partition or all of it.
And objects took 1.07 bytes for each saved byte, where the target was 0.35.

Times here are CPU time at a load average of 50 to 180, from single runs unless a range is given. Trust ratios of two or more, and the byte counts.

## Objects

`cargo run --release -p tidelog-storage --example history /dev/shm objects`: 300,000 of the benchmark's readings, from the 15,625 vans of one partition, 200 to a block.

| | bytes a saved byte | one key, for each 16 MiB | ns a record: export, verify, read |
|---|---|---|---|
| the old form | 1.073 | 3 GETs, 26 KB and ties | 530, 110, 75 |
| the leader's blocks as they are (only sized) | 0.350, or 0.401 with 20 to a block | half of the bytes | |
| **sorted and compressed again** | **0.283,** or 0.288 | **2 GETs, 15.4 KB** | 1,140, 300, 350 |
| the same, random values | 1.067 | 2 GETs, 30 KB | 900, 140, 120, against 760, 180, 120 |

Sorting puts a van's readings side by side. A partition with more vans has fewer such neighbours, and is nearer the blocks' own ratio: a real cluster with a million vans in each, rolling at 8 MB, archived 0.341.

**A chunk is not one large block,** which was the first plan. A topic's block is sorted by slot and offset, so one key would cost its whole slot. It also lists every batch
in its header, which for one-record batches is most of a megabyte that every narrow reader would fetch. So [the format](../docs/internals/object-format.md) sorts topics by hash too.

**Frames are sized by what they pack to:** five times the square root of the run. A fixed 32 KiB would make one key of a small object, or of random values, cost more than it did.

**The digest cannot be rebuilt from an object.** Keeping the blocks' bytes would give up the sorting. A second digest, of records, in the map would have every replica unpack every block.
So the uploader checks the log's digest, and the object carries a digest of its records. Nothing ever copied an object back to a node, and a restore reads only its records and tables, so those needed no change.

Two things did, and tests found both:

- A log that is about to be deleted was compared with an object block by block. Against a new object it asked for the same chunk for ever. It now compares records.
- `dump` took a chunk to end where its index said, so it did not call half an object cut short.

## Narrow readers of files

The same example, with `files`. Each cell is ns for each of the partition's records, summed over all readers. *Together* means that they take turns, a page at a time. *In turn* means that each ends before the next begins.

| readings, 200 to a block | one wide reader | 50 together | 50 in turn |
|---|---|---|---|
| the old sorted chunks | 170 | 340 | 360 |
| each reader unpacks for itself | 560 | 9,100 | 10,100 |
| a 32 MiB cache of unpacked, sorted runs | 500 | 5,900 | 16,000 |
| and a reader that has used a run stops where the runs end | 530 | **830** | 9,900 |
| and sorted copies on disk, after six reads | 530 | 900 | **3,800** |

With 20 to a block the last row has 950 and 4,300, against 24,000 and 26,000 unshared. With random values it has 700 and 2,100, against 4,900 and 7,500.

**The cache alone gained little, which was a surprise.** A hit costs nothing, so each reader ran through all that was cached and then unpacked 2 MiB more. Fifty of them moved the front by many times the cache in one round.
With the rule to stop, a crowd keeps step, and those behind catch up.

**A run is made for the second reader, not the first,** so a lone reader or a scattered crowd pushes nothing out. There are two exceptions. A block of over two pages is kept at once:
a wide reader of 1 MB blocks went from 2,070 ns to 680. So is a small chunk that is read by a thin slice of the hashes, since such readers come in groups.

**Copies are a cache, not a second format.** Replacing the chunk would change the bytes that replicas repair each other with. They use the object's packer and reader, in two unsynced files.

**A lone reader of one key is much slower than it was:** 150 ns or more for each record of the partition, against 5. No cache can help the first reader. Smaller frames, or sorting at the seal, would cost every write.

## Deep lineage: a miss

`deep-history.toml`, cut to 3 nodes on 4 cores, 6 cycles up to 128 partitions, 1,000 narrow readers and 2 wide ones, with no fault. The old build has link-time optimisation, and the new ones do not.

| | CPU-s of the read threads | bytes read for each delivered | narrow readers done, s |
|---|---|---|---|
| before packed blocks, 8 runs | 1.9 to 2.5 | 1.2 | 2.0 to 3.0 |
| runs and copies, with chunks written out | 3.3 to 5.4 | 4.6 | 3.3 to 4.5 |
| the same once small entries stayed in the log, 4 runs | 5.5 to 8.5 | 5.0 | 4.3 to 5.9 |
| a copy when a run is made for the second time | 5.6 | 3.1 | 4.3 |
| a copy when it is first made | 5.0 | 2.4 | 5.0 |
| **and of chunks from 4 KiB, not 32** | **4.6** | **2.2** | 4.6 |
| a copy at the second time, with a cache of 256 MiB | 2.7 | 1.3 | 4.4 |

The row in bold is what was kept, for runs of up to 256 KiB, which are nearly all of this workload's. A larger run is copied the second time, so that a group which keeps step writes nothing.

**So this replay takes about twice the CPU that it did, and the aim was no more.** Its partitions are tens of kilobytes in entries of a few records, and each entry is a read of its own from a shared file.
Readers now use their own zone's replica, so all three holders pay for that. And they do not keep step across partitions. Three things are left to try:

- Write a small partition out at its seal, sorted, which costs few bytes.
- Lend the runs the object store's cache when there is no store. The last row shows what that could give. It was not done, because a larger heap also shrinks the queues that writes wait in.
- Keep one sample of compression for a connection. Each of these short subscriptions tried zstd on its first page, which was 5% of the nodes' loops.

### A second attempt, which gained nothing

The same workload, cut to 4 cycles of 50,000 records on 3 cores, with almost no live traffic, at a load average of 70 to 90. The builds ran in turn. Only cec5bfce has link-time optimisation.

| | narrow readers done, s | CPU-s of the read threads |
|---|---|---|
| cec5bfce | 2.9 / 2.7 / 2.8 | 2.0 / 2.0 / 2.2 |
| 96e490c5 | 3.3 / 3.1 / 4.7 | 2.7 / 2.7 / 3.2 |
| with one sample of compression for all sorted copies | 3.2 / 3.6 / 5.0 | 2.5 / 2.9 / 3.1 |

In a profile of the replay, the nodes' loops and the clients cost what they did, and the read threads had all the excess. Their largest avoidable part was zstd, which each small copy tried afresh on random values.
Sharing the sample removed three quarters of that, but moved neither figure, so it was not kept. Never compressing small copies failed the test of how much readers of a copy read.
The rest is spread over reading each entry from its shared file, and parsing and sorting it. Only writing small partitions out sorted would end that, and it is a change to the write path.

## One van's trip from a topic

A Kafka producer may put a key in any slot, so `consume --key` read a topic's whole history: 86 MB in one trial, where a plain stream took 75 kB.
Looking only in the key's own slot would bring back a wrong answer. Asking the leaders which keys have strayed would be wrong after a forced seal, and for a reader that follows the stream.

So the uploader, which sees every record, notes in each chunk's summary whether one of the two known partitioners placed all its keys. A subscription carries the key's hash under each. A node then skips a chunk,
reads one frame of it, or reads all of it. The same summary has the bounds of producers' times. A test reads one key of 40,000 readings in under 75 kB.

A seek by time bisects, and fetched the same frame a dozen times: 176 kB in that test. A small cache of runs that were read from their middle ended that.

Files got the same [later](finding-a-trip.md), and so did Kafka's seek by time.
