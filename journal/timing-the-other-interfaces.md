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
