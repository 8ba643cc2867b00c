# On busy disks, votes queued behind records, and partitions merged

**Found by** a review. With disks of 10 MB/s and a flood, a quiet stream waited 11 to 15 s after one node was killed, and the benchmark has shown 48 s. With syncs of 300 ms,
a light producer waited 6 to 9 s. And a stream that saved a ninth of what it was offered was merged from 32 partitions to 17. Nothing was lost.

**Cause.** What waited for the disk was bounded in bytes, at about 100 MB, and not in time. An election goes through that queue five times. A node also said that it was
overloaded only once its memory was full, which one producer's window never makes it.

## The fix

- **The [pace](../../crates/node/src/admission/pace.rs).** A node times its disk in rounds, and its leaders propose in each only what keeps a round to 150 ms, or to about two syncs.
  Partitions take turns. What does not fit waits in front of the log, where it holds up no vote, and beyond one allowance it is refused.
- **Followers count.** While its own disk is behind, a node's round also waits for its followers to store the round before. A follower that has fallen behind catches up only as its disk has room.
- **Light callers go first.** Up to 16 kB of a partition's queue, from the connections that have least in it, need no turn. One connection's batches keep their order.
- **Elections.** When it loses a leader or a peer, a busy node takes as little as it can for ten syncs, and 3 s at most. And a candidate's patience now counts from when its request can leave:
  it used to give up its term just before the votes came.
- **A node that is behind reports overload,** so nothing merges.

The simulator now has disks of limited bandwidth. Its scenarios are in `busy_disks.rs`, and each rule has a mutant.

| the longest wait of a small write after a death, simulated | before | after |
|---|---|---|
| 6 MB/s, 4 or 64 partitions | over 9 s, the end of the run | 1.5 to 2.1 s |
| syncs of 300 ms | 8 s | 2.7 to 4.3 s, over 14 seeds |

On real processes, on a very busy machine, the wait after the kill was 0.7 s on disks of 10 MB/s, and 2.5 to 4.9 s with syncs of 300 ms. Nothing was merged.
As that second flood began, before any kill, one small write waited 6.2 s.

## What failed on the way

- **Each node paced by its own disk, and followers dropped what was too much.** Two leaders then overran the other two, and their own disks looked idle, since nothing came back. Waits were as long as before.
- **Judging the whole round trip against one sync** took a slow sync for a queue, and cut the rate to a seventh. So did learning the sync's time slowly, which failed
  `a_producer_keeps_up_while_every_disk_is_slow` and `a_producer_sends_a_burst_while_every_disk_is_slow`. A disk that stores under 2 MB/s while it is waited for is now taken to have slow syncs.
- **Rounds of a third over one sync** left no time for a large entry's second sync. The audit's `overload-under-fire`, with syncs of 300 ms, then did not finish in time. The figures above are from that version.
- **Pacing alone** left light producers waiting behind heavy ones at the leader, and being refused with them.

## Cost

- With syncs of 300 ms, a flood saves less: that version saved about 10 MB/s on five nodes, where it had been 17. Narrow disks save as much as before, or more.
- In an overload the narrowest disk sets the pace for the leaders that use it, until it is found slow. One narrow disk among quick ones holds nobody back.
- Heavy producers are refused sooner, and send more again.

## What is left

The five seconds are for a producer that asks little. One that offers more than the disks take waits behind its own records.
A disk that *becomes* narrow under a flood first has to work off what it was given before its round was overdue, which is 150 ms of the flood. One of under 2 MB/s keeps about 3 MB queued.
So from 48 MB/s to 7 a small write waits 2.9 s, to 6 it waits 4.4 s, and to 1 over 10 s: `known_issue_disks_that_become_narrow_under_a_flood_first_work_off_their_queues`.
To size the next round by what the disk had stored in the late one changed nothing. A shorter round would make every hiccup of a quick disk an overload.

[A second reader](floods-that-got-round-the-pace.md) found other floods that got round the pace.
