# A Kafka producer's row in 200 bytes

## The problem

Each franz-go gateway sent one reading for each of 80 vans to a topic of 1,024 slots, and left 77 rows on every node for a day. Three default nodes served 4,945 of them.
Then every topic's new producers got "Disk error", and `status` said healthy.

A row was 56 bytes and five batches of about 90. Most of a batch was two fingerprints of 16 bytes, a mark of 8, and whole times and offsets.

## Options

| option | bytes a row | why not |
|---|---|---|
| count only the batches that a row has | about 150 for this trial, and 500 in real use | Known producers must go on when the room is full, so they would then overrun it threefold |
| forget older batches after some minutes | about 150 when idle | The last five are promised, and a live fleet gains nothing |
| varints, with 96 bits of fingerprint | 200, and 390 for batches of 20 records | Those came to 168 bytes, where 158 fit. I had reckoned only with single records |
| **varints, with 64 bits** | 193, measured | Chosen |

A [packed row](../crates/replica/src/slots/row/packed.rs) is 176 bytes in its vector, which grows by a sixteenth, and 6 to 11 in the index. A row with more, as after Java's change of connection, spills to the heap.
The rules still judge an unpacked copy, so none of them changed. Snapshots and pieces have the packed bytes too.

Are 64 bits enough? A fingerprint is compared only with one credential's and producer's last few batches, and calls a batch stored only if their numbers or times agree too.
So chance is 2<sup>-64</sup> for each reused number, and whoever finds a collision can only drop a batch of their own. The [earlier bug](bugs/values-that-end-in-their-checksum-looked-alike.md) came from a CRC's linearity, and not its length.
Times are compared by their exact earliest and latest, and 16 bits for those between.

## Result

One run each, on three default nodes of one busy machine.

| | before | now |
|---|---|---|
| gateways served, of 10,000 | 4,945 | 10,000 |
| a node's tables then | full, at 210 MB | 149 MB |
| its peak resident memory | not measured | 295 MB |

They went on to serve 13,102. Another topic's producers and keys were then still taken. By arithmetic, 50,000 gateways on nine nodes take 250 MB of each, and twice that through a redeployment. A node of 2 GiB has 1,015 MB for them.

## The last tenth

At 90% of its room, a node has the streams that hold over a tenth of it refused. Refusing only the largest would let the second largest take the rest.
`status` and an alert warn from 75%, by the share that nodes already reported for sizing.
