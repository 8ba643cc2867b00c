# Why 31 scenarios failed on a starved machine

The whole audit, on seed 1010904, failed 31 of 256 scenarios at load averages of 110 to 297, with its folders in memory. Each was traced from its record and its nodes' logs. The verdicts are model-labelled.
**One is a wrong answer, of a known kind.** No check found an acknowledged record lost, doubled or reordered. The product was not changed.

The 31 were then run again, unchanged, at c180ce8a and three at a time on eight cores. The machine was still busy, at 61 to 257. 26 passed, which explains no first failure.

## A van's reading 4 in the place of 0

In `old-sarama-kills`, a node was killed at 33.6 s. At 34.3 s Sarama 1.45 failed a new van's readings 0 to 4 with `OUT_OF_ORDER_SEQUENCE_NUMBER`, and went on with a second copy of reading 4.
That was stored at 36.0 s as the key's first, just as the restarted node began to take writes. Reading 0 was then refused for good. The record does not name the node, but one that knew of the failure would have refused it.

It is [the known issue](one-rule-for-numbers.md) of a first reading that fails at one node. That entry said to turn idempotence on, which does not help Sarama. The entry and the gateway's guide now say so.
`a_first_reading_that_an_idempotent_sarama_gives_up_is_not_locked_out` shows both nodes' answers, and is expected to fail.

No fix was built. [No node can prevent it](numbered-readings.md#what-is-left) if the first one dies unheard. A memory at the leader would only narrow it, and would have to pass through elections and reshards.
Sarama 1.62 failed no numbered reading in five runs, with 42 kills. It has only three retries, so `five-clients-briefly` could fail in the same way.

## The others

A *backlog* means that the producer kept getting acks, but fewer than it sent records, and then caught up. That is [the known issue](../docs/known-issues.md#a-cluster-that-is-far) of too little processor time.
It is inferred from the rates, from disks in memory that peers called stalled, and from killed nodes that took seconds to exit. Only `deep-lineage` had its waits for a core measured.

| scenario | whose | cause | again |
|---|---|---|---|
| `old-sarama-kills` | the product's, known | See above | passed |
| `kafka-stuck-partitions` | the product's, [known](bugs/a-retry-took-new-records-offsets.md) | 1,505 acks had no offset | 568 had none |
| `overload-under-fire` | starvation | The harness stopped most producers at its limit of 120 s, so "each record is stored once" is only their shortfall. All 384 keys were there, with no gap or repeat. The stream was deleted, so its ends cannot be compared with the acks. A backlog then took 8.2 s | passed |
| `deep-lineage` | starvation, beside a thin link | The eight crowds of readers were stopped at 90 s, so what they had read was not judged. A backlog took 29 s. See below | the same, and 15 s |
| `every-api-forced-seal-of-a-leader` | the scenario's | It allows 15 s. The metadata leader was found slow and replaced 7.6 s before the request, and a new one counts its 12 s afresh. The other findings follow from the script's stop | passed |
| `forced-seal-among-two-survivors` | the same, and starvation | A new metadata leader came 9.1 s before the request. Earlier, a backlog of 9.6 s and late deadlines | passed |
| `autoscaling` | starvation | It stayed at 12 partitions, since nothing merges while the cluster is overloaded, as `status` said it was. A backlog of 38 s | passed |
| `many-numbered-keys` | starvation | `describe` got no answer in 3 s, and the script failed on its empty list, so **its last check of the keys never ran.** A backlog of 27 s, and late deadlines, checkpoints and a takeover | passed |
| `delayed-syncs-large` | starvation | A checkpoint took 1.5 s. The harness stood still for about 0.8 s of that, though it noted only 0.2 s | a write took 5.5 s, with late deadlines and checkpoints. The harness stood still for 2.6 s |
| `long-cuts`, `long-one-way-cuts`, `bridged-cuts`, `cuts-in-mid-reshard`, `shifting-cuts` | starvation | They ran together. Backlogs of 32 to 55 s. In the first four, `status` stayed unhealthy for overloaded disks. Some had late deadlines, checkpoints or a takeover | passed |
| `slow-disks` | starvation | A backlog of 10.5 s | 5.1 s, at 247. Peers took 2.7 s to find the slow disk |
| `starting-places`, `crashes-while-recovering`, `migration`, `damage-to-open-partitions`, `copies-and-headers`, `clone-takes-over`, `stale-maps` | starvation | Backlogs of 8 to 16 s. The first and the sixth had late deadlines | passed |
| `asyncio-under-fire` | the checker's, and starvation | All nodes were killed at 43.9 s, and took 6.3 s to exit. A kill is noted only then, so that time was counted in a wait of 7.6 s. The check was left as it is. Deadlines were late too | passed |
| `one-fast-clock`, `ledger-kills-and-stops`, `too-many-keys`, `wrong-clocks-at-a-start`, `disk-from-before-a-wipe` | starvation | Backlogs of 5 to 7 s. The first and the last had late deadlines | passed |
| `asyncio-dying-members` | starvation | A backlog of 6.9 s, and late deadlines | The script began before its group had members. [That is mended](changed-tests.md#the-first-members-of-the-audits-groups) |
| `cloned-folder`, `one-slow-clock` | starvation | Deadlines were answered after over 2 s, while the harness was late by up to 1.3 s at a time | passed |

## Two thousand readers

`deep-lineage` has failed in this way before, with no cause shown. In a third run on this seed, which failed too, the readers' threads each ran for 3 s of the 90, and waited for a core for 52 to 68 s.
A copy of the scenario that allows 270 s was run once, only to judge what they read. All 2,000 got everything, once and in order, in 146 s and 190 CPU-seconds. Writes waited for 27 and 40 s in those two runs.
A fourth unchanged run passed when the cores were less crowded: the readers took 62 s, and the longest write 1.6 s. These runs cannot say how much of a write's wait is the thin link's.
