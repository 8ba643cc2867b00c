# The beat, rounds and `--pace`: are three too many?

[The beat](the-beat.md) was made for the day on nine nodes. [Rounds and `--pace`](packets.md) were made at the same time, for 24
machines and more. All three make work wait for company, and nobody had decided how they fit together. From 16 nodes on, the node
held no writes for the beat. But the shell did not know, and still slept after each beat for the writes that the others had held.

## What each saves

We ran 16 nodes on three cores of a very busy machine, in turn, and counted for 7 s. Every figure is for 1,000 records. Wake-ups are the
loops' voluntary context switches, and segments are those with data on the nodes' own port. The counts are steadier than the CPU.

| 3,200 clients, 16 partitions, 20,000 records/s | wake-ups | segments | syncs | CPU, ms |
|---|---|---|---|---|
| rounds, and the beat's sleep | 446, 438, 635 | 2,610, 2,782, 3,002 | 102, 121, 167 | 73, 81, 85 |
| **rounds alone** | 463, 591, 718 | 2,619, 2,904, 3,036 | 111, 143, 179 | 80, 85, 84 |
| rounds and `--pace 3ms` | 243, 233, 244 | 2,921, 2,831, 2,922 | 144, 141, 143 | 76, 74, 70 |

| 1,600 clients, 4 partitions, 9,000 records/s | wake-ups | segments | syncs | CPU, ms | delivery p50, ms |
|---|---|---|---|---|---|
| rounds, and the beat's sleep | 1,592, 1,468 | 3,144, 3,118 | 132, 131 | 109, 131 | 15, 16 |
| **rounds alone** | 1,340, 1,288 | 3,164, 3,133 | 136, 134 | 129, 127 | 14, 16 |
| rounds and `--pace 3ms` | 569, 563 | 3,010, 2,992 | 114, 114 | 102, 103 | 20, 20 |

The other work on the machine fell during the first table, and every unpaced count rose as it did.

A small cluster does what it did. Four nodes with 1,000 clients made 119 and 117 wake-ups before the change, and 117 and 118 after it.

## The choice

- **The sleep goes, in a large cluster.** It saved wake-ups in one table and cost them in the other, and it saved no packets to speak of.
  While it lasted, the node heard no Raft message. We did not repeat the runs on separate machines, which were all made with it.
- **The beat and rounds stay apart, and a cluster has one or the other.** Both are now in `cadence`,
  and the shell asks the node which it keeps. Neither can stand in for the other. Among 24 machines the beat alone
  [gave ten times the p99](packets.md#relaying-among-many-nodes) near the limit. Among nine, rounds would have a write wait at each hop, and the day has no time for that.
  In both kinds of cluster, a crowd's sockets are read and written twice a period.
- **`--pace` stays, and stays off.** We had expected to delete it, since rounds now hold proposals and receipts too. But it is the only
  one that also gathers Raft's messages and finished syncs. It halves the wake-ups and saves about a seventh of the CPU, for 5 ms more wait.

## Found on the way

- `tidelog_loop_busy_seconds` left out the reading and relaying that is done on the beat, because that was hidden inside the wait for
  sockets. The step is now in [the loop](../crates/server/src/node_loop.rs), and is counted.
- The simulator never called `Node::on_beat`, and its random search had no cluster large enough for rounds. Now it calls it, and a tenth
  of its runs have rounds from a few nodes on. With that setting in every run, 22,000 seeds found nothing.
