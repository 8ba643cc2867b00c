# Power loss on separate machines

## The problem

Killing a process keeps the page cache, so no test on one machine can tell a sync from a write. The simulator's disk
drops unsynced data, but it is our own model. Something real had to check the syncs.

## The test

Six two-core virtual machines in three zones, and a seventh for `tidelog bench workloads/power-loss.toml --cluster ...`.
A power loss there kills the node without closing its connections, and drops what was written without a sync.

The load goes from 4,000 to 30,000 records a second and back, so that the stream splits from 8 partitions to 64 and
merges again. In 150 s there are:

- power losses: three of one machine, one of two, three of four (a majority), and five of all six. Two of the last are
  five seconds apart, so that the second meets a cluster that has just recovered.
- three partitions, two of them one-way. Each has a power loss inside it.
- five jumps of every machine's clock, each by 3 s, an hour or a year, either way.

Two things would have made it pass for nothing.

- **Live readers are served from memory.** They get a record that all three disks then lose, and nobody is the wiser. So
  the workload has readers that begin after the last fault, and read everything again.
- **These machines keep `O_DIRECT` writes** through a power loss, synced or not, and that is how the write-ahead log is
  written. So a throwaway build could switch off `O_DIRECT`, the dropping of cached pages (it starts a write-back), and
  either kind of sync. It could also cut the log from 128 MB to 8 MB, so that it goes round every few seconds and the
  records rest on the segments' syncs.

## What happened

| build | saved | reshards | result |
|---|---|---|---|
| as it is | 2,779,940 | 279 | no errors |
| buffered writes, 8 MB log, all syncs; `key_seq` on | 2,779,669 | 190 | no errors |
| buffered, the log not synced | | | after the first loss of all six, no write was taken again. A founder said that it was "not part of a cluster yet". We stopped the run. |
| the same, with the kernel made to write back every 2 s | 692,668 | 56 | **7,341 lost**, 34 duplicated, 30,318 past a seal, 19,710 unanswered, 18,143 undelivered |
| buffered, 8 MB log, segments and snapshots not synced | 506,904 | 56 | **506,947 undelivered**, 205,474 unanswered. Each node logged 55 to 107 damaged files. |

The broken builds got only the first 36 s of the faults, and the last two a run of 48 s. So the test sees a missing sync of
either kind, and it found no fault in the real build.

After a loss of all six, writes went on within about a second of the restart. A loss of one machine held some writes for
0.9 s, since nothing resets its connections and its silence has to be noticed. The longest wait was 11 s, where two
machines went off, then the other four, and some majorities were gone for 10 s.

The build without the log's sync carried on through the loss of one machine. Its peers remembered writes that its disk lacked, and it
caught up before voting, as it would with a restored disk. A test that only ever hits one node proves nothing about syncs.

## Again, on 24 machines

Storage had changed since, so we played the same faults on 24 machines. A majority was two whole zones, switched off one straight after
the other. As it is, it saved 2,779,940 records through 265 reshards. With buffered writes, the 8 MB log and `key_seq`, it saved 2,779,669
through 250. Neither run had an error. The broken builds were not run again.

The larger cluster did show [some writes waiting longer than is promised](bugs/clients-stayed-in-a-cut-off-zone.md).

## A third time

Each row is one run. `854a256` differs from `e2bb556` in one rule of membership and in the check of files after a start, and not in how it
writes or syncs. The machines' processors differ by up to a factor of two, so the times are rough.

| build | machines | saved | reshards | longest write | result |
|---|---|---|---|---|---|
| `e2bb556` as it is | 6 | 2,780,138 | 174 | 11.5 s | no errors |
| `e2bb556`, buffered writes, 8 MB log, all syncs; `key_seq` on | 6 | 2,776,909 | 343 | 10.5 s | no errors |
| `854a256` as it is; `key_seq` on | 6 | 2,780,138 | 169 | 11.1 s | no errors |
| `854a256` as it is | 24 | 2,780,138 | 359 | 7.8 s | no errors |
| `e2bb556`, buffered, the log not synced, write-back every 2 s | 6 | 580,395 | 49 | | **8,728 lost**, 30 duplicated, 33,055 past a seal, 184,282 unanswered, 38,468 undelivered |
| `e2bb556`, buffered, 8 MB log, segments and snapshots not synced | 6 | 380,961 | 31 | | **380,961 undelivered**, 383,716 unanswered. Each node logged 28 to 67 damaged files. |

The broken builds again got 36 s of faults in a run of 48 s. The test still sees a missing sync of either kind.

On 24 machines, clients no longer stayed in the zone that was cut off. The longest write there took 5.1 s, of which two zones were off for about 3,
and it was answered before the partition healed. The 7.8 s was where two zones were off for about 7.

## A cut that does not follow the zones

The workload checks records, and has no time limit. But in two of the three six-machine runs that passed, some writes waited 11 s, from the start
of a one-way cut until it had healed. The power was off for only 2 s of that. So we ran `854a256` with two cuts of 15 s and no power loss. Both parted
two machines, of different zones, from the other four. Clients could reach all six, and every partition had a majority on one side.

| the cut | longest write | saved meanwhile |
|---|---|---|
| both ways | 1.2 s | all that was offered |
| then, nothing from the four reaches the two | **9.7 s** | under half of it, for the first 4 s |

No record was wrong, but the promise is 5 s. The direction did not matter. Both sides led some partitions, and a client's one
[home](finding-a-home.md) reached only one side's. [That is fixed](bugs/leaders-on-both-sides-of-a-cut.md). Cutting off a whole zone cannot do it,
and on 24 machines that held writes for about 1.3 s, one way or both.

We made the same cut again on `60fa313`, four times in one run: both ways, each way alone, and the worst way again. The longest write took **1.3 s**.

## Before the release

Six two-core machines, and the same faults. Each row is one run.

| build | saved | longest write | result |
|---|---|---|---|
| `cf47504` as it is; `key_seq` on | 2,780,138 | 9.6 s | no errors |
| `cf47504`, buffered writes, 8 MB log, all syncs | 2,776,909 | 10.2 s | no errors |
| `1a2f674` as it is | 2,780,138 | 11.3 s | no errors |
| `1a2f674`, buffered writes, 8 MB log, all syncs; `key_seq` on | 2,776,909 | 10.4 s | no errors |
| `2e34e27`, the same two | the same | 10.1 and 10.1 s | no errors |
| `2e34e27`, buffered, the log not synced, write-back every 2 s; the first 36 s of faults | 2,780,138 | 71 s | **15,772 lost**, 26 duplicated, 400 undelivered |

In the two runs whose every second we looked at, the longest writes were where two machines lost power and then the other four, and the last came back ten seconds after the first went.
The build whose segments are not synced was not run again, nor were 24 machines.

## Release 0.2

Six two-core machines. The faults were a little different: power losses of one machine three times, of one zone three times, of two zones once, and of all six five times, two of
them five seconds apart. Two of those losses were inside a partition, one of which was one-way. One zone's clocks jumped by an hour and back, and another's by 3 s. Each row is one run.

| build | saved | reshards | longest write | result |
|---|---|---|---|---|
| `0aa344e` as it is | 2,779,940 | 193 | 4.3 s | no errors |
| `0aa344e`, buffered writes, 8 MB log, [shared files](shared-files.md) from 256 bytes an entry; `key_seq` on | 2,779,940 | 188 | 4.1 s | no errors |
| `0aa344e`, buffered writes, shared files from 256 bytes, records of 2 KB; 75 s, with four losses of all six and one of a zone | 539,916 | | 3.6 s | no errors |
| `6a6eedd` as it is; `key_seq` on | 2,779,940 | 206 | 4.8 s | no errors |
| `6a6eedd`, as in the third row | 539,916 | 116 | 2.9 s | no errors |
| `0aa344e`, buffered, 8 MB log, segments and snapshots not synced; two losses of all six | 312,902 | | | **312,902 undelivered**, 426,698 unanswered. Each node logged 88 to 99 lines about damage. |

The longest writes are shorter than before because the machines were off for less long. The workload's entries are too small for shared files, which are now the default,
so the runs of the build as it is say nothing about them. A rehearsal with larger records found none in the folders either, and that is why the throwaway build lowers the threshold.
In the second run a node had at most a handful in the folders that we listed, and in the third 7 to 21.

## What it does not show

These machines never tear a 4 KB block, and any sync there makes all earlier creates and renames durable. So a missing
sync of the folder would pass. Only the simulator covers those.
