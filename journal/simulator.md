# The simulator

**Problem.** The promises are about rare orders of events. Real processes meet few of them in an hour, and cannot meet
the same one twice. `docs/simulator.md` says what was built. This says why, and what went wrong on the way.

## Choices

**Our own loop, not `turmoil`.** The machines do no I/O already, so there is no runtime to fake, and we needed a disk that
tears writes. We did not try `turmoil`.

**Connections behave like TCP, and worse between nodes.** A blocked segment is retried after 200 ms, then 400, and so on.
So a connection can stay silent for long after its link has healed, and a hang-up can be stuck behind it. That one detail
found `old-connection-hid-the-new-one`. Between nodes, whole frames are also lost, doubled and reordered.

**A consumer is checked as a database would see it.** It stores its output with its checkpoint, and a restart rolls both
back to an earlier transaction. P5 is then one sentence: the output holds each record once.

**Checks run after every turn**, on whatever changed. A run stops at the turn that broke the promise, not at the reader
that noticed later.

**Each seed leaves things out.** Each kind of fault is in 10 to 50% of the runs, and most kinds of work in 10 to 90%.

**Liveness is demanded twice**: of bare majorities within five seconds, and of the healed cluster. Nearly every bug that
the search found broke one of these two, or was a panic.

## What it found
Some thirty bugs in its first hour, all in `bugs/`. One could have given a wrong answer, and it came with an optimisation of
storage (`hollow-entry-taken-for-an-empty-one`). A later search found another (`returning-voter-had-forgotten`). The rules
that came from models held. The other bugs were in what had only been reasoned: changes of voters, links between nodes, and
how long a client takes to find a node that works. The two that could stop a cluster for good showed once in
12,000 and in 17,000 seeds, which is the case for running many.

## Do the checks bite?
Each of some 55 safety rules was switched off in turn, for up to 500 seeds. The search caught 27, most within a dozen seeds.
The rest need an order of events that 500 seeds did not reach, and scripted scenarios or crates' own tests witness those.

It caught almost none of the rules about lying disks, because the harm takes three faults in order. So we added one fault
that stages them. Three of those rules that were tried again then failed within 100 seeds, as replicas that disagreed.

## Where the simulator itself was wrong
Each of these made a test fail that should not have. Each change is a weaker demand or a kinder world, so each is listed.

- **Late frames outlived the storm.** Frames held back for up to 8 s kept a paused leader looking alive during the five
  seconds. The fault had not ended. They are now lost when the weather calms.
- **An abandoned dial was still retried**, and delivered a greeting 12 s late. No kernel does that.
- **The healed majority was miscounted** in three ways. A change of voters needs the earlier voters until it has been
  vouched for. A client needs one of its seeds. And a group that is being made or changed at that very moment can come to
  rest on nodes outside it, in which case a late write is now excused. A review found that this excused every
  write of the run. Now it is only those to that partition's hashes, and a change of voters excuses none.
- **It was miscounted in a fourth way**, which showed once in 5,000 seeds of constant draining. Two nodes were a majority of the old three voters and
  of the new three, but not of the four in between. Those four now count when the nodes to heal are chosen. No write is excused for it.
- **An old producer's write waited behind its own backlog**, on a link of 500 kB/s. With over 256 KiB unanswered, only the
  new producer is held to five seconds. At first the old ones were then not tried at all. Since the review they are, and
  fail if five seconds pass without any write being answered.
- **A machine was scrapped while another fault was still on.** That is two failures of three voters. It now dies after
  the cluster is healthy, and the five seconds are demanded again, which they were not before.
- **Thirty seconds for repair ignored the limit on copies.** With two files at a time and 139 to copy, repair was on time
  and the test was not. The limit now grows by a second for each round of copies.
- **A wiped voter's old disk came back**, which loses a second incarnation while a group may count both. That is two lost
  voters. Only a node without a seat now returns in that way.
- **A slow consumer stayed slow**, and was blamed for it. It now speeds up when the faults end.
- **A deleted stream's group** can be made again by a member that has not heard. Its commits are no longer checked.

A second review went through the whole list. The rest of it describes faults that had not ended, or demands that nothing promises. It lifted
one more exception, for a damaged leader (`bugs/longest-log-could-not-lead`). One excuse is still a little wide: a late write is matched to a
newborn partition by its hash, and not by its stream as well.

One change made it stricter. At first every node outside the majority was cut off from *all* others. A scripted scenario
showed that this hid bugs, and partial cuts then failed 4 seeds of 5,000 (`bugs/partly-cut-off-node`).

## Known, and not fixed
- **Strict recovery can wait for ever.** It waits for every member after a start, so it cannot outlive a wiped one. Nor
  can it outlive a voter whose disk goes back to before it had a seat, if the map no longer wants it there: that node
  has no log, and answers nobody. Letting it answer "I have nothing" would be unsafe, since a node that was removed says
  the same. The search keeps both cases out of its strict runs.
- **A reader with a tiny buffer could still miss the deadline**, if a seed drew nearly the most data, the longest round trip and the
  smallest buffer at once. [It now uses most of its buffer](bugs/small-buffer-half-used.md), and the limit has been left as it is.
- **A client with one seed** learns of other nodes only when it connects.
- **Deleting a stream is not instant.** A node with an old map still resolves the name to the old stream for a moment.

## Speed
10,000 seeds took 860 CPU-seconds in a release build, on a heavily loaded machine: 86 ms a seed. They came to 107,000 simulated
seconds, 166,000 faults, 8.3 million writes and 271,000 partitions. The profile is flat: copying memory is the largest item, at 7%.
Those seeds reached 73 of the 90 rare branches that were marked. Most of the rest need a full queue or an operator's `force-seal`, or
were newer than that build.

A million seeds needed more, and no seed was to become gentler. Each row adds to the one above. The figures are CPU time for the first 200
seeds on a loaded machine, where a seed's cost swings by a third, so each was run beside its neighbour.

| build | ms a seed | beside |
|---|---|---|
| quick release build, without LTO | 107 | |
| mimalloc, fat LTO and one codegen unit | 67 | |
| the simulator's own waste removed | 49 | 67, and 107 |
| guided by a profile (`scripts/search`) | 42 | 64 for the row above |

The waste was in many small places: a van's name was formatted for each hash of it, every replica on a node was copied when one changed, hosts
were hashed a dozen times a turn, and one-byte numbers went through `memcpy`. The totals of faults, writes, partitions and simulated time did not
change. A profile taken before those edits gained only 7%, so the script takes a new one each time. What is left is mostly the nodes' own turns.
