# Timing Python, the command line, Kinesis, POST and export

`tidelog bench` uses only the Rust client, and the other ways in and out had never been timed.

## Method

`scripts/time-interfaces PROGRAM /dev/shm` starts three nodes, and moves JSON readings of 100,000 vans through a stream of four partitions. It checks each count.
HTTP has four connections, and up to 500 records or 2 MB in a request. Those bodies are made beforehand, so the figures leave out an SDK's cost.
Nodes and client shared three cores of a machine whose load average was 40 to 90, and the builds have no link-time optimisation. Runs differ by up to a half, so trust only ratios of about two.

## Before any change

Each cell is thousands of records a second, then the client's CPU-seconds, then the three nodes'. They are single runs, but Python's are the medians of three.

| | 500,000 of 195 bytes | 1,000 of 99 kB | one record, ms |
|---|---|---|---|
| `produce` | 344, 1.39, 1.60 | 1.9, 0.37, 0.70 | 20 |
| `POST` | 160, -, 5.42 | 1.6, -, 1.14 | 19 |
| Kinesis's `PutRecords` | 119, -, 7.73 | 1.4, -, 1.39 | 16 |
| Python's `send` | 155, 2.94, 3.90 | 3.1, 0.13, 0.55 | 8 |
| `consume` | 480, 0.81, 0.39 | 1.5, 0.46, 0.25 | 21 |
| `consume --group` | 387, 0.77, 0.28 | 1.1, 0.48, 0.28 | 310 |
| `export` | 494, 1.44, 0.21 | 1.3, 0.89, 0.20 | 20 |
| Kinesis's `GetRecords` | 302, -, 1.30 | 1.3, -, 0.87 | 36 |
| Python's reader | 414, 1.35, 0.40 | 7.2, 0.10, 0.16 | 5 |

## The two worst

**Kinesis's `PutRecords` costs most, and has no hot spot.** Its largest is the replicas' tables of receipts, at 8%, which keep a retry from being stored twice. Small requests on an idle cluster are each committed at once:
it and `POST` caused 2.5 times as many syncs as `produce`. It was left as it is.

**Python's `send` is next in all, and is the dearest client.** That limit is the user's own, since a gateway has one interpreter. Each record asked for the process's id several times, to notice a fork. It was also copied,
boxed as a future, and wrapped in a Python object that was polled once. Now a fork sets a flag, and `send` first polls in place, on the caller's own bytes. The two were not timed apart.

| 500,000 records, the builds in turn | thousands a second | client's CPU-s | nodes' CPU-s |
|---|---|---|---|
| before | 155 / 140 / 203 | 2.94 / 3.18 / 2.14 | 3.90 / 4.85 / 2.88 |
| **now** | **219 / 291 / 270** | **2.02 / 1.51 / 1.57** | 2.95 / 1.95 / 2.19 |

Records of 99 kB gained nothing: 3.2 / 3.1 / 3.1 thousand a second before, and 2.7 / 3.3 / 2.1 now.

**A wrong guess:** that Python's reader would gain from copying each record once, not twice, and from making `Record`s without Python code. It took 1.63 / 0.87 / 1.53 CPU-s, against 1.35 / 1.10 / 1.50. That change stays because it is shorter.

## In a release build

The aim was to close the worst gap, since HTTP and Kinesis cost the nodes three to five times what `produce` does. **They still do.**
These are real release builds, of ffb60e01 and of that with the three changes below. They took turns on four cores of a Xeon, at a load average of 50 to 90. Python's package had the changes in both.

| 500,000 of 195 bytes | thousands a second, before | after | nodes' CPU-s, before | after |
|---|---|---|---|---|
| `produce` | 418 / 591 / 732 | 737 / 636 / 763 | 0.83 / 0.68 / 0.58 | 0.62 / 0.76 / 0.85 |
| Python's `send` | 224 / 309 / 270 | 329 / 243 / 281 | 2.75 / 2.03 / 2.73 | 1.80 / 3.01 / 3.06 |
| `POST` | 259 / 322 / 329 | 319 / 312 / 499 | 3.41 / 2.83 / 3.30 | 2.37 / 3.18 / 2.67 |
| `PutRecords` | 189 / 254 / 288 | 267 / 245 / 371 | 4.44 / 3.87 / 3.88 | 2.98 / 4.18 / 3.76 |
| `consume` | 658 / 717 / 790 | 814 / 795 / 888 | 0.19 / 0.19 / 0.17 | 0.12 / 0.19 / 0.17 |
| `consume --group` | 438 / 569 / 538 | 563 / 583 / 592 | 0.20 / 0.19 / 0.18 | 0.16 / 0.16 / 0.17 |
| `export` | 513 / 564 / 609 | 684 / 553 / 742 | 0.14 / 0.15 / 0.13 | 0.18 / 0.18 / 0.16 |
| Python's reader | 816 / 686 / 873 | 1,003 / 736 / 776 | 0.12 / 0.13 / 0.11 | 0.12 / 0.16 / 0.16 |
| `GetRecords` | 382 / 420 / 394 | 458 / 383 / 503 | 1.21 / 1.27 / 1.17 | 0.97 / 1.26 / 1.19 |
| **4,000, each in a request of its own** | | | | |
| `POST` | 2.0 / 1.9 / 2.0 | 2.0 / 2.3 / 3.0 | 2.46 / 2.81 / 2.81 | 2.54 / 2.86 / 2.81 |
| `PutRecords` | 2.0 / 2.3 / 2.1 | 2.0 / 2.3 / 2.8 | 2.29 / 2.49 / 2.51 | 2.25 / 2.70 / 2.94 |

The gains are within the noise of whole runs. Records of 99 kB went in at 1,700 to 2,900 a second by every way, and cost the nodes 0.7 to 1.3 CPU-s a thousand. One record takes 2 to 24 ms, and 0.3 s in a group.

| change | by itself |
|---|---|
| [Trimmed decimals](what-the-generator-costs.md#trimmed-decimals) have a short path, and this script's numbers are all such | 17 to 21% off cutting them, and 14 to 19% off printing |
| A `POST` no longer clears a buffer of 256 KiB | it was 1.3% of a profile of lone records |
| Kinesis's numbers are padded in one write, and its data is decoded where it lies | the padding was about 2% of a profile. The copy was not measured |

**The wrong guess was that the interfaces are dear.** Python's `send` is a native write, and costs the nodes as much as `POST`. What makes `produce` cheap is that it has all its input at once.
The others send hundreds of records at a time, and a cluster with idle cores commits each at once. A request of one record shows what that takes: 0.7 ms, over half of it in the loops, in a flat profile.

So by a rough sum, `POST` needs `produce`'s 0.8 CPU-s, its client's 1.2, which the node now does, and 0.7 ms or more for each of 1,000 requests. That is 2.7, which is what it takes.

| not built | the most that it could save | why not |
|---|---|---|
| Followers that leave receipts unindexed until they lead | 7% of `PutRecords`, whose three tables take 10% | the index also keeps a row from being inherited twice, and guards against storing a retry again |
| A parser of our own for the usual line | under 10% of `POST` | a second parser, which must agree with the first on every input |
