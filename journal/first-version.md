# The first version

Commit `0f45b46` is the first that played the whole day with no errors. Nothing in it is tuned. Later
versions are measured against it.

All figures are from one idle 32-core virtual machine. They are single runs.

## `day.toml`, at full rate

No errors, and the partitions went from 16 to 248 and back to 17. It missed its 50 ms.

| reshard wait p50 / p99 | delivery p99: night, ramp, peak, evening, night | records a server CPU-second | disk, network bytes a saved byte | largest node |
|---|---|---|---|---|
| 12 / 87 ms | 11, 114, 41, 36, 14 ms | 14,500 | 8.9, 8.8 | 245 MB |

[Performance](../docs/performance.md) has three more runs.

## Beside Kafka and NATS

Three nodes on two cores each, three replicas, 200-byte values. tidelog syncs every write on a majority. The others do not sync.

*Fleet* is 2,000 clients that send one record at a time. The figure is the highest rate tried that kept p99 under 50 ms: delivery
for tidelog, and acknowledgement for the others. *Bulk* is 8 batching producers, and the figure is the most that was carried.

| | fleet-16 | fleet-256 | bulk-16 | bulk-256 |
|---|---|---|---|---|
| tidelog, first version | 150,000/s (200,000 gave 73 ms) | 75,000/s (110,000 gave 71 ms) | 190 MB/s | 151 MB/s |
| Kafka 4.4.0, stock | 42,400/s | 7,500/s | 263 MB/s | 123 MB/s |
| Kafka 4.4.0, tuned | 50,500/s | 15,000/s | 376 MB/s | 173 MB/s |
| NATS JetStream 2.15.3 | 20,000/s | 6,000/s | 27 MB/s | 17 MB/s |
| Kafka, earlier measurements | 46,300/s | 23,100/s | 344 MB/s | 109 MB/s |

Kafka had a heap of 4 GB, `acks=all`, `min.insync.replicas=2` and no compression, and its clients were franz-go. The program that
drove it and NATS has since been tidied into [`peers/`](../peers/README.md). Tuned is four replica fetchers and ZGC. At those bulk rates every system's p99 was over half a second. Under 250 ms, the first
version held 148 and 116 MB/s, which were the highest rates that we tried below its limit.

```sh
tidelog bench workloads/fleet-16.toml --pin 2 --rate-scale 3 --set 'phase.*.seconds=8'
```
