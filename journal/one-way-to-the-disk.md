# One way to the disk

## The problem

An entry reached the disk in one of three ways. Under 4 KiB it was written twice. From there to 64 KiB it [stayed in the log](shared-files.md), but its chunk was still
encoded to learn a checksum. Above that, and only under a backlog, it was [placed](writing-once.md) in its segment with a sync of its own. The day's entries are just
under 4 KiB, and compression takes readings far below it. The aims were 4 disk bytes a saved byte on day.toml, and 1.4 on real-peak.toml.

## What was built

| change | what it gains |
|---|---|
| No placing. A checkpoint names the write that has a partition's entries, and does not carry them | Placing had won only because checkpoints wrote a backlog again. A commit is now one sync on any load |
| A packed chunk ends by 56 entries, and not at a large one | Its stub fits in a sector, so entries stay in the log from 586 bytes. This is most of the day's gain |
| A stub is made from the chunk's table | No frame is read |
| A write is encoded straight into its sectors, in the writer's own huge page | One copy in place of three |
| References and checkpoints wait for a write that is needed anyway | A test has at most 5% more syncs than turns. It had 8% more while a checkpoint could start its own |
| A start keeps where its entries lie, and a seal makes stubs | A test of 100 MB with two crashes wrote 1.39 bytes a byte, and now under 1.15 |
| A busy log writes over dead shared files | A bare synced write of 700 KB took 0.50, 0.59 and 0.58 ms there, and 0.68, 3.88 and 1.33 in a new file. No benchmark shows it, since none deletes |

All runs had three nodes and the generator on four cores, at a load average of 60 to 200, and checked every record. So the bytes are sound, the CPU is rough, and the waits say little.
The changes were measured together, except as the table above says.

| | before | after |
|---|---|---|
| a short day at a third of the rate, one run and two: disk bytes | 5.90 | 3.97, 3.91 |
| records a CPU-second, thousands | 31 | 37, 39 |
| real-peak at a twentieth of the rate and partitions, likewise: disk bytes | 1.45 | 1.33, 1.31 |
| records a CPU-second, thousands | 82 | 93, 99 |
| bulk-16 at 800,000 a second, flat blocks, three alternating runs: disk bytes | 4.36, 4.23, 4.27 | 3.41, 3.43, 3.42 |
| saved, thousands a second | 585, 655, 716 | 657, 785, 768 |
| a lone write, p50 in ms, three alternating runs | 3.26, 3.26, 3.38 | 3.25, 3.28, 3.39 |

Bulk was short of CPU there. We did not measure it against the disk's limit, where one thread now encodes, writes and syncs in turn.

On one node of that day, which saved about 450 MB: blocks were 468 MB, commands 24, groups and their checkpoints 10, sectors' labels 21, padding and parity 16, and sealed files 42, which is stubs and producer tables.
Partitions' checkpoints were under 1.

## What it costs

- **Reading history takes a read for each entry.** In a small deep-history.toml, nodes used 15.6 and 14.1 CPU-seconds in the replay, and 11.4 and 12.3 with `--write-twice`.
  The narrow readers took 3.2 and 2.5 s, against 1.9 and 2.7 with that flag, and 2.0 and 1.7 before packed blocks. Reading ahead in a shared file that many partitions want is untried.
- **The check after a start has more seeks.** A restarted node with 48 partitions of small entries was healthy after 12.6 s, where it had taken 2.6. Counting no seeks in the files that the start
  has just read made that 5.2 s. Writes resumed within 0.33 s throughout. Each is one run.

## Options that were not taken

- **One name for all the log's files.** A file that stubs may refer to needs a new number at each lap: a rename, and two saves of the manifest. A quiet node would pay that for every 64 writes,
  and a full one would need it to vote. So a file that would be mostly dead is still a `wal-N` that is written over in place, and its chunks are written from memory. This is reasoned, and was not built.
- **Stubs of several sectors,** for entries of any size. A chunk could no longer take its stub's place in one atomic write, and a 200-byte entry would cost a page to read.
- **One checksum in place of a write's and its sectors'.** Only the write's own tells two tries at one number apart. A checksum of the parity would not, since repeated bytes cancel. All encoding is now 5% of the writer's thread.

## Wrong guesses

- **Writes of 8 MiB,** to make up for placing on slow syncs. On a disk of 6 MB/s a small write then waited over 5 s after a death. They are 4 MiB, and a small node's grew from 0.5 to 2.
- **That a checkpoint can always wait for the next write.** A node that restarts again and again on a full disk never made one, and could not start. Nor may a checkpoint carry chunks that a job is about to write.
- **That the scrub's weekly round held back the check after a start,** since three kills gave 16, 10 and 5 s. Exempting the check changed nothing. The kills were 6 s apart, and all three waits ended together.
- Two known issues stopped showing at their tests' settings once placing's second sync had gone. Both still show on disks twice as slow.
