# Compression: measured, and left out

## The question

Readings are repetitive, and a node writes and sends each byte several times. Should a stream be able to compress?

## The experiment

Commit `097295b` has it, as `cargo run --release -p tidelog-storage --example compression`. A later commit removes it.
It drives one partition's 15,625 vans on random walks, unevenly busy, and encodes their GPS and engine readings in two
ways: one sample as JSON, and eight samples as varints. The dictionary has 16 KiB and was trained on other vans.
It compresses real encoded records in the units that the system has. It was not wired into a node, so the effect on
a whole cluster below is arithmetic.

Each cell is the ratio, and then nanoseconds a record to pack and to unpack. Ratios are exact. Times are the least of
five on a machine with a load average near 100, and are rough.

| readings | unit | lz4 | zstd 1 | zstd 1, dictionary |
|---|---|---|---|---|
| JSON, 208 B | a gateway's batch: 1 record | 0.99 (612, 155) | 1.09 (8560, 7311) | 2.62 (2989, 599) |
| JSON, 208 B | a fleet's entry: 12 | 1.90 (1109, 298) | 3.00 (2970, 1616) | 3.58 (1261, 918) |
| JSON, 208 B | a bulk batch: 100 | 2.13 (1020, 378) | 3.82 (576, 252) | 3.84 (912, 322) |
| JSON, 208 B | a bulk entry: 1,120 | 2.35 (517, 117) | 3.96 (941, 906) | 3.98 (1488, 447) |
| JSON, 208 B | a bucket: 7, by hash | 1.80 (553, 131) | 2.67 (1501, 693) | 3.66 (816, 474) |
| JSON, 208 B | a chunk: 1,120, by hash | 2.40 (552, 107) | 3.96 (725, 321) | 4.02 (982, 332) |
| binary, 218 B | a gateway's batch: 1 record | 1.11 (713, 141) | 1.10 (6391, 330) | 1.17 (1675, 2765) |
| binary, 218 B | a fleet's entry: 12 | 1.20 (703, 169) | 1.37 (2242, 985) | 1.33 (2162, 705) |
| binary, 218 B | a bulk batch: 100 | 1.21 (824, 271) | 1.34 (742, 398) | 1.33 (1182, 352) |
| binary, 218 B | a bulk entry: 1,120 | 1.17 (508, 144) | 1.35 (883, 384) | 1.35 (1329, 574) |
| binary, 218 B | a bucket: 7, by hash | 1.20 (1215, 411) | 1.35 (3292, 756) | 1.33 (2025, 918) |
| binary, 218 B | a chunk: 1,120, by hash | 1.18 (518, 275) | 1.36 (683, 333) | 1.36 (1012, 328) |

## Why none is kept

- **In the producer.** A gateway's batch is one record, which does not shrink without a dictionary. A bulk batch does,
  but the leader must unpack it to check its hashes, and every replica to sort it.
- **In an entry.** A fleet's entries give 1.2 to 3.0. Packing once and unpacking twice costs about 1 to 6 µs a record,
  all on the node's loop, which is the bottleneck. A whole bulk record costs the cluster 2.5 µs now.
- **In a bucket.** That is the only place that saves disk for good and still lets a narrow reader read little. It
  costs 1.7 µs a record over three replicas with lz4, and 2.4 to 10 with zstd. Replicas' files would be identical only
  while all ran the same version of the compressor, and mending rests on that.
- The large ratios are all JSON's field names. A producer gets 2.6 of them by compressing its own values with a
  dictionary, on its own CPU, and more by not sending JSON: the binary reading holds eight samples in the same space.

If disk for 30 days of JSON ever costs more than the CPU, buckets with a dictionary (3.7) are the place to start.

We expected sorting by hash to help, since it puts a van's readings together. It gave at most 0.05: a chunk seldom has
the same van twice.
