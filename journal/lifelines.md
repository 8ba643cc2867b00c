# A dead member's keys move in half a second

## The problem

In `consumer-crashes.toml`, each of 400 members dies without a word about once a minute. Its keys waited 6 s for a time-out, so a tenth of all
records were late, and the p99 was 6 s (an earlier measurement). The aim is 250 ms, and 1 s for the p999. That allows each death 0.6 s of records that are over 250 ms late.

Two guarantees had to stay. A member stops delivering before it is replaced. And a member whose node or link has failed is not replaced, since that repeats records.

## Options

| | for | against |
|---|---|---|
| a lease of half a second | no new mechanism | every group stops at every election of its coordinator, and any hiccup expels members |
| replace a member when its connection closes | costs nothing | clients close connections to move between nodes. And a reset may reach only one end, so a live member would deliver beside its successor |
| the same, when connections to two nodes have closed | the same, and rarely wrong | only *probably* safe: a firewall can reset both |
| **a short lease that holds only while a connection is relied on, and can be withdrawn** | as safe as before, and an election stops nobody | one more connection for each member, and probes on it |

Only the last was built. A member holds a *lifeline* to a second node, and names it in its heartbeats. While it is named, the member delivers only for 550 ms after
sending a probe or heartbeat that was answered. A probe goes to that node alone, not through a log, and small groups' heartbeats are frequent enough to need none.
When the lifeline closes, the node tells the coordinator how long ago the last probe came, and the member is replaced 600 ms after that.

If the lifeline closes or a probe is 75 ms late, a live member withdraws it in a heartbeat, and is back on its 5 s lease before the short one ends. So the short lease is an
offer, and a member that is far away, or whose node is paused, does not make it. That is why 550 ms can be a constant. It is a new timer, because the only lease that existed has to outlast an election.

The heir then has to learn of its luck, and in a large group its next heartbeat may be a second away. The coordinator now asks for one at once, which replaces polling four times as fast.

## Measured

Three alternating runs of each, on an idle 32-core machine: nine nodes, 80,000 records a second, and 296 deaths in 45 s. No record was lost, doubled or reordered, and no live member was expelled.

| | p99 ms | p999 ms | longest ms | records repeated |
|---|---|---|---|---|
| a lease of 700 ms, and probes that say nothing (`828e679`) | 391, 471, 473 | 1,245 to 1,319 | 2,645 to 3,964 | 23,000 to 27,000 |
| **550 ms, and probes that carry progress** | 109, 96, 79 | 639 to 647 | 1,507 to 1,720 | 11,000 to 12,000 |

## Wrong guesses

- **We counted only the wait.** The benchmark times a repeated record too, and that is late by the age of the last commit as well. We kept the measure. A probe now carries the member's progress,
  and the node passes on the last one when the lifeline closes.
- **We first replaced a member when its lifeline alone had closed.** A member that is paused, or loses a heartbeat, cannot withdraw in time, so one reset would repeat records. Now the connection of its last heartbeat must have closed too.
  That decides only whether to bother. Safety rests on the lease.
- **A node's "now" can be older than the frame in its hand**, since it reads the clock before its sockets and may be paused in between. A second of slack hid that. 50 ms does not, so a probe is dated by the node's *next* turn, and a heartbeat by when it is applied.
- **A late probe was repeated after 150 ms**, so an overloaded cluster got more probes. On a machine with a load average of 110, the day's night had a p99 of 1.3 and 2.8 s with lifelines, and 0.4 and 0.6 s without. Late probes now back off to 10 s.

## What it costs

In a group of 500 or more, each member sends two probes a second beside its one heartbeat. We played the day's night (2,000 members, 15 s) four times with lifelines and four without, on a
badly overloaded machine. The nodes took 27 to 32 CPU-seconds either way, so that cost is within the noise, and an idle machine has yet to show it.
The p99 was 1,647, 108, 506 and 418 ms with them, and 200, 167, 157 and 307 without. So where nodes or clients stall for over 150 ms, a member may wait for a probe or a heartbeat before it delivers,
and the slowest deliveries get slower. Nobody was expelled in any run.

A member whose machine dies closes nothing, and still takes 6 s.

## A reset is not a death

As first built, this weakened a guarantee. A live member was replaced, and repeated records, if both its connections were reset and it reached no node for 0.2 s. That used to take 5 s, and a firewall that restarts does just this.

We had taken every close alike, because a dying process may end a connection with a FIN or with a RST. But its kernel sends a RST only if bytes are unread, and a lifeline has none but for the moment between a probe's answer and
its reading. A firewall, a NAT or a timeout never gives a FIN. So **only a lifeline that ends with a FIN counts**. The connection for heartbeats may end either way.

The shell had a trap: only the first call on a socket learns of a reset, and a later read sees an ordinary end. That first call may be a writer thread's, so a closed socket is not read while a write is out.

Three alternating runs of each, on an idle machine of eight cores. No record was lost, doubled or reordered.

| | p99 ms | p999 ms | deaths that waited for the long lease |
|---|---|---|---|
| any close | 100, 115, 75 | 647 to 672 | none of 888 |
| **a FIN** | 99, 107, 104 | 643 | none of 888 |

Two things are left. A process that dies in that one moment takes 6 s. And **a TCP proxy between a member and its nodes** can send a FIN for a live member, so behind one the 0.2 s still holds, if it closes both connections.
No node can tell that from a death within the 0.6 s that there are. Nothing is delivered twice at once even then, since the short lease has run out.
