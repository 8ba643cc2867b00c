# Checks of the promises

[The audit](../audit/README.md) is held against [the checklist](../audit/CHECKLIST.md) after each batch of fixes, by someone who wrote none of the system.
The numbers are the checklist's. **Held** means only as far as that line is checked: the checklist says what is left out.
Each run before f03cd7d had nine or ten scenarios at once on eight cores, which that fills, of a machine that was busy building. The programs after 0aab3ce were release builds without LTO.

## Where each promise stands

[Release 0.3's check](#release-03-the-whole-audit-seed-688421) is the latest. The rest of this section is from before that release's work, which has mended many of these.

A promise is broken if any [known issue](../docs/known-issues.md), or [exception](../audit/CHECKLIST.md#exceptions-that-the-documents-claim) (X), takes something from it, though its scenarios pass. So is one that a run has seen broken, with no fix since.
The verdicts of older runs below counted only what their scenarios saw. These are for c441165d, with the known issues as of de31289f. They rest on the whole audit at a3dea9c8 (seed 4401), and again at c441165d (seed 4402), on [a record of three APIs](#c441165d-a-record-of-three-apis), and on testers' runs at a3dea9c8, 9db341d3 and c441165d. Three later commits change when a voter forgets its logs, or undo a fix for librdkafka before 2.1, and one changes how a reader looks for a second jump. The audit has not been repeated on those.

| verdict | promises |
|---|---|
| held (54) | 15, 23, 25 to 27, 31, 32, 34, 38, 40, 44, 45, 50, 52, 54, 56, 60 to 69, 71 to 73, 77, 90, 91, 95, 97, 103, 108, 110 to 112, 114, 116 to 118, 122, 125, 128, 129, 137, 141, 142, 144, 145, 150, 154 |
| broken in plain use, or after one fault (39) | 3 to 7, 12, 17, 18, 21, 22, 24, 29, 30, 33, 39, 46, 48, 49, 53, 59, 81 to 86, 89, 92, 96, 104, 113, 115, 119, 123, 124, 127, 131 to 133 |
| broken only by several faults, a disaster or release 0.2 (56) | 1, 2, 8 to 11, 13, 14, 16, 19, 20, 28, 35 to 37, 41 to 43, 47, 51, 55, 57, 58, 70, 75, 76, 78 to 80, 87, 94, 98 to 102, 105 to 107, 109, 120, 121, 126, 130, 134 to 136, 138 to 140, 143, 148, 149, 151, 153, 155 |
| not checked (6) | 74, 88, 93, 146, 147, 152 |

Each is in the row of the least that breaks it, going by the README's headings, so many in the second row are broken by disasters too.
A promise among the requirements counts for every API and client. 3 to 7, for one, are in the second row only through Kafka's and Kinesis's clients.
Going back to a backup undoes whatever came after it. That is counted against the promises about records, offsets and readers, and not against those about reshards, settings or commits that were made meanwhile.

- **Not checked:** the audit has nothing for 146, 147 and 152, and little for 74, 88 and 93. What it has held. X22 says only that a container and a unit are untried, which 74 does not name.
- **Held in part:** the checklist says what is left out, which is much for 129, 145, 150 and 154. 15 at its count was last run at 9db341d3.
- **Held only as worded:** 129, since the new records that fail as probably stored are the same as earlier ones. 137 allows the word `unknown`, and 154 the listed ways past `--memory`.
- **29** also failed in `storm` at a3dea9c8. [That cause is mended](bugs/a-checkpoint-waited-for-a-silent-node.md), and `storm` passed at c441165d.

**To confirm this after a run:** every scenario must pass. A failure breaks the promises that name it in the checklist.
A promise becomes held when no known issue or exception takes from it. The tables name the chief ones, and the first leaves out most of what takes several faults.

### Broken in plain use, or after one fault

| broken | by |
|---|---|
| 3, 5, 46 | retries of a Kafka producer without an id (X13); Kinesis calls that are made again; some retries of KafkaJS, librdkafka, Sarama 1.45 and Connect |
| 4, 33, 82, 86 | two partitioners that put a key in two slots, or an `ExplicitHashKey` (X26) |
| 6, 7 | X15: through Kinesis, parents before children is up to the consumer |
| 12, 48 | starved nodes, and hundreds of gateways at them; stalled or narrow disks; a backlog on a thin link; 1,000 nodes; a frozen node, for most of Kafka's clients (X6, X10, X12) |
| 17, 119 | writes that outrun a merge's key table; new producers that wait for a roll |
| 18 | X16: `unknown` without a deadline, if keys expire |
| 21, 22 | a first reading that failed at another producer; X16 |
| 24, 92 | the ways past `--memory` (X19); the soak's rise; gateways that stall a starved cluster |
| 29 | seen, and not traced: in `delayed-syncs-large` at c441165d three readers had no checkpoint for 1.6 to 1.9 s, while the harness itself was 0.75 s late |
| 30, 113 | a Kafka consumer without leader epochs keeps its old place in a topic that is made again |
| 39, 96 | half a line, when `consume`'s disk fills or it is killed; X20 |
| 49 | new producers that wait for a roll, at a node whose producers have twice their share of its memory |
| 53 | X11: a slow node in a cluster that has found itself full |
| 59 | only because it repeats 46, 48, 49 and 53. What breaks it alone takes several faults: stubs in the last copies, and damage that keeps shared files |
| 81, 132 | idempotent retries that are stored twice: KafkaJS's when its answers are held, and librdkafka's with `socket.max.fails=0`. For 81, Sarama 1.45's wrong numbers too |
| 83 | franz-go's 5 s between questions; overloaded disks; 120 nodes; X12 |
| 84 | franz-go can join its group afresh when a node is killed. [The table of clients](../docs/kafka.md#clients) admits that, and [it was seen](#c441165d-a-record-of-three-apis) |
| 85 | `cleanup.policy=compact` is taken, and nothing is compacted |
| 89 | X21: a node that is cut off does not know of a revocation |
| 104 | a stopping node that is named with its port closed; a write that outlasts the stop's 3 s. Seen: with syncs of 150 ms at 9db341d3, planned stops doubled records of producers without an id, which was not traced |
| 115 | the 65,000 keys; keys that are reordered when native producers first come |
| 123 | an SDK's retry that names no call, or comes after its receipts have gone |
| 124 | a planned stop of a node that is starved or has slow syncs; kafka-python before 2.3, with a `client.id` of its own |
| 127 | a proxy that drops the KPL's `User-Agent` |
| 131 | the issues of KafkaJS, librdkafka, Sarama, franz-go, kafka-python and Connect |
| 133 | too many retries that wait, one that takes over 4 s, records that are given up, or a slot that moves just then |

### Broken only by several faults, a disaster or release 0.2

| broken | by |
|---|---|
| 1, 8, 9, 10, 14, 138 | a first node that goes on alone from an old disk; nodes that go on beside a backup; a copy of a sole replica. Each saves records in a history of its own. For 138, also snapshots that look like a loss of power |
| 2, 47 | a snapshot with memory; every copy gone alike; a forced seal, or the loss of the metadata majority (X1 to X3); stubs; a foreign `wal-N`; and the two histories above |
| 11 | five replicas that elect nobody; a replica that waits though a majority is up (X4) |
| 13, 28, 35, 42, 130 | snapshots and backups that use offsets again, and a second backup behind a jump, so that a reader which resumes skips records |
| 16, 36, 41, 98 | a changing group beside a thin holder. For 36, also copies that are all damaged alike |
| 19, 87 | the word `unknown` as a sequence number (X25). For 19, also an old folder that is not declared (X5), and for 87 the KCL on a shard that is lost |
| 20 | a record that was given up, behind the next producer's |
| 37 | a copy of keys that have jumped over a loss |
| 43, 79 | a young group after a restore, or one that was deleted before it |
| 51 | a voter that returns from a history which was given up can stay `replicas catching up` |
| 55 | X18: a copy of a sole replica |
| 57 | a resumed process that no clock shows, even with `--strict-recovery` |
| 58 | stubs in the last copies; a foreign `wal-N` |
| 70, 80, 105, 139 | an old folder that makes a false majority; a salvage of copies; a start that `--keep-to` kept, and later folders |
| 75, 78, 99, 149 | a replica of the bucket that every voter which answers sees; a clone that reaches the store first; a sole replica's lost object |
| 76, 106 | after a loss, a partition waits for its ancestors' keys, or for a topic's others. For 106, also alike batches that fail, and a Kafka group that is stopped though it missed nothing |
| 94 | a first node's old disk, or a node that honoured a revoked `admin.toml`, must be wiped by hand |
| 100, 143 | changes of settings below version 3, or by a client of release 0.2 |
| 101, 148 | a client at a drill; a checkpoint of release 0.2, or a first contact, at another cluster. For 101, also a node that has yet to hear of a deletion (X24) |
| 102 | an old backup that is put back file by file is taken for a move |
| 107 | a withdrawn salvage's objects; a restore that is tried again below version 3; retention that waits for a lost page |
| 109 | a fork that is not noticed; zeros at the end of every log |
| 120 | new records in a batch with retries, after a long outage; an ack that librdkafka infers amid resets. Seen: `kafka-stuck-partitions` and `kafka-reset-connections` |
| 121, 126, 140 | a Kafka retry that looks new after a loss; ancestors' keys that are given up; a forced seal below version 3 |
| 134, 153 | an old key in a second slot, until the upgrade has ended |
| 135 | a consumer passes a gap without a word |
| 136 | a member's id that was learnt below version 3 |
| 151 | a damaged object of the right size is not listed |
| 155 | a node whose seeds lead to no cluster honours a revoked `admin.toml` |

## Release 0.3: the whole audit, seed 688421

All 251 scenarios were played once, by a model that wrote none of the system: 117 on 846d90f3, and the other 134 on 0d0b36d0, which has three more fixes. Both were release builds without LTO, with their folders on tmpfs.
They shared 32 cores with builds and other tests, and saved 14.9 million records through 12,053 reshards. **231 passed, and 20 failed.**
**No run showed a saved record lost, a native or idempotent one doubled or reordered, or an aborted one read,** but for what scenarios bring about or allow.

These verdicts count only what the runs saw. [The known issues](../docs/known-issues.md) and [limits](../docs/limits.md) still take from promises that held here.

| promise | verdict |
|---|---|
| P1, P2, P3, P5, P7, P8, S1, S2 | held |
| P4 | Its refusals and reshards held. **Its 5 s were broken** on starved cores (12, 48, 83) |
| P6 | Held for native and idempotent producers. **Broken** on starved cores for Kafka's producers without an id, whose records a planned stop doubled (104) |
| S3 | held, once the audit's driver was mended |
| 71, a merge only after its delay | **broken,** by a bug that is new to the known issues |
| 120, each Kafka ack has an offset | **broken,** as the limits admit |
| 18's deadline, and 29's checkpoint each second | **broken** on starved cores |
| 146, 147, 152, and 119's 50 ms | not checked. Nor is much of 74, 88 and 93 |
| the checklist's other lines | held, as far as the audit checks them |

| failed | load average | what was seen, and why |
|---|---|---|
| Twelve named `kafka-`: `reshards-alone`, `hung-disks`, `reset-connections`, `reset-connections-as-advised`, `stale-requests`, `kills-and-pauses`, `cuts`, `stuck-partitions`, `old-and-empty-disks`, `old-disk-and-laggard`, `planned-stops`, `storm` | 571 | Writes waited 5.2 to 21.8 s. The checker had started thirteen of these heavy scenarios at once, on a machine that was already full |
| `kafka-cuts`, also | 571 | A node that was cut off closed its Kafka port 2 to 4 s after the cut, and once opened it again for a second. be1623e0 mends the opening |
| `kafka-planned-stops`, also | 571 | 214 records of producers without an id were stored twice. It is the first known issue |
| `kafka-stuck-partitions`, `kafka-storm` and `kafka-reset-connections-as-advised`, also | 571 | 961, 47 and 1 acks had no offset |
| `merges-wait` | 127 | **The product, and not the load.** A new stream with a merge delay of 20 s merged one pair after 16 s. The rule for cold neighbours waits for the delay less 4 s from a partition's first report, and does not add the 8 s of warming up. It takes a pair with under half of an average partition's load, so most runs miss it. cec5bfce has the same rule |
| `blocking-under-fire`, `delayed-syncs-large` | 249, 127 | 1 and 87 answers came after their deadline, in up to 1.9 s. In the second the harness was itself 0.65 s late. Neither was traced |
| `every-api-power-losses`, `crowd-in-a-storm` | 249, 244 | In each, one reader had no checkpoint for 1.5 s, while the harness was 0.4 to 0.7 s late. It is a known issue |
| `blocking-dying-members`, `asyncio-dying-members` | 224, 247 | The harness. Members took seconds to start, and the script picked one before its group had any. That race is still there |
| `deep-lineage` | 133 | The harness. Its driver could not parse values since 25e12a49 padded them. 836b92c0 mends that |

The twelve Kafka scenarios, and the three whose harness had failed, were each played once more on 0d0b36d0, with the same seed, at load averages under 47.
No write waited over 2.1 s, and nothing was doubled. Only `kafka-stuck-partitions` failed, with 2,642 acks without an offset. Both the code and the load differed, so the first failures stand.

The features had 21 more runs in the audit's harness, which are not in the repository. Eleven were on those two builds, and passed. All had reshards and kills, and most had some of pauses, cuts, losses of power, and old, empty or damaged disks.
The figures are for the eleven.

| feature | verdict | how it was checked |
|---|---|---|
| `key_seq` through Kafka | held | Three gateways relayed the same 90,555 readings, and got 225,352 acks. Numbers passed 2³¹, 2³² and 2⁶³ |
| transactions | held | 692 commits and 357 aborts of Java, librdkafka and franz-go, with frozen producers and lost answers. Readers of one key and by record time agreed with the rest. After a salvage, native reads failed until the tear was accepted, and were then whole |
| compaction, and `DeleteRecords` | held | Against an uncompacted twin topic, and through 43 deletions |
| `group skip` | held | 483 skips for native groups, which then got every other record and none of those. Of 182 for a Kafka group, 100 moved its commit by just that record, and 82 failed, as those of any but the first uncommitted record must |
| reading by key or time, and Kafka's seeks by time | held | 660 reads and 4,793 seeks, with mixed partitioners, from files and objects. The reads were repeated after a restore |
| quotas | held | A quota of 200 kB/s at each of three nodes gave 121 to 292 kB/s in all, natively and through Kafka, and dropped nothing. A revoked credential's open Kafka connections neither wrote nor read |
| export, and HTTP | held | Each record was exported once through 225 stops and kills. Each of 8,956 HTTP answers was true |
| zones | held | Nodes were in three zones, and most native clients in a random one. The audit's lost and cut zones passed too |
| upgrading | held | Folders, stores and salvages of 0aab3ce, bfbccf96, cec5bfce and 96e490c5 opened whole on 846d90f3, in 16 further runs. So did an upgrade from cec5bfce under load, with crashes |

Of the ten on earlier commits, one failed, at a load average of 103: the script compared one key's reader with another key's records. Its kept record was right when judged again. Another proved nothing of `group skip`, which its build lacked.

Reading the riskiest changes since 96e490c5 found no loss or wrong answer. [The changed tests](changed-tests.md#the-last-changes-before-release-03) have their own verdicts.

**Not checked:** the workloads, equal shares under flow control, which replica served a reader, transactions through a forced seal, rescued generations, Streams and Flink, real disks and real S3.

## 509322da to 19d3b872: the stencil codec, key tables, failover, transactions and compaction

This covers what changed since dedf5cee, and is not the whole audit. It had 52 runs on tmpfs, at load averages of up to 1,235. Two were of dedf5cee, to compare.
They saved 6.2 million records through 3,693 reshards, with kills, pauses, cuts, losses of power, and slow, old, empty and damaged disks. The audit's 33 had seeds 6101 and 6102.
The rest were played in its harness, and are not in the repository. Transactions and compaction were checked before they landed, on their branches and on a trial merge of both with d339a6c1.
**No run showed a saved record lost, a native or idempotent one doubled or reordered, or an aborted one read.** Of the runs, 15 failed.

| promise | verdict | how it was checked |
|---|---|---|
| 1 to 9, 13, 14, 18 to 20, 23, 24, 28, 31 to 36, 39, 40, 46, 47, 55, 58, 75, 80, 81 | held | Also with losses of power while replicas had applied more than they had synced, stalls of 0.2 to 0.9 s, and resets of single connections between nodes |
| the stencil codec gives back what it took | held | 11 million round trips, and 33 million damaged frames, with no panic |
| 21, 22, 25, and `key_seq` through Kafka | held | Numbers that pass 2³¹, 2³² and 2⁶³, expiry, and three librdkafka gateways that relay the same readings |
| 153 | held | Folders, stores and salvages of cec5bfce and dedf5cee, and an upgrade from each under load, with crashes |
| a transaction is read whole or not at all, and a commit is kept | held | 5,653 commits and 3,629 aborts of Java, librdkafka and franz-go, with frozen producers that came back, late requests and lost answers. Their readers and native ones agreed. Copiers copied each record once |
| compaction keeps each key's latest committed record | held | Three runs, against an uncompacted twin topic. One had damage and a salvage |
| `DeleteRecords` deletes no more than it is asked to | held | 62 deletions in two runs |
| 131 | **broken** until 19303221, and by its known issues | librdkafka's false error, below |
| all replicas' sealed files have the same bytes | **broken** until 2bf29fde | The order of keys' rows, below |
| 12, 83, 104, 124 | **broken** on starved cores | Below. These are known issues |
| 10, 54 | **in doubt** | `full-disks`, below |

| failed runs | what happened | outcome |
|---|---|---|
| 8 with resends or aborts | A librdkafka consumer that has run for a while gets `MSG_SIZE_TOO_LARGE`, though it misses no record. On one node, 30 lone resends give 14 errors. It seems to take a fetch that has only an empty batch for a truncated one. | Fixed in 19303221. One of these runs also failed on a header that the script had not expected. |
| 1 upgrade from cec5bfce | Two sealed files differed between replicas. Both had the same records. In the one whose table was compared, a key whose numbers had passed 2³² had its row in another place. | 2bf29fde is meant to fix it. One later upgrade passed, which proves little, since so had one before. |
| `kafka-stale-requests`, `kafka-kills-and-pauses`, `kafka-reset-connections-as-advised`, `kafka-planned-stops` | Writes took up to 55 s, at a load average of 560, with eight clusters on 11 shared cores. In the last, producers without an id also had 380 records doubled and 178 reordered. | To tell load from a regression, each was played again at a load average of 59. None waited over 2 s, or doubled a record. The failures stand. |
| `full-disks` | Six records were saved about 3 s after every node's quota became 0. None was lost. Such a node says that it has room again once a second, for a few milliseconds. | dedf5cee says the same, and passed its one run. It was the product, and [is fixed](bugs/a-quota-of-nothing-had-room.md). |
| 1 | The script asked for more partitions than slots. | It never began. |

Two more runs were at 26767fbf, which has transactions and no compaction: one of transactions, and one of numbered readings. Both failed, on `MSG_SIZE_TOO_LARGE` alone. There, 30 lone commits gave that error once too.
Three at 19d3b872 passed: transactions with compaction, numbered readings with `DeleteRecords`, and an upgrade from cec5bfce. Lone resends, aborts and commits then gave no error. No later commit was checked.

Reading the diffs found that compaction would have made an aborted record plain, if its transaction had stayed open for an hour, as through a long stop. That was mended on its branch. A run with such a stop then showed no aborted record.

**Not checked:** all other promises, quotas and fairness, the failover's half second, transactions through a forced seal or a restore that loses records, Streams and Flink, partitions that compaction absorbs,
the Rust and Python libraries, Kinesis, and real disks.

## afb4f33e to 3c0f39fd: packed blocks, one way to the disk, and zones

This covers what changed since 63fe131b, and is not the whole audit. It had 130 runs of release builds, on tmpfs, at load averages of up to 268. Four were of 63fe131b, to compare.
They saved 20 million records, through 7,000 reshards and about 800 faults of nodes, disks and links.
**No run but the controls showed a saved record lost, or a native or idempotent one stored twice or out of order.** Fifteen runs failed. The twelve at 3c0f39fd all passed.

Sixty-two runs were in the audit, with seeds 5101 to 5106. Most had three zones, each client in a random one, and values that compress. Five had `group.protocol=consumer`, with frozen nodes or members.
The rest were played in its harness, and are not in the repository:

| runs | load and faults | held against |
|---|---|---|
| 46 | A stream and a topic, with text, random and mixed values of up to 1 MiB, with and without `key_seq`. Kills, losses of power, pauses, cuts, full, old and empty disks, damaged and missing files, retention and deletions. 25 crashes came just after a shared file was reused. | 1 to 7, 18 to 21, 23, 28, 31 to 36, 39, 40, 46, 47, 54, 58, 59, 75, 79, 80 |
| 14 of those | Upgrades from 0aab3ce, cec5bfce and 63fe131b, killed under load, with 87 crashes meanwhile. Readers resumed from their old checkpoints. | 153 |
| 6 of those | HTTP producers, and up to three exports to one folder, which were killed and frozen. | each answer and status is true; each record is exported once |
| 4 | 1,320 reads by `--key`, `--from`, `--until` and `--by-record-time`, of files, objects and a restore, in topics with mixed partitioners. | 28, 32, 33, 75, 82, 85 |
| 15 | Java and librdkafka producers without an id, in three zones, through cuts, pauses, starvation and planned stops. | 81, 104, 124; every node names the same leaders |
| 3 | Exports to a mock of S3, with 308 kills. | each record is exported once |

| failed runs | what happened | outcome |
|---|---|---|
| 2 with a node or a link cut | Nodes placed 12 of 84 Kafka clients in two zones, and still disagreed 45 s after the last cut. Producers without an id that then started on the healthy cluster reordered records. 63fe131b did neither. | Fixed in 969e2de9. No node disagreed in five later runs. |
| 1 export to S3 | Its files were moved away after each kill, as the page allowed. A kill between a copy and its delete put the file back, which doubled 955 of 32,710 records. | **Only the page changed,** in 4b57d985: the newest files must stay. With that, 74 kills doubled nothing. |
| 2 with `group.protocol=consumer` | A Kafka write waited 6.9 s in one, and 7.6 s in the other (83). Two acks of a producer without an id had no offset, just after a freeze (120). | The waits came in the same seconds in separate clusters, at a load average of 209, so the load is the likely cause. Three later runs waited 1.2 s at most. The acks were not traced. |
| 1 with sole replicas | A group repeated records (40). A member had got SIGTERM, could not finish in its 10 s, and exited with 1. A node had been down for 8 s. | Put down to that member's last commit. The repeats were not matched to it. |
| `kafka-stuck-partitions` | Acks without an offset. | The known issue. |
| `full-disks-and-retention` | Its values now compress, so the disks never filled. | It passed with random values. |
| 2 upgrades | The audit could not rebuild old stubs whose records have headers or slot offsets. | Fixed in a2cc827d. The kept folders' replicas were then alike. |
| 4 | Mistakes in the new scripts: no credentials, no driver, a mount point to wipe, and a bad line that was UTF-16's byte-order mark. | Mended. |
| 1 control | Its disks only said that they synced. | It must fail, and the checks saw the loss. |

Producers without an id that run *through* a cut, a pause or starvation reorder records in both builds, which is a known issue: 35 to 230 times in a run, against 48 to 160 at 63fe131b.
When a zone is cut off they double some too. Eighteen planned stops doubled and reordered nothing.

**Not checked:** real disks, real S3, more than nine nodes, rates above about 40 MB/s, which replica served a reader, the times in `reading.md` and `zones.md`, the counters of bytes across zones,
HTTP with TLS, and `group.protocol=consumer` in any client but librdkafka. Only the audit's scenarios judged the limit of 5 s.

## 8d434bcd to 8a44d5a8: the migration to version 4, seeds 7101 to 7132

This covers what changed since cec5bfce, and is not the whole audit. It had 110 runs of debug builds on six cores, at load averages of up to 350.
They saved 26.4 million records, of which 18 million were floods, through 5,839 reshards, 308 kills, 115 stops, 118 pauses and 88 cuts.
**No run showed a saved record lost, or one doubled or reordered against a promise.** Twenty runs failed. The 14 at 8a44d5a8 all passed.

Beside the audit's scenarios, these were played in its harness, and are not in the repository:

- 30 upgrades from 0aab3ce, bfbccf96 and cec5bfce, with Kafka and Kinesis clients running, and native ones resuming from old checkpoints. Nodes were killed, paused, absent, wiped, or changed singly and put back. Some had TLS or a store.
- Random fetches and seeks by time on a skewed topic, a topic made again under its consumers, and freezes under producers without an id and under Kinesis's.
- Floods under faults, checkpoints through retention, and a forced seal of a file that was damaged on every holder.

In two more runs, quiet partitions of an older build were archived after 611 s and nine kills, and a restore had all their records.
The worst failovers of three runs were 0.96, 0.93 and 1.00 s. Beside them, cec5bfce's release build took 0.88, 0.81 and 0.98 s.

| failed runs | what happened | outcome |
|---|---|---|
| 1 flood of 60 producers, on syncs of 100 ms and links of 150 Mbit/s | Light writes waited up to 15.8 s around faults (48). | **Open.** cec5bfce waited up to 27.8 s, and a producer had not finished 150 s after its input. |
| 3 upgrades | An old build's split or merge, under way at the stop, said `refused` and had happened (62). | Old clients cannot be changed, so the upgrade's page warns of it. Their `produce` says `unknown`. |
| 6 upgrades | `upgrade --to 4` failed on a migrated cluster while a node was away or had just started. | Fixed in c52e04da. |
| 1 upgrade from 0aab3ce with a wiped node | The cluster waited for that node, so nothing was read back. | As documented. |
| The same, with `node give-up` | Offsets jumped, and 5,865 unacknowledged Kafka records failed. So did `upgrade`, as above. | As documented for a loss. Every acknowledged record was kept. |
| `kafka-planned-stops`, 1 upgrade, 1 run of freezes | Waits of 11.4 s and 6.8 s, and checkpoints 1.9 s apart, at load averages over 200. | Not traced. Later commits passed with other seeds, at about 100. |
| `five-clients-briefly`, `five-clients-topics-made-again` | The check expected a topic that is made again to begin at 0. | The check changed in 5c49d310, and the first passes. The second was not repeated. |
| 1 flood | It demanded `healthy` while links of 60 Mbit/s stayed full, and writes waited 11 s. The flood was not read back. | Replaced by a **milder** one, with six producers for ten, wider links, and rests. That passes, with waits of 4.5 s. cec5bfce waited 4.6 and 5.9 s. |
| 2 runs of random fetches | The script misread answers, and refused the documented high watermark of -1. | The script was mended. |

Not checked: the return of voters with a history that was given up, a flood from thousands of clients, losses of power, and Kafka clients other than librdkafka across an upgrade.

## a3dea9c8 and c441165d: the whole audit, seeds 4401 and 4402

All 252 scenarios were run once on each, on a busy machine. 249 passed on the first, and 250 on the second. No check found a saved record lost, doubled or reordered, but for what scenarios bring about or allow.

| failed | on | promise | what was seen |
|---|---|---|---|
| `kafka-stuck-partitions` | both | 120 | 3,747 and 1,829 acks had no offset. [A fix doubled records, and was undone](bugs/a-retry-took-new-records-offsets.md). |
| `kafka-reset-connections` | a3dea9c8 | 120 | One ack had no offset. It did not repeat, and is a known issue. |
| `storm` | a3dea9c8 | 29 | A reader had no checkpoint for 1.56 s. [That is mended](bugs/a-checkpoint-waited-for-a-silent-node.md). |
| `delayed-syncs-large` | c441165d | 29 | Three readers had none for 1.6 to 1.9 s, while the harness was 0.75 s late, at a load average of 69. It is not traced. |

## a3dea9c8 to 3475a4ac: workloads

Each was unchanged, with its folders in memory. None lost, doubled or reordered a record. The two that missed a limit on a busy machine were run once more, on later code and a quieter one.

| workload | commit | load average | what was seen, for what limit |
|---|---|---|---|
| `crash-at-peak.toml` | a3dea9c8 | 116 | Writes resumed within 0.37 s, for 1. |
| `cut-at-peak.toml` | a3dea9c8 | 182 | Within 1.5 s, for 2. |
| `pause-at-peak.toml` | a3dea9c8 | 165 | **Failed:** 2.6 s, for 2, and a stall of 3.1 s. |
| `chaos.toml` | 9db341d3 | 71 | Within 1.9 s, for 5. |
| `stale-maps.toml` | 9db341d3 | 76 | The longest ack took 1.4 s, for 5. |
| `slow-parent.toml` | 9db341d3 | 77 | History was read in 0.75 s, for 2. |
| `deep-history.toml` | 9db341d3, on eight cores | 64 | **Failed:** live delivery had a p99 of 183 ms, for 50. |
| `pause-at-peak.toml` | 3475a4ac | 17 | Writes resumed within 1.1 s, for 2. |
| `overload.toml` | 3475a4ac | 19 | The p99 after the flood was 11 ms, for 50, and the largest node took 311 MB, for 512. |
| `deep-history.toml` | 3475a4ac | 8 | History was read in 28 s, for 90. Live delivery had a p99 of 29 ms, for 50. |

## c441165d: a record of three APIs

Someone who wrote none of the system recorded what clients sent and got back, apart from the audit, on three cores of a machine with a load average of over 100. The folders were in memory. Partitions split, merged or rolled about once a second.
**All nine runs passed their checks: of 408,272 records, none that was saved was lost, doubled or reordered.** One thing that those checks do not demand broke 84.

| runs | clients | faults | records |
|---|---|---|---|
| 2, on three and five nodes | native producers, idempotent librdkafka and boto3 write the same keys of one topic, and two gateways relay the same numbered readings. Each API reads it, as does a group whose members change | 32, one at a time: kills, stops, pauses, whole, partial and one-way cuts, and wipes | 191,920 |
| 1 | the same | 21, with two nodes of three away, and all killed at once | 94,912 |
| 1 | native, with deadlines, seeks, groups and an object store | 27, with losses of power, and old and damaged folders | 23,082 |
| 4 | idempotent Java 3.9, franz-go 1.17, Sarama 1.62 and librdkafka, each with a group. Two runs had franz-go alone | 78, mostly kills of one node or of all | 78,254 |
| 1 | boto3, with polls, subscriptions and an object store | 16: kills, stops, pauses and cuts | 20,104 |

The first three were judged by a new checker, for 2 to 5, 7, 12, 13, 18 to 21, 28, 35, 36, 39, 40, 46, 62, 63, 81 to 84, 86, 120 and 123, as far as their clients show them. The others had earlier testers' checkers.
Ten flaws were planted in one record, one at a time, and the new checker caught each: a loss, a double, two reorderings, two skips, a group's repeat, a wrong offset, a refused record that was stored, and a late ack.

- **franz-go joined its group afresh when nodes were killed,** in three runs of four. In one, with 13 kills of single nodes, it read 1,594 records again. In another, with 15, it read none again. It skipped nothing, and the other three clients repeated nothing. The documents say about one consumer in a hundred, of a later franz-go.
- **Waits.** In the first three runs, from when there was a majority, a native write took at most 1.5 s, and librdkafka's 3.3 s. boto3's took up to 6.1 s, and were given no limit: each try went to a random node, even one that was cut off, and waited 2 s there.
- Of three trials at 9db341d3, one failed, since its script named a client that does not exist.
- **The checklist** has all 155 promises as they were listed at bfbccf96. 154 are word for word, and 151 has since been made stronger.

## Five Kafka clients, at 85d0e939

All eight scenarios passed once, two at a time at load averages of 40 to 92: `kills`, `pauses`, `cuts`, `stops`, `topics-made-again`, `briefly`, `old-sarama-kills` and `kafkajs-without-keys`.
The longest write in 50 kills took 6.1 s. [Sarama's order](bugs/saramas-wrong-numbers.md) and [franz-go's waits](bugs/our-prompts-held-franz-go.md), which are open below, have been traced since.

## Five Kafka clients

These are the first runs of [the new scenarios](../audit/PROMISES.md#five-kafka-clients), on three cores of a machine with a load average of 40 to 140, with the folders in memory.
**At bfbccf96 `five-clients-briefly` failed:** franz-go lost 323 acknowledged records after purges, and KafkaJS lost two and doubled four. It then still had Sarama 1.45, and KafkaJS's records without keys.

| program | failed | passed |
|---|---|---|
| a710d634, with Sarama 1.45 as the fifth | `kills`, `pauses` and `cuts`: Sarama doubled and reordered records, and KafkaJS doubled some without a key. `briefly`: a JVM's warning broke the harness, which was mended. `old-sarama-kills`, `kafkajs-without-keys` and two traced runs failed too | `topics-made-again`. With Sarama 1.62, `briefly`, and `cuts` of it and KafkaJS alone |
| 30951e8b | `kills` twice, and one of two traced runs: KafkaJS doubled 6, 7 and 1 without a key | `briefly` and `stops`, in a debug build |
| 8ba32d87 | | `briefly` five times, `pauses` |
| 57dae422 | `kills`: KafkaJS doubled 5 without a key | `briefly`, `cuts`, `topics-made-again` |
| 66fceb51, which has fixes for both | `old-sarama-kills`: **four acknowledged records were out of order**, and none doubled | `kills` three times, `briefly`, `kafkajs-without-keys`, and a traced run of Sarama 1.45 |
| c3be3782 | | `briefly`, `kills` |
| 18190aaf | | `briefly` |

So 200 kills since those fixes had nothing wrong under any of the five. Java, librdkafka, franz-go and KafkaJS with keys had nothing wrong in the 200 before them either.
Sarama 1.45 is kept as a scenario of its own. No check or limit was changed after a failure.

- **Open: Sarama 1.45 can reorder a key's acknowledged records at a plain kill.** It was seen in one run of two since the fixes, and not traced. Before them, it sent the records that it had held back all as number 0.
- **Open: franz-go's writes wait for up to about 30 s while nodes are killed in turn,** one every 4.5 s, which breaks 83. These scenarios print that wait, and set no limit. It probably comes from its 5 s between requests for metadata.

## 3bda474d, 8ba32d87 and 57dae422, seeds 3163604 to 3163606

There were 49 runs of 42 older scenarios, three at a time beside the runs above, and 47 passed. They were chosen for kills, give-ups, forced seals, restores and upgrades from release 0.2.
No check found a saved record lost, doubled or reordered, but for what scenarios bring about or allow. **The other 202 scenarios were not run, nor any of these on a later commit.** So the table at the top stands.

| program | passed |
|---|---|
| 3bda474d | `kills-and-pauses`, `storm`, `mid-split`, `restarts-of-all`, `rust-under-fire`, `every-api-kills-and-pauses`, `kafka-kills-and-pauses`, `kafka-planned-stops`, `a-topic-made-again`, `kinesis-sequence-numbers`, `forced-seal`, `every-api-forced-seal`, `restore`, `kafka-restore`, `older-clients` |
| that and 8ba32d87 | `life-after-giving-a-node-up`, `giving-up-while-a-node-is-away`, `life-after-a-forced-seal`, `every-api-restore`, `every-api-salvage`, `rolling-upgrade` |
| 8ba32d87 | `every-api-forced-seal-of-a-leader`, `forced-seal-among-two-survivors`, `life-after-a-restore`, `life-after-two-restores`, `life-after-a-minoritys-salvage`, `life-after-two-salvages`, `restore-beside-the-old`, `salvage-in-mid-reshard`, `withdrawn-salvage`, `resends-past-a-missing-object`, `a-young-group-through-a-restore`, `upgrade-with-a-store`, `restore-of-an-older-cluster`, `salvage-of-an-older-cluster`, `documented-loss`, `metadata-down`, `old-copy-and-laggard`, `power-losses` |
| 57dae422 | `kafka-cuts`, `kafka-planned-stops` |

| failed | promise | whose | what was seen |
|---|---|---|---|
| `kafka-storm`, at 8ba32d87 | 120 | **the system's, and new** | Three records of an idempotent librdkafka were acknowledged without an offset, after about 6 s in which two or three nodes of five were down. They are stored once and in order. It probably inferred them from the next batch's ack. |
| `kafka-stuck-partitions`, at 57dae422 | 120 | the system's, and a known issue | 1,682 acks had no offset. It had no other finding. |

## 2b7cc887: workloads

Each was run once and unchanged, beside a soak and some mutants. **All eight passed, and none lost, doubled or reordered a record.** The three at the peak had their folders in memory.

| workload | what was seen, for what limit |
|---|---|
| `chaos.toml` | Writes resumed within 1.9 s, for 5. |
| `crash-at-peak.toml` | Within 0.35 s, for 1. |
| `pause-at-peak.toml`, `cut-at-peak.toml` | Within 1.2 s, for 2. |
| `overload.toml` | The p99 after the flood was 17 ms, for 50, and the largest node took 296 MB, for 512. |
| `stale-maps.toml` | The longest ack took 0.6 s, for 5. |
| `deep-history.toml` | History was read in 35 s, for 90. Live delivery had a p99 of 36 ms, for 50. |
| `slow-parent.toml` | History was read in 1 s, for 2. |

`day.toml` [missed its expectations twice in three runs](the-cost-of-the-safeguards.md), as release 0.2 did on that machine.

## 2b7cc887, seed 5520417

All 244 scenarios were run once, 12 at a time on 32 cores, and 242 passed. CI and the review's reproductions ran beside them, and the scenarios' highest load averages were 36 to 183.
No check found a saved record lost, doubled or reordered, but for the losses that scenarios bring about, and what a Kafka producer without an id may do at a fault.
**One later commit changes the program, and has not been audited:** 618d36cb, by which a replica passes its tail to a candidate in more cases. The workloads were not run.

| failed | promise | whose | what was seen |
|---|---|---|---|
| `one-thin-link` | 12, 48, 53 | **the system's, and new** | A node's link fell to 100 kbit/s, 0.4 s after another's had ceased to be thin. Writes waited up to 5.68 s, and 547 over 5 s. All were then saved, once and in order. The load average was 36, and the harness was never late. The node led partition 31, and had just begun to reshard it. Another took that over 5.6 s later. Meanwhile its peers called it down, slow and up by turns. **The cause was not traced, and no fix was tried.** The five whole runs before it passed, with waits of up to 2.5 s. |
| `kafka-stuck-partitions` | 120 | the system's, and a known issue | Of 62,594 acks, 2,134 had no offset, though their records had not timed out. It had no other finding. The 2,114 that had waited under 7.9 s were all of producers without an id, and each came with the ack of a record that had timed out. |

The other five that failed at 455be6a9 passed, as did the two scenarios of the single runs below. That does not show them mended: the seed was another, and the machine was less busy.

### The review's reproductions

All 171 were run once, and 165 showed no bug. The others are [the six that a right fix cannot pass](#cb27d75-the-reviews-reproductions), and each one's log was read. No amended copy was run this time.

| reproduction | what its log shows |
|---|---|
| a lost disk and a moved folder, in three forms | The groups wait, and `status` names `node give-up`, which the script does not know. |
| a new producer of a deleted stream | Its set-up stops, since the name cannot be used again while the old stream may still take records. |
| a reader of one key beside librdkafka | Its set-up stops, since the native writes that would put keys in a second slot are refused. |
| the KPL at reshards | 203 of 11,050 records were read twice. Its proxy drops the `User-Agent` by which a node knows the KPL, so **behind such a proxy the KPL still doubles records.** |

One that passed was slow all the same: beside three slow disks, a write waited 8 s.

## 455be6a9, seed 4100401

All 244 scenarios were run once, 12 at a time on 32 cores, and 238 passed. **The machine was starved throughout,** by builds and tests. The scenarios' highest load averages were 108 to 263, and half were over 170.
No check found a saved record lost, doubled or reordered, but for the losses that scenarios bring about, and what a Kafka producer without an id may do at a fault.
Only two of the six failed records were still there to be judged, those of `every-api-power-losses` and `delayed-syncs-large`. The others' verdicts rest on what the checks printed.

| failed | promise | whose | what was seen |
|---|---|---|---|
| `kafka-stuck-partitions` | 120 | the system's, and a known issue | 1,751 acks had no offset. It had no other finding. |
| `secured-crowd` | 12, 98 | the system's when starved, a known issue | After a node's start, a write waited 17.5 s and a group 17.8 s, at a load average of 263. It was not traced. |
| `overload-under-fire` | 24 | the system's pace when starved | 6,223 of 7,680 records were saved in 120 s, with no gap or repeat. The finding "each record is stored once" is only that shortfall. [Earlier builds did the same](bugs/a-light-write-was-refused-for-its-company.md#a-second-reading). |
| `deep-lineage` | 16 | starvation, or the known thin holder | None of the eight crowds of readers was done after 90 s, at 199, as at c5236875. They were stopped, so what they had read was not checked. |
| `every-api-power-losses` | 12, 18, 29 | the starved machine's, as far as the record shows | After two starts, writes waited up to 6.5 and 7.4 s. The first acks came within 3 s of each, and the harness itself then stood still for over 3 s of each wait. The late deadlines (1.7 s) and checkpoints (up to 2.9 s) fall in the same spells. |
| `delayed-syncs-large` | 18 | the same | 23 records with a deadline were answered after 2.0 s, and the harness stood still for 1.4 s of that. |

### Two single runs that failed

Both were played by second readers of fixes. Neither record was kept, so these verdicts rest on their notes and on the audit's code. Neither seed was run again, and no check was changed.

- **`salvage-of-an-older-cluster`, seed 1: the check's fault.** Two old catalogues were deleted 0.7 s after the restore, by a node of release 0.2 that had been killed 1.6 s before. So it had asked while the store was still its cluster's.
  The audit's store can hold a request for 12 s, and `a_replaced_cluster_deletes_nothing` goes by when that is carried out. It should go by when it came. Until it does, it can fail so again.
- **`kafka-planned-stops`, seed 8201: 83 was missed, and the cause is not known.** An idempotent producer waited 5.01 s after a node's start, while three scenarios and a build shared five cores, at a load average of 172.
  Starvation would explain it, but nothing shows that it did. It counts against the system.

## 4379d870: workloads and new scenarios

Each workload was run once, unchanged and alone, on a quiet machine. **All passed, and none lost, doubled or reordered a record.** The first three had their folders in memory, so their syncs cost nothing.

| workload | load average | what was seen |
|---|---|---|
| `cut-at-peak.toml` | to 12 | The longest stall was 1.1 s, for 2, and the longest wait for an ack 1.3 s. |
| `crash-at-peak.toml` | 10 to 13 | Writes resumed within 0.3 s, for 1. |
| `pause-at-peak.toml` | 12 to 15 | The longest stall was 1.1 s, for 2. |
| `overload.toml` | 13 to 17 | The p99 after the flood was 18 ms, for 50, and the largest node took 298 MB. In the flood a range stalled for 4.6 s, and an ack took 7.9 s, which have no bound. |
| `deep-history.toml` | 10 to 20 | Lineage 505 deep was read in 31 s, for 90. Live delivery had a p99 of 30 ms, for 50. |
| `gateway-churn.toml` | 7 to 9 | Writes resumed within 0.5 s. It has no bounds but its records'. |

So five of the six that failed on a starved machine pass on a quiet one. That does not say whether [the fix for `cut-at-peak.toml`'s long wait](bugs/a-throttled-producer-was-left-behind.md) works on a starved one. `day.toml` was not run.

[Eleven scenarios](../audit/PROMISES.md#the-kpl-and-the-last-fixes) were added, for 127 and for the bugs that were fixed since c5236875. They ran with seeds 8201 and 8202, at load averages of 84 to 137.
Nine were also played by 0aab3ce, and each failed there for the bug that it is about. `resends-to-an-older-store` has never been seen to fail so. `life-after-a-forced-seal` now also demands that nothing is set aside twice, and passed.

| failed | promise | what was seen |
|---|---|---|
| `kafka-stuck-partitions` | 120 | Of 52,347 acks, 599 had no offset, though their records had not timed out. Each came with the ack of a record that had. Nothing was doubled or reordered. It is [a new known issue](bugs/a-retry-took-new-records-offsets.md). |
| `long-first-requests` | 128 | Every connection was reset. That is [the bug that 94cb045d fixes](bugs/a-long-first-request-was-taken-for-a-handshake.md). It passed with that commit's debug build. |
| `resends-to-an-older-store` | none | Its own. It waited for catalogues that an idle cluster of release 0.2 does not write. It now waits 10 s, as do the three that share that step, and all four then passed. |

No scenario has KafkaJS, Java or Sarama, a crash in the middle of setting records aside, a slow clock in a rebuilding of keys, a missing page, or a damaged stub in a last copy. Their fixes have only their own tests.

## 45b5f3dd, seed 380894

All 233 scenarios were run once, 12 at a time on 32 cores, and all passed.
CI ran beside most of them, and their highest load averages were 24 to 153. The folders were in memory, but for 29 scenarios on syncs, restarts, power and damage. The harness was that commit's, unchanged.
No check found a saved record lost, doubled or reordered, but for the losses that scenarios bring about, and what a Kafka producer without an id may do at a fault. The longest write that the checks timed took 2.4 s.

All ten scenarios that failed at c5236875 passed. `overload-under-fire` took 81 s, and the backlogs of `delayed-syncs-busy` and `delayed-syncs-large` waited 1.0 and 1.7 s.
**That does not show them mended:** the machine was far less busy, and most had also passed on a quieter one before the fixes. No known issue is closed by this run.

Not checked: 127, and the workloads, so neither 15 at its count nor the speeds of 16 and 119. The six workloads that failed below have not been run again here. No later commit is covered, such as eb4f9acd, which changes when a Kafka batch is refused.

## c5236875, seed 108938172

All 228 scenarios were run once, 12 at a time on 32 cores, and 218 passed. **The machine was starved throughout:** seven builds and a soak ran beside it, mostly at load averages of 150 to 305.
The builds were meant to run at idle priority, but the kernel's autogroups gave each the same share as the whole audit. So a missed time limit says little of a sound cluster.
No saved record was seen lost, doubled or reordered, but for the losses that scenarios bring about, and what a Kafka producer without an id may do at a fault.

| verdict | promises |
|---|---|
| broken, perhaps not by starvation alone | 12, in `paged-history` and `cut-at-peak.toml`. 83, which is a known issue |
| a time limit was missed, on an overloaded machine | 12, 16, 18, 24, 29, 36, 98, 119 |
| held, where it had not been checked | 15 at its count. 16's depth, readers and load on the metadata group. 7, 14, 19, 22, 32, 35, 63, 71 and 82 by [stricter checks](#what-the-checks-had-taken-on-trust). The new 124, 125 and 126 |
| not checked | 127. 1,000 nodes. The speeds of 16 and 119 on a quiet machine |
| held | all others. That includes 84, whose one failure seems to be the client's |

| failed | promise | what was seen |
|---|---|---|
| `paged-history` | 12 | While 200 partitions rolled about every 2 s, the metadata leader was paused for 7 s. 397 records of one producer waited 4 to 9.6 s, through several generations of partitions, and most were then stored within a second. Other producers waited up to 5.1 s, and gateways that had just started 1.5 s. The harness was at most 0.2 s late. **So a producer was left behind while the groups took writes.** [Its window was shut](bugs/a-throttled-producer-was-left-behind.md), which is since fixed. The last reader was also killed after 60 s, with 53,941 of 62,327 records, so the checks reported losses. With the tail reader's output as the log there are none. |
| `overload-under-fire` | 24 | With syncs of 300 ms, 6,297 of 7,680 records were saved in 120 s, with no gap or repeat. That is as few as at c6a3b730, which was called a regression. On a quieter machine the scenario takes 80 to 89 s. |
| `deep-lineage` | 16 | None of the eight crowds of readers was done after 90 s, beside a thin link. The set-up alone took 55 s, where the whole scenario takes 30. The record cannot tell starvation from the known issue of a thin holder. |
| `delayed-syncs-busy` | 12 | A backlog of 47,173 records took 9.9 s to be saved once syncs were quick, at a steady pace. The usual load waited 2.4 s. It is a known issue, which had been seen once. |
| `delayed-syncs-large` | 12, 29 | The same, with about 200 records of 100 kB for each of five writers: 12.3 s. Readers had no checkpoint for up to 2.1 s, while the harness was up to 0.6 s late. |
| `safe-to-stop` | 83 | librdkafka without idempotence waited 5.5 s after a restart, and the others 1.7 s at most. 14 of the topic's records were stored twice, none of an idempotent producer. |
| `rolling-upgrade` | 84 | After a rebalance, a member got offsets 0 to 56 of a slot whose commit was 207, and then went on from 207. Those 57 are just what it could have fetched when it held the slot 19 s earlier, and it had shown none then. The watcher never saw the commit go back. So librdkafka seems to have handed out an old fetch. That is inferred, since it kept no log of its fetches. The check is unchanged. |
| `secured-crowd` | 12, 18, 98 | Writes waited up to 27 s and a group 36 s, at a load average of 300, while running nodes took each other for slow or dead. The script then ended early, since `describe` showed no leader within 3 s, so its wipe was not played. The crowd wrote on past the last read, so the checks reported losses. The tail reader has every record that was saved before it was stopped, once and in order. |
| `crowd-in-a-storm` | 12, 18, 29, 36, 98 | After the storm, writes waited 12 s, a group 22 s and the tail reader 28 s, at 258 to 299. One slow follower had not caught up in its 30 s. The harness was up to 1.5 s late. |
| `blocking-under-fire` | 18 | 51 records with a deadline of 0.7 s were answered after up to 2.1 s. Their Python process neither sent nor printed anything for 1.4 s. Whether it lacked a core or its interpreter's lock is not known. |

### The workloads

Each was run once, unchanged and one at a time, on the same busy machine. The folders were in memory, so syncs cost nothing. **No run lost, doubled or reordered a record.**

| workload | load average | verdict |
|---|---|---|
| `chaos.toml` | 100 to 139 | Passed. Writes resumed within 3.9 s. |
| `stale-maps.toml` | 106 to 167 | Passed, with 50,000 producers. The metadata group had at most 28 requests a second, and the slowest write took 4.1 s. |
| `slow-parent.toml` | 96 to 105 | Passed. History was read in 1.0 s. |
| `deep-history.toml` | 66 to 103 | **Failed** one bound: live delivery had a p99 of 444 ms, for 50. It was 91 ms before the readers set off. They read lineage 505 deep in 78 s, and the metadata group had 25 requests a second. |
| `overload.toml` | 167 to 195 | **Failed** one bound: a p99 of 67 ms after the flood, for 50. It was 88 ms before the flood. The largest node took 306 MB. |
| `cut-at-peak.toml` | 99 to 138 | **Failed:** the longest stall was 34 s, for 2. It kept up its rate, the generator was at most 4.7 s late, and no reshard paused for over 1.1 s. One record in 1,000 waited over 14 s. **That looks like `paged-history`'s producer that was left behind,** which is a guess. |
| `crash-at-peak.toml` | 127 to 203 | **Failed:** it got about three cores, and the generator was 78 s late. 2.4 million records were still unanswered at the end. |
| `pause-at-peak.toml` | 184 to 212 | **Failed:** it got about five cores, the generator was 22 s late, and the longest stall was 78 s. |
| `day.toml` | 97 to 152 | **Failed** all four bounds: it saved half of the peak's rate, the generator was 20 s late, and the reshard wait was 47 s. |
| `thousand-nodes.toml` | | Not run. At 35 threads a node it needs more than the machine's 32,768 process ids. |

For comparison, `cut-at-peak.toml` was then played at half its rate by this program and by 0aab3ce, both at once. Both were starved and failed, with no wrong record: their longest stalls were 85 and 70 s.
They saved 40,500 and 53,700 records for each CPU-second. **The six that failed still need a run on a quiet machine.**

### What the checks had taken on trust

Each of these could have been wrong in a scenario that passed. [They are now checked](../audit/PROMISES.md#what-answers-say). No older check, limit or load was changed.

| promise | what would have passed |
|---|---|
| 19, 87 | Any shard and sequence number in a Kinesis ack. Any offset that a group's member printed, or that the acks and readers of the `every-api-…` scenarios gave. |
| 35 | The offset of a record that a restore or a forced seal had lost, given to another. |
| 7 | A record before its grandparent's, past an empty parent, or before its parent's, across a reader's restart. |
| 14, 62, 63, 71 | Sealed parents and children that did not match. A merge that was `done` with no child. A split that nobody asked for. |
| 2, 39 | A hole where a record without an answer had been stored. Disorder within one burst of a member that later died. |
| 82, 124 | Any disorder from a Kafka producer without an id, and any double outside `kafka-planned-stops`, even with no fault. |
| 22, 32 | A stale `last-key-seq` during a fault. A reader from the end that gave nothing at all. |
| 3 | A reading that was stored again because its key had expired while its answer was lost. |
| 125 | A forced seal that set nothing aside. |

Each new check has a flawed record to catch. The run above was judged again by them, but for `restore`, `restore-with-salvage` and `ways-to-read`, whose records had not been kept. They found nothing, except in two scenarios that are meant to lose records, and in the short last read of `paged-history`.
The five new scenarios passed once with seed 8101, and `life-after-a-forced-seal` with seed 8102, where all 22 lost records were set aside. None of Kinesis's 23,835 acks had the word `unknown`.
At 0aab3ce, `kinesis-sequence-numbers` fails. `last-numbers-under-fire` and `lost-answers-outlast-their-keys` pass there, and the other two were not played, so those four have never been seen to fail.

## 1da85728, seed 7020952

The same harness and scenarios, unchanged, but run and read by a maintainer. All 228 were run once, 12 at a time on 32 cores beside builds and simulations, and 226 passed.
No check found a saved record lost, doubled or reordered, with the same exceptions as below.

| failed | what was seen |
|---|---|
| `giving-up-while-a-node-is-away` | After the give-up, every record that an idempotent librdkafka sent to one slot failed for 27 s, where 20 are allowed. Its records' times are older than the loss, and the slot's partition was resharded about once a second. [Each new leader counted afresh](bugs/a-lost-kafka-batch-was-read-twice.md). |
| `safe-to-stop` | The producer without an id waited 7.1 s at the fifth restart, at a load average of 117. That breaks 83, and fits the known issue of librdkafka's pause. It was not traced. |

## 719d6fe8 and two more commits, seed 7020900

The two were "Let a Kafka batch without an id wait for a busy leader as long as its client will" and "Have the holders of a late partition draw lots for its upload", as first written. No other later fix was in it.
All 228 scenarios were run once, 12 at a time on 32 cores, and 226 passed. None failed its set-up. Their highest load averages were 17 to 113. The folders were in memory, but for 29 scenarios on syncs, restarts, power and damage.
No check found a saved record lost, doubled or reordered, but for the losses that scenarios bring about. The checks let a Kafka producer without an id double and reorder at a fault.

| verdict | promises |
|---|---|
| broken | 83, twice, for librdkafka without idempotence. Both are known issues |
| not checked | 15 at its count. 15, 16 and 119 at their speeds |
| held | all others. That includes the five scenarios that failed at 8544d946, but one pass on a quieter machine does not show them mended. The three floods took 72 to 89 s |

| failed | promise | what was seen |
|---|---|---|
| `kafka-reset-connections` | 83 | The producer without an id waited 6.8 s after the last of 40 resets, at a load average of 78. None of its 3,783 records was lost or reordered. **Eight were stored twice,** as they may be after a lost answer. |
| `safe-to-stop` | 83 | That producer waited 10.5 s after the last of nine restarts, at a load average of 23. Its last refused dial was in the 0.1 s for which that node was down. None of its 6,903 records was lost, doubled or reordered. **That is a little over the 10 s of the known issue,** which now says so. |

The harness noted no lag in either record, and no other producer went 1.5 s without an answer. Both waits fit librdkafka's pause before it dials again, but its log does not show that pause.

## 6f53c2e5: the review's reproductions

All 171 were run once, eight at a time on twelve cores of a busy machine, and 162 showed no bug. The log of each of the others was read.

| verdict | what the reproduction showed |
|---|---|
| still there, and known issues (2) | Beside a thin link, a librdkafka whose keys are being refused [waited 16.4 s](bugs/a-frozen-node-held-kafka-clients.md#two-waits-that-had-no-known-cause). In a cut of a zone among 120 nodes, one Kafka write of 2,019 [waited 5.3 s](bugs/a-lost-zone-was-found-node-by-node.md). Neither was run again. |
| a right fix that the script cannot pass (6) | The same six as [at cb27d75](#cb27d75-the-reviews-reproductions). Copies of the three that do not know `give-up` passed with that command added, and so did the KPL's with its header passed on. |
| its own set-up failed (1) | The one on a cut restore dialled a node before that listened. A copy that waits 2 s passed. |

Two that passed were slow all the same. With two of five replicas dead and a third's syncs taking 600 ms, a write waited 8 s. At 64 kbit/s with 5% loss, a backlog saved a quarter of what a paced producer did.

A second reader also played four of the losses of power with a harsher harness, in which appends are torn and each file's size goes back by itself. All passed, with seed 8801.

## 8544d946, seed 7020716

All 228 scenarios were run once, 13 at a time on the same busy machine, at load averages of up to about 280, and 223 passed. None failed its set-up.
No log had a saved record lost, doubled or reordered, but for the losses that scenarios bring about.

| verdict | promises |
|---|---|
| broken | 106 and 121, and 36 and 98 |
| a time limit was missed, on an overloaded machine | 12, 29 |
| not checked | 15 at its count. 15, 16 and 119 at their speeds |
| held | all others. But 24, 46, 58 and 83 are not shown mended: their scenarios passed this time, and `partitions-deleted-beneath-a-node` did so before its fix, c0474f43. The three floods took 123 to 131 s in all, so they were only just in time |

| failed | promise | what was seen |
|---|---|---|
| `life-after-two-restores` | 106, 121 | Running readers got a record of an idempotent Kafka producer twice. They had read it, a kill cut off its ack, the restore lost it, and the producer sent it again. The log has it once. It is now a known issue. |
| `deep-lineage` | 36, 98 | While one node sent 1 Mbit/s, a group got nothing of most keys for 28 s, from a partition that this node held with two sound ones. The reader at the tail had those records at once. Members came and went every 4 s, so each may have begun again at that holder. That is a guess. The harness was not late. |
| `delayed-syncs-busy` | 12 | A backlog from 35 s of slow syncs took 8.2 s to be saved once they were quick, at a load average of 258. |
| `delayed-syncs-large`, `every-api-power-losses` | 29 | Readers had no checkpoint for 1.5 to 2 s, at 266 and 168. The harness itself was 0.7 to 2.2 s late in each gap, which is more than the limit was missed by. |

## 72537a56, seed 7020645

All 196 scenarios were run once, nine at a time on 32 cores of a machine that was busy building, and 193 passed. None failed its set-up. The folders were in memory, but for 14 scenarios on syncs, restarts and damage.
[Thirty-two new ones](../audit/PROMISES.md#losses-of-power) were then played on the same program, with seeds 7101, 7102 and 7106. No saved record was seen lost, doubled or reordered, but for the losses that scenarios bring about.

| verdict | promises |
|---|---|
| broken | 24, 46, 58 and 83 |
| not checked | 15 at its count. 15, 16 and 119 at their speeds |
| held | all others. That now includes 17 at its counts, 41 and 52 at their times, and 1 and 2 through losses of power that take back what was not synced |

| failed | promise | what was seen |
|---|---|---|
| `overload`, `overload-under-fire` | 24 | With syncs of 300 ms, the producers had saved 22,955 of 24,000 records, and 6,380 of 7,680, when they were stopped after 120 s. It is the regression of c6a3b730. So the floods' logs were not judged. These scenarios now also demand that what is there has no gap or repeat. |
| `partitions-deleted-beneath-a-node`, which is new | 46, 58 | A node whose `segment-P` files were deleted exited at its next write to one, in both runs. The documents say that such a file is repaired. Nothing was lost. |
| `kafka-reset-connections` | 83 | librdkafka without idempotence waited 7.8 s after a reset. It is a known issue. |
| `rights-through-every-protocol`, which is new | none | Its driver crashed while it counted refusals. That was mended, and it passed with the next seed. |

**The losses of power bite.** `power-loss-after-faked-syncs` sees its loss. And with a copy of the harness in which no sync of the folder covered a new segment's name, `power-losses-of-sole-replicas` failed.

### A second reading of the changes since cb27d75

| change | verdict |
|---|---|
| `damaged-shared-files` passes over an empty file | As strict: an empty file has nothing to damage, and the scenario still demands that the damage can be seen. |
| Its lines are built as they are sent | **It had changed the load.** Lines trickled into entries too small for shared files, which is the likely reason why seed 6140272 missed its set-up. Each batch is one write again. With that seed and three more, every node needed five or six shared files, where two are demanded. |
| One link can be cut twice | As strict. A cut's rule still comes before those of a slow link. |
| A reader may have had the lost first copy of a record that Kafka's producer without an id sent again | The old form was wrong, but **the new one excused too much**: any second copy before the declaration, even with nothing lost. It now takes a declared loss, and an offset that the log lacks and that the reader has not had. |
| Kinesis readers list the shards every 3 s in `life-after-…` | **It could hide wrong `ChildShards`.** They now list them once, after a restore, as the documents tell a consumer to. |
| `life-after-…` and the other disasters | A value that was read changed counted as a lost record, and was passed over. It now fails. |
| `readers-beside-hung-reads` gives Kinesis 10 s a request, and 60 s in all | The 10 s stand, since 1.5 s was nobody's promise. It now has 30 s in all, and each key's order is checked. **It passed at 0aab3ce,** where only an open partition held a reader. It now reads 4 MB of one too, and fails there. Kinesis took up to 15 s. |
| The watcher of syncs looks for the marks of a write that a kill cut off | As strict. It counts only marks that are in the file, and only after a later sync. The three `faked-syncs-…` still see their early acks. |
| `kafka-reset-connections` is on librdkafka's defaults | Stricter. |

## c6a3b730, seed 6140271

All 195 scenarios were run once, 12 at a time on 32 cores, at load averages of up to 232, and 191 passed. The folders were in memory, but for the 13 scenarios on syncs, restarts and damage that had a disk.
No saved record was seen lost, doubled or reordered, but for the losses that scenarios bring about. Where time limits ran, the longest write took 4.3 s.

| verdict | promises |
|---|---|
| broken | 24: producers under overload were not through in the scenario's two minutes |
| held, but one of their scenarios missed its own set-up | 59 |
| not checked | 15, 16, 17 and 119 at their speeds, and 15 and 17 at their counts |
| held | all others. That now includes 118, 16's depth and 2,000 readers, a restore from pages, and 12, 36, 75, 109, 115, 121 and 123, which earlier programs broke |

| failed | promise | what was seen |
|---|---|---|
| `overload-under-fire` | 24 | With syncs of 300 ms, 70 of 96 producers were stopped after 120 s, with 6,218 of 7,680 records saved. So the flood's log could not be judged. **It is a regression.** The program of two commits before passed in 82 s, with the same seed and at a like load. `overload` and `overload-by-many` passed, but took 129 and 125 s, where they had taken 80 and 73. |
| `flapping-links`, `majorities` | none | The harness's own. A change for far zones had made it fail when one link is cut twice. That was undone, and both passed with seed 6140272. So did `far-zones`. |
| `damaged-shared-files` | none | The harness's own. It tried to blank pages of a shared file that was still empty, and ended with every node down. It now passes over such a file. With seed 6140272 **it missed its set-up**: one node's stubs needed only one shared file, and it demands two. Every other check held. It was not run again. The cause may be the smoother load described below, or the nodes' new pacing. |

The races behind `five-replicas-around-a-hub` and `life-after-two-restores` did not show in every run before their fixes, so a pass says less there.
`paged-history`, `kafka-stalled-disks` and `every-api-default-partitioner`, which failed at f03cd7d, passed unchanged.

Some scenarios were also played as fixes came, with seeds 5106 to 5109: 44 runs, of which two failed, both at fdb9ace5.

| failed | promise | what was seen |
|---|---|---|
| `five-replicas-around-a-hub` | 12 | In two cuts of five, one partition had no leader for all 14 s, from before any restart. Its old leader was outside the three nodes that were linked. |
| `life-after-two-restores` | none | Readers got a record of a Kafka producer without an id, the restore lost it, and the producer sent it again. That is exception X13. The `life-after-…` scenarios now allow that one copy, for that producer alone. |

## cb27d75: the review's reproductions

All 171 were run once, ten at a time on a busy machine, and 149 showed no bug. The log of each of the others was read.

| verdict | what the reproduction showed |
|---|---|
| **unfixed, and in no known issue** | A sealed partition that loses its only holder before its upload stops all later archiving. A salvage and a restore then empty every later partition, though the store has them. |
| **unfixed, and in no known issue** | At 64 kbit/s with 5% loss, a backlog saved 102 records in 90 s, where a paced producer saved 2,483. |
| known issues (11) | A Kafka group skips after a restore. A planned stop reorders a producer without an id (44 records, none doubled). Failover is slow on busy disks (two scripts). Large records (two) and overload on thin links. A cut-off zone holds Kafka's writes, and so do resets. Reads need pages that they do not read. A frozen node holds a librdkafka whose keys are being refused. |
| a right fix that the script cannot pass (6) | Three do not know [`give-up`](bugs/one-lost-disk-ended-a-cluster.md). One has a proxy that [hides the KPL](bugs/kinesis-doubled-what-it-could-have-stopped.md). Two stop at a step that is now refused: [a deleted stream's name](bugs/a-deleted-stream-said-saved.md), and [a key's second slot](bugs/one-key-in-two-slots.md). Each journal file says why, and names a test of the same steps. What the first of those two also counts, a reader of the deleted stream, is a known issue. |
| its own set-up failed (3) | The one on an old producer's first batch found no nodes to suit it, and passed when run again. The one on a cut restore twice dialled a node before that listened, and passed in a copy that waits 2 s. The one on merges behind busy disks, a known issue, was answered 503. |

## cb27d75: new scenarios, seeds 5101 to 5105

[Thirty scenarios](../audit/PROMISES.md#attacks-on-the-fixes) were added, and played as they were written. These found bugs, and are unchanged:

| failed | promise | what was seen |
|---|---|---|
| `fork-of-a-sealed-partition` | 109 | The node with the only copy of 100 saved records came back after their partition had rolled. It took the others' sealed file, dropped its own entries, and said nothing. |
| `five-replicas-around-a-hub` | 12 | The only node that reached a majority restarted half a second after a split. One child had no leader until the cut healed, 7 s later. |
| `leader-without-the-store` | 36, 75 | The store was slow for one node of five. A reader waited 8 s at every released partition that fell to that node, and had 148 of 460 after a minute. |
| `life-after-two-restores` | 121 | Two records with a `key_seq` were in doubt in a partition that was born after the last catalogue. They were saved again, and running readers got them twice. It was a known issue without a test. |
| `kinesis-sdk-retries` | 123 | About one call in five was stored twice. It was a known issue. |

These failures were the new scenarios' own:

- The three `fork-…` scenarios could not find the records in a folder, since the edge of a sector cut some. Each value now has its words twice.
- In `life-after-a-restore` and `life-after-two-restores`, the Kinesis readers stopped at shards that were born after the last catalogue, and so are not found. In these scenarios alone they now also list the shards, as the KCL does. **A consumer that only follows `ChildShards` does stop there.**
- In `readers-beside-hung-reads`, the Kinesis reader gave each request up after 1.5 s, and so never got through. It now waits 10 s, where an SDK waits 60, and has 60 s in all. It was done within 10 s.

**The late checkpoints of `damaged-shared-files` were the harness's.** The record now notes when the harness itself is late. With seed 5103 two readers seemed to have no checkpoint from 3.06 s to 5.11 and 4.73 s.
The harness was 0.60 and then 1.25 s late between 3.11 and 5.08 s, while eight of its threads built 128 MB of lines. Those are now built as they are sent. The lines, the pauses, the faults and the limits are the same.

**The watcher of syncs no longer has a blind spot at a kill.** It logs where a write will go before it makes it. If the kill keeps the marks out of the log, the harness reads that part of the file before the next start,
and counts only those that are there. They still need a sync.

`kafka-hung-disks` is `kafka-stalled-disks` with syncs that are held from outside. Its longest wait was 1.1 s, which supports the guess that the other's fault outlasts its stated end.
`paged-history` now also demands that the restored cluster reads the old one's pages.

## f03cd7d, seed 2718391

All 165 scenarios were run once, 22 at a time on 29 cores, and 161 passed. No saved record was seen lost, doubled or reordered, but for the losses that scenarios bring about.

| verdict | promises |
|---|---|
| broken | 115 |
| a time limit was missed, on an overloaded machine | 12, 29, 41, 83, 98, and the audit's 60 s for a read of the whole log |
| not checked | 16, 118, and 15, 17 and 119 at their counts and speeds. Of 75, a new reader's whole read of paged history before a restore |
| held | all others. That includes 36, 106, 120 and 121 |

| failed | promise | what was seen |
|---|---|---|
| `every-api-default-partitioner` | 115 | All 639 records of librdkafka on its default partitioner failed, and none was saved. It is a known issue. |
| `kafka-stalled-disks` | 12, 41, 83, 98 | After the first stall, writes waited 24.61 s, Kafka's 24.53 s and a group's keys 29.03 s, at a load average of 231. **Load alone does not explain it.** Acks came at 17, 27, 37 and 47 s, so syncs seem to have still taken 10 s, though `sync-delay-ms` was 0 from 19 s. A node rereads that file only when it measures its disk, so the fault probably outlasted its stated end. That is not proven, nor is it known why the measuring would be so late. The second stall ended on time. It failed at 054658f too, and passed before that. |
| `paged-history` | the 60 s | The final reader had 27,387 of 86,883 records after 60 s, in a stream of 16,881 partitions, at 137. It was still reading, with a right prefix of each key, and was killed. The checks take its output for the log, so they reported losses (2, 4, 6, 13, 28, 33, 79, 99). Judged with the tail reader's output as the log, only the killed reader's shortfall remains: every saved record is there once and in order, and the restore is right. The same slow read was seen at 768bb47. |
| `damaged-shared-files` | 29 | Readers had no checkpoint for about 1.54 s, before any fault, at 149. |

## 054658f, seed 1049934

All 162 scenarios were run, and 149 passed. No run that reached its final read had a saved record lost, doubled or reordered, but for the losses that scenarios bring about.

Another program filled the machine's memory, and froze it for seven minutes. That ended eight scenarios before their final read, so they failed with no verdict on their logs:
`paged-history`, `safe-to-stop`, `delayed-syncs-large`, `kafka-planned-stops`, `kafka-cuts`, `kafka-stale-requests`, `kafka-reset-connections` and `kafka-kills-and-pauses`.
As it set in, their writes waited 8.7 to 45.7 s. Each was played once more, with seed 1049935, and seven passed.

| verdict | promises |
|---|---|
| broken | 115. The failure of 36 was the audit's own |
| a time limit was missed, on an overloaded machine | 12, 18, 29, 83 |
| broken at 768bb47 by a race, and passed here with no fix in between | 106, 121 |
| not checked | 16, 118, and 15, 17 and 119 at their counts and speeds |
| held | all others. That now includes 51, 60, 104 and 120, and a restore from pages |

| failed | promise | what was seen |
|---|---|---|
| `delayed-syncs-busy` | 36 | Readers got 20 records up to 1.95 s before a majority had synced them. One was synced by one node at 37.02 s and delivered at 46.66 s, and no other node was seen to write it before 48.05 s. No ack was early, and the log has them all. The cause was found later, and is given below. It passed at 768bb47. |
| `every-api-default-partitioner`, which was [added](#what-a-second-reader-made-of-them) | 115 | All 618 records of librdkafka on its default partitioner were refused, though no key was shared. It passes at 0aab3ce. |
| `kafka-stalled-disks` | 12, 83 | After syncs were quick again, writes waited 9.07 and 8.50 s, and Kafka's 13.85 s, at load averages of 397 to 464. |
| `kafka-old-disk-and-laggard` | 12, 83 | After a start, a write waited 6.71 s, and Kafka's 12.31 and 5.35 s, at 409 to 470. |
| `kafka-storm` | 12, 83 | After a start, writes waited up to 6.23 s, at 406 to 464. |
| `damaged-shared-files` | 18 | Three records with a deadline were answered only after 1.84 s, at 295. |
| `delayed-syncs-large`, with seed 1049935 | 29 | A reader had no checkpoint for 1.53 s, at 135. Its longest write took 1.6 s. With the first seed one had waited 9.67 s after syncs were quick again, at 151, as the freeze began. |

**The early deliveries were the audit's blind spot.** All nodes had been killed at 37.9 s. A second node's `shared-2` has that record, among 29 marks that its watcher never logged:
the watcher logs a write after it returns, and the kill came between. That node's start synced the file at 43.0 s, before any delivery. So 36 was not shown broken. The watcher is unchanged, and errs towards failing.
A second reader confirmed this from the files. All 20 records are among the 29, which lie between the last mark logged before the kill and the first after it, and each was on two disks before its first delivery.

The three with Kafka began just as the freeze ended, when the load average still counted it. They were not run again.
Of the other two added scenarios, `disk-rollback-without-trace` passed. The freeze ended `disk-rollback-and-laggard`, which passed with the second seed.

## 768bb47, seed 730315

All 162 scenarios were run once, and 152 passed. `rolling-upgrade` began from 0aab3ce, and passed. No saved record was lost, doubled or reordered in any log, but for the losses that scenarios bring about.

| verdict | promises |
|---|---|
| broken | 12, 106, 120, 121 |
| broken at f099870, and passed here with no fix in between | 51, 60, 104 |
| not checked | 16, 118, and 15, 17 and 119 at their counts and speeds. Of 79, a restore from pages |
| held | 1 to 11, 13, 14, 18 to 50, 52 to 59, 61 to 103, 105, 107 to 117 |

| failed | promise | what was seen |
|---|---|---|
| `kafka-stale-requests`, `kafka-cuts`, `kafka-reset-connections`, `kafka-old-and-empty-disks`, `kafka-storm`, `kafka-with-a-store`, `safe-to-stop` | 120 | An idempotent librdkafka had 1 to 15 acks without an offset, most within a second or two of sending. 0aab3ce had none. 07b8727 is meant to fix it. |
| `every-api-restore` | 106, 121 | A record with a `key_seq` was in doubt in a partition that the restore lost. Its producer sent it again, and answered `saved`. The log has it once, but running readers got it at two offsets. |
| `paged-history` | 12 | A write waited 8.87 s with no fault, at a load average of 150. No page was written in 240 s: 4,552 of 30,930 partitions were archived. A new reader had 18,290 of 187,126 records after 60 s, and was killed, so other checks reported losses. The reader at the tail had every saved record. It passed at 0aab3ce. dff5793 is meant to speed up releases. |
| `delayed-syncs-large` | 12 | A write waited 6.69 s after syncs were quick again, at a load average of 77. It has failed in all three runs. |

## f099870, seed 730255

It was stopped after 134 scenarios, to make way for the run above. 115 passed.

| failed | promise | what was seen |
|---|---|---|
| seven `kafka-…` scenarios, `safe-to-stop` | 120 | Acks without an offset, as above. |
| `kafka-planned-stops` | 104 | One stop of nine doubled 77 records of a producer that was not idempotent, at a load average of 189. 0f156a4, which is later than both runs, may fix it. |
| `lost-zones`, `cut-off-zones`, `cut-off-zone-of-many`, `growing-into-zones` | 51, 60 | Sealed files that shared a zone never moved, so the cluster stayed unhealthy. ffa435b, which is later than both runs, puts that down to a disk that is filling. |
| `every-api-restore`, `every-api-salvage` | 21, 106 | Kafka's consumers never reached the end of a quiet slot, and a salvage doubled a record with a `key_seq`. d20d684 then fixed both. |
| `paged-history` | 12 | No page in 240 s, and a wait of 5.55 s at a load average of 153. |
| `delayed-syncs-large` | 12 | A wait of 5.43 s, at a load average of 128. |
| `damaged-shared-files` | 29 | A reader had no checkpoint for 1.56 s, at a load average of 116. |
| `healthy-beside-a-hung-disk` | none | Its disk stayed stalled for 80 s after `sync-delay-ms`, of 30 s, was removed. The scenario had counted on one such sync. |

## 0aab3ce, seeds 11, 12 and 187144

This was to see the new scenarios fail. These did, each for its known bug:

- `retention-by-size`, `settings-change-together`, `full-disks-and-retention`, `full-disks-and-new-nodes`, `emptied-store`, `backup-beside-the-cluster`
- `healthy-beside-a-hung-disk`, `healthy-beside-a-cut-link`, `raised-replicas`, `growing-into-zones`, `shrinking`, `surplus-nodes`
- `stranger-at-a-dead-nodes-address`, `new-cluster-at-the-same-addresses`, `stream-made-again-in-a-cut`, `two-wrong-clocks`
- `put-back-with-cp`, `rollback-after-a-reboot`, `moved-folders`, `cut-files-on-two`, `restarts-in-a-partial-cut`
- `every-api-restore`, `every-api-salvage`, `every-api-forced-seal`, `kafka-planned-stops`, `kafka-questions`
- `starting-places`, `copies-and-headers`, `careless-requests`, `first-readings-in-an-outage`

Four of them passed as first written, and were sharpened until they met their bug. `every-api-forced-seal-of-a-leader` passed, so it has never been seen to fail.
Nor did any real run show a stated loss to be too small: only the check's own tests do.

Of the older scenarios, `delayed-syncs-large` had a wait of 5.38 s and a late checkpoint, and `safe-to-stop` a Kafka write that waited 6.03 s, all at a load average of 147.
`billing-example` was started without its programs, and gave no verdict.

## Scenarios that were changed

No limit was. [A second reader](#what-a-second-reader-made-of-them) has been through each.

| | change | why |
|---|---|---|
| `busy-old-and-empty-disks`, `damaged-shared-files` | More load, until nodes have the shared files that the fault needs. | They had failed their own set-up. They have not since, in four runs each. |
| `documented-loss`, `rollback-and-laggard`, `rollback-without-trace` | The machine's `/run` goes back with its disk. | A disk that goes back alone is now caught, as `put-back-with-cp` and `rollback-after-a-reboot` demand. |
| all that use every API | Their Kafka producers have `partitioner=murmur2_random`. | A topic now refuses a producer that places keys otherwise than the native ones beside it. Unchanged, `every-api-kills-and-pauses` had 507 records refused, though no key was shared. |
| `healthy-beside-a-hung-disk` | Its syncs hang until they are told to go on. | So the end of the fault is known. |
| `rolling-upgrade` | It also asks for the upgrade while a node is down. | That was not checked. |

### What a second reader made of them

That was someone who wrote neither the changes nor the system, and who read all that differs from 0aab3ce in the audit's older files.

| change | was the old one wrong? | is the new one as strict? |
|---|---|---|
| `partitioner=murmur2_random` | **No.** The documents asked for it only to share keys, and none was shared. The workload was changed to suit a fix. | **No.** So the old workload is back, as `every-api-default-partitioner`. It passes at 0aab3ce and **fails now**, which breaks 115. The other scenarios keep the setting, or they would test no Kafka write under their faults. |
| `/run` goes back, in `rollback-and-laggard` and `rollback-without-trace` | No, but they had stopped needing what they are for: the witness, `--restored` and `--strict-recovery`. | Stricter. But a disk that goes back alone, while C lags and partitions split, was no longer played. The old forms are back as `disk-rollback-and-laggard` and `disk-rollback-without-trace`, and pass. |
| `/run` goes back, in `documented-loss` | Yes. It demanded a loss that is now prevented. | Yes. It still demands that the audit notices. |
| more load in `busy-old-and-empty-disks` and `damaged-shared-files` | Yes. They could miss their own set-up. | Yes. Faults, limits and the demand for shared files are as they were, and every added key is read back. |
| `healthy-beside-a-hung-disk` | Yes. A node rereads `sync-delay-ms` only when it measures its disk, so more than one sync could take 30 s, and the fault's end was not known. | Yes. The new form fails at 0aab3ce, where `healthy` allows the stop. |
| `rolling-upgrade`, four more checks, and the harness | They only add. | Yes. The wait for every API's readers now compares records, where it compared counts. |
