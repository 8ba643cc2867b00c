# What an idle node does

## The problem

An idle node should take under 0.5% of a core, and 1,000 must fit on one machine. In the first version every node
woke each 80 ms, and pinged every peer of every group after 150 ms of quiet. `scripts/growth 10` gave 0.27% for a node
with six peers. At 1,000 nodes each has about twenty, which by proportion is 0.9%. We did not run that version at 1,000.

## Options

- **Ping everybody more slowly.** Failover after a pause would slow down as much. Not built.
- **Watch only pairs of leader and follower.** That saves a third, which is too little. It also loses something: two
  followers are witnesses of each other's disks, and when the leader is dead they are the only ones. Not built.
- **Ping quickly only while somebody may be waiting.** Chosen.

A *link* is the connection between two nodes. It is *alert* from when a message is sent until the peer confirms that it
hears us, and for 3 s after any Raft message. An alert link has the old timings, so a group that takes a write every 3 s
fails over as it did. Otherwise it is *calm*. A calm link that a group shares is checked every 2 s, all of a node's in one
wake-up. With every link calm, the node's timer fires once a second. A follower tells the others how far its disk has got,
at most twice a second.

| nodes | idle CPU before | after |
|---|---|---|
| 10 | 0.27% | 0.06% |
| 100 | | 0.09% |
| 1,000 | | 0.10% |

These are medians of the kernel's accounts, on a machine with a load average of 80 to 210.

## What it costs

A leader that is paused while its group is idle is found out up to 2 s later. A write that comes first sets off the
search: the client's node waits 0.7 s for the leader, and then each follower may. That is about 2 s by arithmetic. A
scenario holds it to the promised 5 s. A crash resets connections, and is still seen at once.

## Two smaller things

The bytes waiting for peers were summed over all links in every turn, and the metadata leader has 1,000. It is now a
running total. And when that leader died, all 1,000 nodes redialled it every 100 ms for 30 s. Those that share no group
with it now back off to once a second. We found both by reading, and did not measure them apart.
