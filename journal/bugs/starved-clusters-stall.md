# Clusters that were starved of processor time stalled for a minute

**Found by** running many copies of a fault workload at once, to save time. Nine of ten `chaos.toml --rate-scale 0.1` failed their
time limits. Four `gateway-churn.toml` stopped writes for 51 to 85 s, sent 25 network bytes for each saved byte instead of 8,
and took a node to 758 MB of its 512. No record was lost, doubled or reordered.

We first blamed the machine. But too little time should make everything slower, and this was far worse than slower.

All figures here are single runs, on cores that compilers and other tests were using too. Trust the counts, and not the rates.

## Making it happen

```sh
taskset -c 0-3 tidelog bench workloads/gateway-churn.toml --seed 7 --workers 24
```

Few cores are not enough. With the usual handful of workers the generator starves first, and spares the nodes. We counted
messages by kind, and every `marks::reached`, in each second of each process.

## Five loops

**1. Asking grew with the backlog.** Each *lane*, which is one producer's queue for one partition, sent a probe when its receipt
was 250 ms late. There are 50,000 producers and 100 partitions. The nodes answered up to a million probes a second, and saved
10,000 records. Now one lane [scouts](../../crates/client/src/machine/pool/breakers.rs) for a partition, and the rest of its pool
waits. A receipt is also not late until it has taken three times the pool's usual wait.

**2. Nothing limited the batches in flight.** A pool's window was in bytes, which here is 4,000 batches, in each of 200 pools.
Scouts alone did not help for long. Receipts took over a second, so each client left its home every second, and lost the receipts that
were on their way. A lost verdict on a `key_seq` means sending the record again. Now a node that is short of time marks its
receipts, and a pool whose receipts are marked and late [keeps fewer lanes in flight](../../crates/client/src/machine/pool/flow.rs).

**3. Turns grew until nodes looked dead.** A turn read up to 2 MiB from each peer. In tiny batches, on a fraction of a core, that
took 1.5 s, and a peer is lost after 0.7. The node also counted its own long turn as a slow sync. Now what a turn may read
[follows the clock](../../crates/node/src/health/load.rs), and long turns are not held against the disk. After a restart each replica replayed
1 MiB a turn, which made turns of 3 s. Now a node replays 2 MiB a turn in all, and the longest took 0.27 s.

**4. Key tables were sent again and again.** A piece of 512 KiB went to all three replicas of a child, every 200 ms. That
reached 100 MB a second. Now it goes to whoever answered the last piece, and the wait doubles.

**5. The controller believed its figures.** With the first four mended, the saved rate still swung between 6,000 and 100,000. When it dipped, the
autoscaler merged. That copied key tables and redirected the whole backlog, so it dipped further. A third of the nodes were also shunned, for
being the unluckiest. Now neither happens while over a third of the nodes are strained, nor for a while after. And a producer that
hears of a reshard moves its unsent lanes at once, without a redirect for each.

| the command above | before | 1 | 1 to 4 | all five |
|---|---|---|---|---|
| records saved a second, in the worst 10 s after the first 30 | 7,000 | 5,000 | 11,000 | 72,000 |
| probes a second, at most | 1,000,000 | 500,000 | 5,000 | 4,000 |
| links lost (each of up to three kills explains 8) | 399 | 54 | 29 | 27 |
| network bytes for each saved byte | 42 | 36 | 12 | 6.5 |
| the largest node, in MB | 550 | 566 | 379 | 253 |
| records never answered | 6.4 million | 3.3 million | 1.0 million | none |

Seeds 8 and 9 ended with every record answered too, one of them on three cores. The report still shows a long stall, because a
backlog is timed from when its records were due, and a new partition's first receipt is for an old record.

The simulator has the collapse in small. Three nodes are offered over three times what they can take, and save about 550 records in
each second. Without the throttle it is 357, 249, 334, 64, 56 and 0.

## Two more, from a disk that filled by accident

- A leader sent a full follower the same entries every 50 ms: 670 MB a second, for ever. Its heartbeats now thin out to one in 400 ms.
- A full leader answers a probe with a gap. That let every waiting lane go, to be refused again. Now only a receipt that settles
  something lets them go.

## Why a mark, and not just lateness

A pool could shrink its window whenever receipts are late, as TCP Vegas does. But with syncs of 300 ms, or a far zone, it needs
*more* in flight. Telling the two apart takes a baseline, and a baseline creeps upwards under a lasting overload. The node simply
knows. It costs a byte on each receipt.

We also tried a least window of 4 lanes instead of 16, with 4,000 pools. It wasted less, but saved 105,000 a second instead of
130,000, and its longest wait was 35 s instead of 21. We kept 16.

## What is left

- **Thousands of small pools** cannot be throttled below 16 lanes each. With 4,000 on four very busy cores, all was answered in the
  end. But it took 14 network bytes for each saved byte, and clients changed homes up to 3,000 times a second.
- **The time limits need some processor.** `chaos.toml --rate-scale 0.1` on two shared cores kept up with its load, but missed the 5 s
  once in each of two runs. First it was the restart of every node, at 10 s, which the change to replay brought to 4.6. Then it was
  a wipe, at 12 s, while the shared disk stalled under every node. On three cores it passed, within 4.1 s.
- **One of the runs at the full rate missed it too**, with 7.3 s, when the shared disk stalled as a node was killed. An election takes
  four syncs. The next two, with seeds 1 and 2 on ten shared cores, passed: writes resumed within 2.4 s.

## What has no fix

Two scenarios in `starving.rs` show the missed limit, and are expected to fail. Their names begin with `known_issue_`.

**Disks.** After a leader's death a vote must be synced, and then the write. So no design meets five seconds once a sync takes 2.2 s. Ours takes four syncs in a row: the candidate's vote, the voter's,
the new leader's first entry, and the write. Each may wait for one that has begun, and `a_leader_is_replaced_in_eight_syncs_however_slow_they_are` holds it to that. The
[queue of records](votes-queued-behind-records.md) is now bounded too. A candidate could ask for votes while its own is being synced, and save one of the four. We have not done that: it
puts a safety rule at risk, and only moves the sync at which the limit is missed.

**Processors.** With 40 µs for each byte, and about six times too much offered, writes go on within 1.3 s of a death: `a_leader_dies_in_a_cluster_that_is_offered_six_times_what_it_can_take`.
The failing scenario has 120 µs, or 8 kB a second. A pool learns of overload only from its first late receipt, and what it sent before then is many seconds of work.
The simulator reads frames in order of arrival, where the real shell reads peers first and clients in rotation. We tried that order there. One seed then passed, and the next still waited over 8 s.
Pools that start with a small window might move the limit further, at a cost to every burst. That has not been tried. For any window there is a processor too slow for it.
