# Parcels: sending readers the block's own bytes

## The problem

A node made each reader's page record by record. With [sorted, compressed blocks](the-block.md) it would also have had to unpack every block on every replica that has readers,
and sort each reader's records back into order. And readers are three of the five or six bytes that a saved byte puts on the links.

## What was built

A *parcel* holds stored frames, or slices of unpacked ones. The client opens it into the same page as before, so checkpoints, credit, storage's reads and every client above were left alone.
The client drops records that are not its own, so a node may send any superset. That is what lets a checkpoint fall inside a block, and a frame go to a reader of most of it.

A parcel cannot end inside a block. A reader whose credit does not reach that far gets a page.

## Each choice by itself

The runs are those of [readers in their own zone](readers-in-their-zone.md): three seeds in turn on a busy machine, where CPU figures moved together by a quarter from one seed to the next. Bytes are steady. Clients include the producers.

| at the peak, a reader in its zone gets | network bytes a saved byte | nodes' CPU, s | clients' CPU, s |
|---|---|---|---|
| only plain slices | 5.92, 5.89, 5.87 | 8.6, 6.6, 6.7 | 6.6, 4.3, 4.1 |
| a stored frame if it wants all of it | 5.48, 5.39, 5.42 | 8.1, 6.8, 6.7 | 6.7, 4.7, 4.7 |
| **a stored frame if it wants half** | 5.19, 5.13, 5.16 | 6.8, 6.8, 7.0 | 5.6, 4.8, 4.8 |
| the same, and every slice compressed | 4.19, 4.17, 4.18 | 8.0, 7.9, 7.9 | 5.8, 4.9, 4.9 |

Stored frames take a quarter off readers' bytes for nothing on the node, and about a tenth more in the clients. Compressing the slices takes a third more off, for 15% of the nodes' CPU. So that is done
only across zones, where bytes are paid for, and for a connection that has a backlog while the node's outboxes are half full. The second rule is reasoned, and not measured: loopback has no full link.

With every reader sent to the leader, stored frames and compression took bytes across zones from 4.33, 4.25, 4.75 to 3.28, 3.35, 3.41, and nodes' CPU from 6.8, 7.2, 6.5 s to 8.9, 7.1, 7.3.
Readers leave their zone when a node is in trouble, so this comes at a bad time. Hence the limit of 1 MiB in a turn.

| 12 readers of all of 300,000 records of history | nodes' CPU, s | clients' CPU, s |
|---|---|---|
| readings, as pages | 4.6, 5.1, 4.9 | 1.4, 1.4, 1.5 |
| **readings, as stored blocks,** in 0.39 of the bytes | 2.0, 2.7, 2.2 | 2.7, 3.3, 2.5 |
| random values, as pages | 3.5, 2.7, 2.8 | 1.4, 1.2, 1.1 |
| **random values, as stored blocks** | 2.4, 2.4, 2.2 | 1.9, 1.8, 1.9 |

For random values that only moves work to the readers. Afterwards, decoding each record once and ordering dense offsets by a table took 30% off the opening of a parcel, in two pairs of profiles.

## Wrong guesses

- **Passing on any block whose hashes the reader covers.** A narrow reader of one-record blocks would have had every read end after one record. It goes by the partition's range instead.
- **A sampler for each subscription.** Most subscriptions to history get one page, so none learnt that its values were random, and zstd took 7% of the loop in a scaled-down `deep-history.toml`. There is one for each stream.

## Not done

- **The client library's cost was not halved.** With `day.toml`'s counts it is paid for each page, not each record: the kernel has 29% of a reader's process, and the library's part is spread over forty functions, none above 3%.
  They look like cache misses in 200 members' separate state. Members of one process would have to share connections, or that state shrink.
- History from the object store still comes as pages.
- Slices were not timed against the old pages by themselves, since the blocks changed with them.
