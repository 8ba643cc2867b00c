# Timing release 0.3

These are all the runs behind [Performance](../docs/performance.md)'s tables of workloads, in the order made. Each table is from one otherwise idle virtual machine with 32 cores of an AMD EPYC (family 25).
The builds are release builds, with link-time optimisation and without debug information. Waits are p99s in ms. *Withheld* is the CPU-seconds that the host kept from the machine during the run.

## The day

| commit | reshard wait | delivery: night, ramp, peak, evening, night | records a CPU-second | disk bytes for each saved | withheld |
|---|---|---|---|---|---|
| cec5bfce | 37 | 26, 35, 35, 34, 28 | 25,400 | 6.7 | 2 |
| 0f45b46 | **52** | 14, **55**, 48, 39, 13 | 14,400 | 9.0 | 5 |
| 846d90f3 | 37 | 35, 37, 38, 37, 36 | 37,800 | 3.7 | 1 |
| cec5bfce | **187** | 26, **128, 79, 240, 103** | 19,800 | 6.5 | 1,237 |
| 0f45b46 | **137** | **72, 93, 212, 114**, 35 | 16,200 | 8.5 | 771 |
| 846d90f3 | 47 | 36, 47, 38, 38, **75** | 33,400 | 3.7 | 300 |
| cec5bfce | **63** | 29, **61, 57**, 43, 29 | 21,800 | 6.8 | 720 |
| 0f45b46 | **79** | 13, **92, 63**, 44, 10 | 15,400 | 8.8 | 505 |
| 846d90f3 | 37 | 35, 38, 37, 37, 35 | 39,900 | 3.7 | 1 |

No run lost, doubled or reordered a record. Those with bold figures missed the workload's limit of 50 ms.

The host was harder on the older builds, so the medians flatter the new one: they give 1.7 times cec5bfce's records for each CPU-second. Only the first round was quiet for all three, and it gives 1.5.

What the host withheld was sampled every 20 s. In the new build's miss, 181 of the 300 CPU-seconds fell in the second night, which is the phase that missed.

## The other workloads

These are of 5197a99f, one after another on a fresh machine, with each file's own seed. No run lost, doubled or reordered a record, and none is left out. Bold figures missed the file's limits.

| workload | thousands saved a second, in the best phase | reshard wait | delivery, in the worst phase | withheld | |
|---|---|---|---|---|---|
| `real-peak` | 1,883 | **5,374** | **5,276** | 0 | with `--disk-ceiling`: 1,885 MB/s, of which it reached 23% |
| `crash-at-peak` | 300 | 37 | 36 | 1 | |
| `numbered-ramp` | 700 | 37 | 32 | 0 | |
| `real-peak` | 2,451 | **4,817** | **4,915** | 6 | |
| `pause-at-peak` | 300 | 483 | 218 | 1 | |
| `numbered-ramp` | 700 | **53** | 48 | 0 | |
| `real-peak` | 2,649 | **2,474** | **2,490** | 1 | |
| `cut-at-peak` | 300 | 2,064 | 1,581 | 2 | writes resumed within **3,110,** and the longest stall was **2,995** |
| `numbered-ramp` | 700 | **58** | **53** | 0 | |
| `real-peak` × 0.5 | 1,499 | **54** | **54** | 0 | |
| the same with `key_seq` | 1,497 | **64** | **63** | 0 | |
| `day-readings` | 300 | 37 | 38 | 2 | |
| `chaos` | 55 | 2,040 | 5,702 | 80 | writes resumed in 2,164 after all nodes were killed, and within 610 otherwise |
| `consumer-crashes` | 80 | | 157 | 206 | p99.9 was 680 |
| `gateway-churn` | 85 | 89 | 68 | 405 | |
| `deep-history` | 50 | 330 | **68** | 1,332 | the readers were done after 57 and 82 s |
| `fleet-16` | 401 | | 45 | 9 | a search |
| `fleet-256` | 150 | | 49.7 | 1 | a search |
| `bulk-16` × 5.6, three times | 1,665 / 1,947 / 1,958 | | 2,507 / 1,810 / 1,737 | 0 | 353, 413 and 415 MB/s |
| `real-peak` × 0.5 | 1,491 | **383** | **264** | 73 | |
| the same with `key_seq` | 1,463 | **1,442** | **1,139** | 54 | |
| `real-peak` × 0.5 | 1,506 | **153** | **152** | 49 | |
| the same with `key_seq` | 1,470 | **844** | **848** | 44 | |

The real peak was slowest on the rested disk. The generator's own lateness had a p99 of 1.5, 4.6 and 2.4 s in those three runs.

### The cuts that took seconds

| | ms until writes resumed, after each fault |
|---|---|
| kills | 96, 105, 128, 129, 109, 95, 85, 117, 138, 119, 103, 54 |
| pauses | 354, 365, 364, 389, 366, 354, 408, 388, 369, 374, 370, 348 |
| cuts | 346, 371, 366, 365, 363, 401, 350, 385, **3,043,** 1,700, 760, 375 |

**`cut-at-peak` failed its limit of 2 s, and we have not traced why.** The nodes' logs were not kept, and the run was not repeated. [590ba09c's cuts](timing-the-day-and-its-faults.md#faults-and-the-numbered-ramp) took at most 421 ms. There are two guesses:

- A cut lasts 3 s, so one range may have waited until the ninth was healed. That would be a flaw in failover.
- These disks slow down after about 25 GB, and this one had taken some 90 GB in nine minutes. That would fit the next two cuts' being slow too, and ever less so. We did not record the disk's stalls.

**Later:** the wait does not last as long as the cut. The scenarios of `crashes.rs` now cut each party off for good, at each step of a split and of a merge, and writes resume in all of them.
Five real nodes at a low rate, with six reshards a second, had nine cuts of 6 s, and no write waited over 0.8 s.
A third guess fits the 3,043 ms: [any partition's queue gave every lost batch a timeout of 3 s](bugs/one-queue-excused-every-lost-ack.md). That is fixed, but the workload has not been run again.

### The searches

| | thousands offered a second: delivery p99, in the order tried |
|---|---|
| `fleet-16` | 500: 77, 250: 48, 354: 47, 421: 71, 386: 46, 403: 45 |
| `fleet-256` | 300: 60, 150: 49.7, 212: 60, 179: 56, 164: 54, 157: 57 |

`fleet-256` is near 50 ms at every rate, and at 150,000 the nodes use 2.7 of their six cores. So its figure is set by the waits, and not by CPU. We suspect the longer batch interval, but did not try a shorter one.
An [earlier build](earlier-runs.md#beside-kafka-and-nats) held 154,000 to 184,000.
