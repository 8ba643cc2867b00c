# Rows all the way to the reader

## The problem

Three groups read every record, in 2,000 narrow members. A narrow reader got plain bytes, since a compressed frame cannot be sliced, so readers were most of the 4 bytes on links for each byte saved.
Rows can be sliced, but at first the nodes printed them for readers, and links carried as much as before.

## What a reader is sent

| | |
|---|---|
| caught up, or reading a whole partition's files | slices of the blocks' own bytes. Places are not rewritten, so a compressed frame can go as it is. Each part lists the places that it uses |
| picked record by record: a narrow reader that is behind, or one with less credit than a block | a page in which values stay rows, with a table of its own |

Slicing in storage too was the first plan. But a read gives either a page or a parcel, and a light stream's blocks alternate between rows and plain values, so reads would have ended after a block or two. A page of rows takes any mix, for 8 bytes of hash a record.

## How shapes travel

A reading's shape takes 160 bytes, and a member's parcel at the real peak has 50 to 150 rows of 52.

| option | |
|---|---|
| The block's whole table in each parcel | A shape can hold a name from another reader's record |
| The used shapes in each parcel | 2 to 12% more bytes at the peak, by arithmetic, and several times the row for a reader of one record at a time |
| Naming shapes by a hash | A producer that finds a collision changes others' values |
| **Slots that the subscription remembers** | Chosen. A parcel says how many it relies on, so only the node decides what is kept, and storage can make a parcel that relies on none |

Parcels are made ahead on other threads, and may be thrown away. So the remembered shapes are part of a parcel's order, and change only when it is sent.
The danger is a node that thinks a slot holds one shape while its reader has another, which would print wrong values under a good checksum. `a_reader_that_falls_behind_and_catches_up_is_sent_its_shapes_again` and its mutant guard the one place where that could happen.

Credit, quotas and page limits count plain sizes, which each row states. A reader adds those up before it prints anything, and refuses a parcel that exceeds its credit. A row cannot fail to print, so none can stop a group.
An older release could flag a value as null and still store it, which is how a row is flagged. A page of rows escapes such a value with a place that no shape has.

## What it gave

A tenth of the real peak, with `values = "json"`: three nodes in three zones, 300,000 readings a second and 200 members. It had four cores of a very busy machine, so no build kept up, and only the bytes mean anything. Each is one run, and no record was wrong.

| for each byte saved | on links | across zones |
|---|---|---|
| before rows | 4.04 | 0.84 |
| rows in blocks, printed by nodes | 4.15 | 0.64 |
| **rows in parcels** | **1.81** | 0.64 |

With twelve nodes more writes take a hop to their leader, so the real peak's figure is higher.

## The readers' own cost

This is one profile of that last run, in milliseconds of the generator's 16,100, for about 8.5 million deliveries.

| | |
|---|--:|
| printing rows | 2,070 |
| opening parcels: decoding, hashing keys and ordering | 830 |
| the benchmark's checks of each record | about 1,400 |
| checking the page again, which was the suspect | 80 |

So printing was the gap, at 240 ns a reading. It is bound by instructions, about 60 for each of 15 numbers, and most numbers have four digits or fewer. These are medians for a real reading, timed alternately with the old code in one program:

| | before | after |
|---|--:|--:|
| a short path for four digits, by multiplication | 210 | 184 |
| **that, and a table of all 10,000 groups of four** | 195 | **148** |

The table takes 40 KB, of which small numbers touch little. It was timed alone, and may gain less beside a reader's other work.

## History

Shared runs, sorted copies and objects keep rows too. An object's cells are copied into a row and measured, in place of being printed. That saves the node little time, and the reader then prints, so the two together work more.
It is for the link and the cache, which take a little over a quarter of the bytes. A Kafka consumer of history pays both, on the node.

Sixty-four narrow readers replayed 2 million readings from three nodes. Each cell is one run on four cores of a very busy machine, as the build before rows and columns, and then this one. So it does not time this change by itself. No record was wrong.

| from | bytes on links, as a share of before | nodes' CPU-seconds | generator's |
|---|--:|---|---|
| the nodes' files | 0.29 | 12.8, then 8.4 | 1.7, then 1.9 |
| objects | 0.27 | 5.5, then 5.8 | 1.7, then 2.2 |
