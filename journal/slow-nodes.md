# One slow node

Times here are rough. The machine had a load average near 80.

## The problem

With all that one node sent delayed by 500 ms, live delivery p99 stayed near 520 ms for the whole fault. The controller
did move its partitions. But a ninth of the clients had it as their *home*, the one node that they are connected to, so
every write of theirs went through it. The audit found worse: with one leader's disk stalled for 12 s, its partition took no
writes for 24 s.

## Asking the slow node does not work

Leadership was moved by telling the leader to hand over. That takes two of its round trips, and it gives up after 500 ms.
A leader whose disk has stalled cannot apply a roll either. So the followers now depose it: one starts an election
without Raft's pre-vote, if a majority that is not slow is in reach. The slow node takes no part.

## Who says that a node is slow

- **Each follower, by its own timings.** It would be quickest. But to a near follower a leader in a far zone always looks
  slow, and the balancer would keep handing leadership back. Not built.
- **The controller, on the word of the peers.** It can tell a far zone or an overloaded cluster from one bad node. It puts
  its verdict in the map. Chosen. Its patience went from 2 s to 1 s.
- **The node itself, for its disk alone.** It already tells its peers how long its sync has taken. Over 500 ms, and four
  times the peer's own, is a stall. Also chosen, since a stalled metadata leader could never commit a verdict on itself.

A slow node tells its clients so each second. A client moves to another home at random, and not again for 5 s, in case
the slow node is all that it can reach. A reader asks it last for a minute.

Delivery p99 in ms, for each second after the fault. Nine nodes, 64 partitions, 20,000 records a second, one run each:

| fault | before | 1st | 2nd | 3rd | 4th | 5th | 6th | 7th | 8th |
|---|---|---|---|---|---|---|---|---|---|
| a leader, by 500 ms | 143 | 1,565 | 1,466 | 954 | 350 | 133 | 128 | 137 | 90 |
| the metadata leader, by 500 ms | 64 | 1,466 | 1,491 | 1,434 | 954 | 444 | 37 | 200 | 20 |
| a leader's syncs, by 200 ms | 47 | 420 | 399 | 171 | 20 | 81 | 104 | 72 | 122 |

The busy machine sets the floor. The waits are back on it after 3 to 5 s.

## Handovers that took 500 ms

Those runs had stalls of almost exactly 500 ms, one of them before any fault. That is the time limit of a handover. A
successor dropped the word to take over if it had a commit still to apply, and under load the two often come together.
It now remembers the request until it is ready. Handovers that timed out in 300 simulated runs fell from 68 to 38,
though other changes landed between the two counts.

## A wrong verdict

Two accusers were enough. Starting 1,000 nodes on a starved machine got a dozen *shunned*, or marked as slow, within 15 s,
and the metadata group changed leader six times. Any two of a leader's 999 peers could condemn it. Now a majority of those
that timed a node must agree, each needs three timings, and at most a third of the nodes are shunned at once.

## A node that stays slow

A shunned node had no traffic, so nobody could tell whether it had got better. After a minute it was given work again, and the same
few seconds were lost again. Now it keeps pinging eight peers, and tells them how long its one sync a second takes. Each accusation starts the
minute afresh. We first wanted a second of them without a break, as for a new verdict, but a node that is 500 ms away answers too few pings for that.
In a cluster that is idle there is nothing to compare it with, and it is let back.

## Under a light load

The simulator can now slow one node's sending or its syncs, and a scenario demands that after 5 s no record waits 50 ms, and that the node
leads nothing and feeds no reader. With 100 records a second that failed in one seed of about 175. A report in which a peer had fewer than three
timings cleared the suspect, and the slower the node, the fewer timings there were. One timing is now enough to keep up an accusation.

In 500 seeds the last slow record then came after about 2 s, and at worst after 4.5 s. The worst still had a report with no timing at all.

Then leaders stopped sending a heartbeat just to announce a commit, and timings grew fewer still. The scenario went on passing on its own seeds,
but failed on 8 of 210 others. A trace showed two causes. A slow peer answers in bursts, so a report could have no timing of it. And when the quick peers
had under three timings each, the slow one was the median, and was reported as quick.

| | over 5 s, in 210 seeds | worst |
|---|---|---|
| as it was | 8 | never, in the 9 s that we waited |
| keeping too few timings for the next report | 5 | 7.6 s |
| a suspect's last finding stands for one report without timings | 3 | never |
| every timed peer counts towards the median, though it takes three timings to be judged | 1 | 6.0 s |
| **the last two together** | **0** | **4.1 s** |

## A node that runs in snatches

The least delay misses a node that is frozen most of the time, since it answers some things at once. It now
[tells on itself](bugs/balance-cost-more-than-a-crash.md#a-starved-node-was-given-more-work).

## On an idle machine

The day's counts, at its peak of 300,000 records a second on 250 partitions. Delivery p99 in ms, one run each:

| fault | before | 1st | 2nd | 3rd | 4th | 5th | 6th | next 5 s |
|---|---|---|---|---|---|---|---|---|
| a leader, by 500 ms | 104 | 2,458 | 1,958 | 991 | 504 | 215 | 115 | 135 |
| a leader's syncs, by 200 ms | 32 | 33 | 971 | 440 | 53 | 39 | 39 | 68 |

We do not know the cause of the 68. [The whole day](earlier-runs.md#one-slow-node) had 35 there. In both days the node was shunned once, and
stayed so for the 75 s of its fault.

We had not expected the first row's floor. A workload that slows or cuts the network has all its traffic passed through the benchmark's proxies from the
start. All three such runs had a median wait of about 50 ms and took far more of the machine, and the three without had 21 ms. So the first row
shows that the fault is over in 5 s, and cannot show 50 ms. That needs a delay in the network itself, on separate machines.
