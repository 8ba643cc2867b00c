# 1,000 nodes under load: five causes, one behind the other

[The first try](losing-a-zone.md) collapsed at the full rate, and stalled for 12 s at a tenth. This is what it took to pass.

The large runs are `lost-zone.toml` on 100 two-core virtual machines with ten nodes each, and 14 more that made the load. They are one
run each, of builds without link-time optimisation. Neighbours took up to half of some machines. The load rises to 32,000 records a
second, from only ten pools, and then 33 machines are cut off for good.

| the build had | delivery p99 passed 1 s at | after the loss |
|---|---|---|
| companions, silent nodes, rounds | 21,000 records/s | it was already 13 s behind. We stopped it. |
| no ping after a receipt | 25,000 | it fell 53 s behind. We stopped it. |
| brokers | 16,000, **worse** | 17 to 36 s behind. We stopped it. |
| cheap redirects | about 100 ms up to 31,000 | **no errors, and a longest stall of 3.8 s** |

## Companions

Placed at random, a node with twelve replicas has about 24 peers, each with a trickle. By arithmetic its pings and marks then outnumber
its real messages. Now, in a cluster of more than twelve, a stranger counts as one and a half replicas of extra load, so the same
nodes keep being put together. In the controller's model a node has under four such *companions*. And news of a commit waits up to half a
second for the next entry, where it used to get a heartbeat of its own after 100 ms.

On 100 nodes of one machine, only 750 of 19,400 envelopes a second were then empty. **We expected that to halve the CPU, and it
saved 6%**, which is within the noise: 1,087 records a CPU-second before, and 1,154 after. The profile was flat. A record wakes about nine cold
threads, whatever they are woken for. We kept it because two deaths at random now seldom take a majority. The price is that a dead
node's files are copied from fewer others. We measured neither.

## Silent nodes, and the late stall

We found the stall again with 300 nodes on four cores. It came 59 s after the loss, and lasted 3.4 s. The logs showed two things.

- All 1,228 sealed files began to be copied within two seconds. That is due after 36 s, but the metadata leader had changed, and a
  new controller starts its timers again. Now one tick sets at most 32 nodes copying.
- Each node found out about each dead one by waiting 700 ms for it, and again when it had forgotten. Now the map names the nodes that have
  stopped reporting. Until one answers, it is treated as slow: avoided, but still tried if there is no other. So an old map harms nothing.

The same run then had a longest stall of 1.7 s. We believe, and cannot show, that the 12 s were the same thing.

## The homes

In the first large run most machines were half idle. Ten were full, with 9,000 packets a second each way, and they were the homes. A
home had a link to every leader, and each link took a record or two a second. So a record cost it an errand, a receipt, a ping from
the leader, a pong, and TCP's acknowledgements of those. A leader no longer pings after a receipt: it is the home that waits, and that looks
for another way. A one-way cut from leader to home should take 700 ms longer to get round.

That was not enough, and with producers on every node it would still be all to all. So beyond 200 nodes, a home hands each errand
to one of 32 brokers, which does what the home did. Under load the median node then had 23 peers, and the
busiest 139, apart from the metadata leader. It costs two more hops: at night, delivery p99 went from 31 ms to 70, with the longer rounds.

## The wrong guess

With brokers it was worse. We had read packet counts, and taken no profile. The profile showed about 40% of each home's time in one
walk of a tree. A producer here writes less than once a second, so nearly every write is redirected. For each, the home listed the
thousands of routes that the producer had missed, found them too many, and kept two. It now looks up just those.

So we do not know whether the run would pass without brokers. We kept them for the number of links.

## Where it stands

| | `lost-zone.toml` | `thousand-nodes.toml`, with its events done by a script |
|---|---|---|
| records, and errors | 4,453,438, none | 2,851,740, none |
| partitions at the end | 3,833 | 3,876 |
| delivery p50 / p99 at the peak | 61 / 967 ms | 52 / 528 ms |
| longest stall | 3.8 s | 1.7 s |
| a change reached every living node in | 0.53 s | 0.51 s, or 1.13 s when the metadata leader was killed |
| a machine's CPU from outside, median and most | 71%, 100% | 79%, 100% |

The two seconds after the loss had a p99 of up to 1.6 s, and the third of 0.1 s. The 3.8 s came half a minute later, while 3,874 partitions rolled.
The time for a change is from every seventh one, by clocks that may differ by tens of milliseconds.

## What is left

- The metadata leader takes up to a third of a core, and on a full machine its peers find it slow. It was shunned four times in
  those two runs, and each election restarts the timers for repair.
- On one machine of eight cores, `thousand-nodes.toml` still fails at a tenth of its rate. Its night took three cores for 200
  records a second. We took no profile. We suspect the pings and ticks that go on for 3 s after any Raft message, which companions
  thin out only when they share several partitions.
- Pools are few and busy here. We have not run 1,000 nodes with producers on all of them.
- The random search has no cluster large enough for brokers. Three scenarios cover them, beside those of lost zones. [Rounds were added to it later.](beat-or-rounds.md)
