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
