# No remedy starves the writes

Stress runs on six real nodes found four ordinary events that hold writes for seconds. In each, the cluster's own remedy took the time that writes needed, or there was no remedy.

| event | before | target | now |
|---|---|---|---|
| [A lost zone](#a-lost-zone) leaves the rest a little short | the longest ack is four times the backlog | 5 s, or twice the backlog | 1.7 to 2.5 times the backlog in the simulator, with repairs running |
| [A slow zone](#a-slow-zone) | ack p99 of 480 to 565 ms, for good | twice the earlier p99 within 10 s | met only while loops are under 60% busy: [missed above that](bugs/a-busy-cluster-keeps-a-slow-zones-leads.md) |
| [A fleet returns](#a-fleet-returns) from an outage | new records wait 25 to 33 s | 5 s | 4.2 s in the simulator, from 7.9. [Real processes miss it](a-fleet-returns.md#the-full-fleet-misses), with 6 to 23 s |
| [A cut on slow disks](#a-cut-on-slow-disks) | 17 syncs | 6 | 13 |

The machine had a load average of 50 to 100 on 32 cores throughout, so choices were made in the simulator. Each figure is one run on one seed unless it says otherwise.

## The model

[`at_peak.rs`](../crates/sim/tests/scenarios/at_peak.rs) has six nodes in three zones, 48 partitions, and 60 pools of 20 producers. They write 3,000 records of 2 kB a second, so that a pool's window matters as it does at the real rate. Loops pay for each byte that they read and each record that they lead.
It showed the real fault at once: a backlog of 4.3 s, and an ack of 18 s.

**One thing in it misled us.** A simulated client got a whole frame in each turn, where a real one gets a slice of bytes. A late pool sends many small frames, so it was read least, and no amount of credit helped it. `share_loop_by_bytes` mends that. The table below is with it.

## A lost zone

A zone is frozen for 20 s, and the four other nodes are about a tenth short. Repairs are due after 12 s. *Oldest* is the longest wait 12 s after the loss, before any roll.

| step | oldest, s | backlog, s | longest ack, s |
|---|---|---|---|
| before | 4.6 | 4.1 | 16.6 |
| repair at its floor | 4.6 | 2.8 | 12.7 |
| and oldest first, and pools spread | 3.7 | 2.7 | 7.9 |
| and more patience in late pools | 3.0 | 2.7 | 7.9 |
| and no repair in a shortage's first 30 s | 3.0 | 2.7 | 5.3 |

Each alone, before the model was mended, took the longest ack from 18.3 s to: 15.3 (oldest first), 15.7 (spreading), 16.1 (patience), and 19.8 (a fixed target of 500 ms, which we dropped).

**[Repair](../crates/control/src/controller/repair_pace.rs) goes by the loops.** Its old pace came from `--node-rate`, which says nothing of what is spare. Rounds now thin out between 60 and 85% busy, and at the floor carry a 45th of the measured load every 4 s.
Our first floor kept the old size of a round, and gained nothing: one round was the whole stream.

**Even one roll on full loops added about 3 s to its range's waits,** for a reason that we [found later](#with-repairs-running). So the floor begins only after 30 s without spare time. That serves a shortage which passes, and only puts off the cost of one which lasts.
The price is that partitions have two replicas for up to three and a half minutes more.

**A repair also raises the load for good.** Four nodes then hold the replicas of six. At a cost that left them just enough time, the backlog was 40 ms before the repair, and grew by 0.1 s each second after it.

**[Oldest first](../crates/client/src/machine/pool/queues.rs).** A queue that a breaker released, that was asked for records again, or whose batch was cut short went to the back of a line that took seconds. Now any queue whose records are older than its place gets three turns in four.
Strict order would make a light producer wait for its pool's whole backlog. Fifteen in sixteen gained nothing more (8.1 s).

**Patience.** A busy node's credit is cut by a pool's whole wait, against 200 ms. That gives pools about the same rate, and nothing pulls one back that has fallen behind: on one node some were 0.4 s late and others 5 s. The target now rises by a tenth of the pool's [lateness](../crates/client/src/machine/pool/lateness.rs), up to 1 s.
Three tenths and all of it gave 10.0 and 8.7 s, where one tenth gave 8.3. A window in proportion to the backlog would make all equally late, but would give a flood most of all, so we did not try it.

**[Spreading](../crates/node/src/clients/shedding.rs).** The controller answers a full node's report with nodes that have more room, and the node invites a few writers there. Busy time cannot compare two full loops, so those go by their counts of writers. That took 14, 19, 14 and 14 pools to 14, 16, 15 and 15.
An invited pool waits until the other node has answered, sends nothing until its acks have come, and only then hangs up. So it has nothing to ask about or send again. It pauses for one round trip and a dial. A client that returns to its zone now does the same.

Only a node with 4 to 64 writers sheds any. Without that bound, a flood by many small gateways had 68 of them dial, to no gain. A node that is far fuller than the rest is still quarantined first.
Nor does one shed just after a turn of over 400 ms. Large records filled every loop alike, and the rule for counts then moved a writer for nothing.

### With repairs running

We had thought that a roll on full loops takes ten hops of 300 ms, and that its messages should go ahead of the backlog. A trace showed otherwise: from its seal to its child's opening, a roll took 0.2 to 0.4 s. So no such lane was built.

What a roll did cost was questions. A queue that had waited in line while routes were pushed found its producer behind the stream's epoch, and asked its leader before it sent. It now [takes those routes in](../crates/client/src/machine/pool/sending.rs) first.
The scenario now runs for 26 s, with repairs in the last 14. These are its longest acks in seconds, behind a backlog of about 3.5.

| | seed 0 | seed 1 |
|---|---|---|
| before | 8.6 | |
| **routes are taken in before a send** | 7.2 | 10.7 |
| that, and a cut spares 4 KiB, and 4 more for each second of lateness | 6.3 | 8.8 |
| the same with 8 more, and no rise of the target | 6.3 | 7.9 |
| without the routes: a target of 500 ms | 9.3 | |
| without the routes: only the entry node cuts credit | 7.7 | |

We kept only the first. The others gain where windows are as small as the simulator's, and would slow real pools further when commits take over 200 ms.

On every node some pools were 0.3 s late and others 4 s. The simulator counted a compressed frame by its size on the wire, where a real node counts it unpacked, so it favoured the lost zone's pools.
With that mended, three seeds give 2.1, 2.5 and 1.7 times the backlog. **That misses the target of twice,** and the scenario's limit stays at 2.5.

### On real processes

Four survivors shared one core, at 90,000 records a second. The program had the changes as switches, without the 30 s of grace, and a queue kept its precedence for one turn only. The runs took turns, and every record was right.

| | backlog, s | longest ack, s | p99 while repairs are due, ms |
|---|---|---|---|
| off | 0.6, 3.8 | 1.7, 9.6 | 1,155, 6,554 |
| on | 0.4, 0.5 | 2.0, 1.8 | 313, 971 |

That fits the simulator and proves little: the generator itself was up to 2.5 s late, and no run with the changes had a backlog of a second. `short-after-a-lost-zone.toml` is the workload to repeat on a quiet machine.

## A slow zone

All that one zone sends is 100 ms late. It was excused as *far*, and kept everything.

| ack p99 in ms | before | afterwards, without the change | with it |
|---|---|---|---|
| simulated | 34 | 480 | 37, within 3 s |
| six real nodes, 20,000 records a second | 117 without, 190 with | 565 | 188 after 6 s, and 211 after 12 s |

The real runs' own noise is most of their p99. Neither rolled a partition.

| option | outcome |
|---|---|
| Place leads by their commit times | A node that leads nothing has none, so leads would come and go |
| **By the delay that peers time as it follows** | Chosen. It is the same round trip and sync, and it lasts |
| Move only the leads | A third of the writes still enter there, and cross the delay twice |
| Quarantine every far zone | Its own clients gain nothing by leaving, and its readers would cross the distance |
| **Quarantine it if its nodes are slow to each other too** | Chosen. Reports now have the least delay within the zone. The finding is kept: at first it vanished with the zone's leads, and on one seed the clients stayed |
| Roll its replicas away, as for one node | Another zone would get a majority of each partition, to no gain. So it keeps them |

A zone whose uplink alone is slow keeps its clients, even those that are elsewhere. Nor is a zone found that has most of a node's peers in other zones, since it sets their median.

`--leader-zones` ranks below fitness and above distance. Leads move to a better place only while its loop is under 60% busy, and leave at 85%.

### Quarantine in a full cluster

[Twelve machines](where-the-time-goes.md) left two idle for 40 s after their hosts had given the cores back, while the others were 90% busy. A quarantine lasted a minute, and the one early release needed a node to be down.
Now, once over a third of the working nodes are 85% busy, a node is released if it is quick again, only stutters, or is in a slow zone. One whose disk or turns are plainly at fault stays out. Only the controller's own tests cover this.

## A fleet returns

By reading, the dials that went on for 20 s are **strays being invited home.** A gateway whose entry node is silent tries another zone next, so after an outage most are outside their own. Each was invited back 3 to 9 s later, which takes two more dials and a probe for each queue, just as the backlog filled the nodes.
A node now invites 128 a second, or 8 while it is overloaded. Its gain has not been measured. [The rest](a-fleet-returns.md) came later.

Keeping the old connection would help only in outages of a few seconds. After 15 s, TCP's next try on it is 10 s away, and a new dial wins.

## A cut on slow disks

With syncs of 120 ms, a write takes 0.33 s, and the longest after a leader froze took 2.0 s. One queue probed, sent its records again and waited for their commit, and only then did those behind its breaker begin the same.
The breaker now closes as soon as a leader answers, unless it was opened for want of room. That gives 1.8 s.

We then traced every message of the partition with the longest wait.

| step | ends after, s | syncs |
|---|---|---|
| the silence is found | 0.30 | 2.4 |
| the candidate stores its term | 0.46 | 1.2 |
| the voter stores its vote | 0.71 | 2.1 |
| the leader's first entry is committed | 0.98 | 2.1 |
| **records [give way](../crates/node/src/admission/pace.rs) to elections that are over** | 1.53 | 4.4 |
| the write is committed | 1.76 | 1.9 |

A round of over 100 ms with a few hundred kilobytes counted as a busy disk, and records then gave way for ten syncs. But such a round is one slow sync, which no lighter round would shorten.
They now give way only if rounds are half as long again as empty ones, or the disk is behind. That gave 1.29 s on the seed that we had traced, and we set the scenario's limit by it.
The seed was lucky: six others give **1.54 to 1.61 s, or 13 syncs,** which misses the target of six. We have not traced their other two syncs, nor run them without the change.

That rule broke the promise of 5 s in `a_node_dies_while_sixty_gateways_flood_slow_syncs_and_narrow_links`, on four seeds of ten, where the old one broke it on none.
There a round also takes one sync, but is large, and we suppose that it is the links that have the queue. Its rounds mostly hold 3 to 5 MiB, and those here under 1.2.
So records also give way after a round that is larger than the first allowance, of 3 MiB. Those four seeds then pass, and so does this scenario.

Each step takes two syncs, since it waits for one that has begun. Three things could go further, and each changes the consensus: asking for votes before the term is stored, which saves one or two;
taking writes behind the leader's first entry, which saves two; and a log of its own for votes. With the first two, that seed would take seven.
