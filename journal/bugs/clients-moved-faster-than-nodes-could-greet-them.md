# Clients moved faster than nodes could greet them

**Found by** the audit (`secured-crowd`, seed 8201). After one node of three was stopped, 265 producers waited over 7 s. We guessed that clients were leaving slow homes
together, and that each move cost a handshake. That was half of it.

We ran the scenario on two cores beside eight busy loops, and logged every rare branch of every process. Others were using the machine too, so trust the counts.
Once a node was cut off, the 270 producers dialled about 350 times a second, for 30 s, and long after the cut had healed. Of 7,173 homes that were left for being
silent, 7,115 had **never said a word**. So most dials were not moves at all. They were handshakes that nobody waited for.

## Four loops

**1. A late dial was thrown away.** A greeting takes a node several turns, which here was a second or so. A client allowed 0.45 to 1.35 s, hung up, and joined the back
of another queue. Now it [goes on to the next node and leaves the dial open](../../crates/client/src/machine/endpoints/entry.rs). Whichever speaks first is its home.
A dead node costs no more time than before, and a busy one is dialled once in 3 s at most.

**2. The greeting counted against the home.** A home has a second to get something done, and that ran from the dial. A client could decide to leave before the node had
spoken, and then hang up at its first word. The second now begins with that word.

**3. Everyone left when one partition was late.** On starved nodes an election takes over a second, so the clients of healthy homes moved too. Receipts already say
when a node is strained. For 5 s after one does, a home gets three times as long, unless it says that it is cut off.

**4. A ping waited behind the client's own upload.** This one showed in `overload-by-many`, on one core beside six busy loops. A node that takes over 0.65 s to read
a frame of 1 MB cannot answer the ping behind it. So the client left, and began the megabyte again elsewhere. Now a node says every 200 ms that it is still
reading a frame, and that time is not held against it.

| each figure is one run | before | after |
|---|---|---|
| `secured-crowd`: the longest write, against 5 s | 28.9 and 21.2 s | 4.0, 3.7 and 3.6 s |
| dials in the 7 s after the cut | 2,272 and 1,967 | 250 |
| `overload-by-many`: clients that left a silent home | 9,205 | 0 |
| large entries written, over all nodes | 72, and the producers were stopped at 120 s | 656, and all were saved |

## Options

- **Longer time limits.** A client may have to pass several dead nodes within 5 s, and cannot tell those from busy ones. Not tried.
- **TLS session tickets** would make a handshake cheaper. But a ticket is good at one node only, and the loop was in the waiting. Not tried.

## What is left

- **With sixteen busy loops on the two cores it still fails.** There the nodes took each other for dead, 87 times, and nothing was saved for 30 s after one was stopped.
  The longest write took 78 s, where one run before had 172 s. Group members repeated records. We suspect that a node's handshake with a peer waits among its
  clients', since the two cannot be told apart until it is over. We have not shown that. The audit gave up while the crowd still wrote, and so reported 32,690 records as
  lost. [We made that happen again](#was-anything-lost), and none was.
- A client that is greeted slowly may have three handshakes under way, of which two are wasted.
- In a strained cluster, a home that is useless but does not know it is left after 3 s, and not 1.
- A reader's connections to holders still give up after 0.65 s. They were about one in seventy of the connections given up.

Scenarios: `every_node_is_slow_to_greet_a_client`, `a_starved_cluster_saves_nothing_for_two_seconds`. The simulator delivers whole frames, so the fourth has a test
of the sockets: `a_client_hears_from_the_node_while_its_frame_trickles_in`.

## Was anything lost?

That the 32,690 were the audit's mistake was only an argument, and that run's data is gone. So we starved `2e34e27` until the audit gave up again, restarted
the nodes from what they had left, and read the whole stream. The members were built to print what they gained and what was confirmed, and we sampled the
group's commit with `group describe`. The data was in memory, so this says nothing of disks. Each column is one run on two cores.

| busy loops | 16 | 26 | 48, ended after 3 minutes |
|---|---|---|---|
| the audit gave up | no | after the wipe | before the first fault |
| the longest write | 7.5 s | 80 s | 177 s |
| writes acknowledged | 116,891 | 222,967 | 155,027 |
| "lost", by the audit | 0 | 29,473 | all: its last reader got nothing in 60 s |
| of those, acknowledged before that reader began | | 0 | 31,466 |
| **missing, doubled, misplaced or out of order when read back** | **0** | **0** | **0** |
| records that the group repeated | not traced | 819 | 56 |
| **of those, below a commit that was confirmed or sampled** | | **0** | **0** |

**Nothing was lost.** The audit takes its last reader's output for the log. When a script gives up, nobody stops the crowd, so that log ends too soon. Against
the log that we read back, no reader disagrees. Readers and the group had stopped short of its end, and had skipped nothing.

**The repeats were lawful.** Each had been printed by a member that was then expelled, or that exited saying it had not left cleanly. No member began below a
commit that we had seen, and the commit never went back in 194 samples. The audit's `only_a_death_repeats` knows only of signals and exit codes. So it
would blame a starved member that is expelled, joins again and exits well. That is probably what it did the first time. It did not in these runs.

The stall is real. With 48 loops, writes stopped with no fault at all, and went on only when we ended the loops.
