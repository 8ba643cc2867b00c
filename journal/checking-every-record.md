# Checking every record

## The problem
A day is 28 million records at a tenth of the real rate, and three groups read each one. The benchmark has to
say that none was lost, doubled or reordered. It may not keep a list, because runs last an hour. It may not keep
one table either, because a group's members are in several processes, and in the end on several machines.

Each record carries its key's own count, so a lone reader needs only "the next number" for each key. The trouble
is groups. When a key moves, its new member first sees number 17, and cannot know whether that is right.

## Options
These were weighed on paper. Only the last was built.

| option | why not |
|---|---|
| Trust the first number after a handover | It hides exactly the gap that a handover bug would make. |
| One shared table for each group | A group must then fit in one process. 600 MB/s does not fit one machine. |
| Send every (key, number) to a checker that owns the key | 900,000 messages' worth a second, and the order of arrival is no longer the order of delivery. |
| Add up a hash of all that is sent and all that is delivered | It cannot see order, and one lawful redelivery spoils the sum. |
| **Runs** | |

A member keeps, for each key, the unbroken *run* of numbers that it has delivered, and the times of its first and
last. It judges nothing that another member could explain. On a jump, at its death, and at the end, it hands
the run in. The coordinator lays each key's runs end to end:

- a hole is `lost`, and a short end is `undelivered`;
- an overlap is `duplicated`, unless a member died with those records uncommitted, when it is `redelivered`;
- a run that began before the run below it had ended is `reordered`.

So a handover is checked by the same code as everything else. Runs join as they arrive, in any order, which
leaves 24 bytes a key in the workers and 32 in the coordinator for each group, however long the run is. A member also
keeps 24 bytes for each record that it has yet to commit, which is a second or two of them. Keys
are numbered in hash order, so a member's keys are neighbours and its table is a few dense pages.

`crates/bench/src/check/tests.rs` makes each check fail, with the runs arriving in three different orders.

## What it cannot see
- A commit that the group accepted, if the member died before it heard so. Those records may be repeated unnoticed.
  (The first version knew no commits at all: see [bugs/duplicates-that-were-not.md](bugs/duplicates-that-were-not.md).)
- A member that dies with a record uncommitted *excuses* one repeat of it. Repeats and excuses are counted, but their order
  is not checked.
- A member that is expelled, and still has not heard 60 s after the last phase, has made no excuses. Its repeats count
  as `duplicated`.
- Between machines, two members that overlap by less than the clocks' error pass as being in order.
- Losing a key's last records looks the same as delivering them too late. Both are errors.

## The seal's time
The reshard wait needs the moment of each seal. The lineage has only the time of publishing, which a dead
metadata group can put off for seconds. A window around that would miss the slow records and flatter us. So the
seal is dated from the writes: after the last that landed in a parent, and about when the first that landed in a
child was sent. Readers hold each delivery (24 bytes, for about two seconds) until the coordinator vouches that
all seals near it are known. If a child takes writes before it is published, they hold on until it is.

The reshard *pause* first came out as 0.00 ms at the median when one node was slow. The parent's last
acknowledgements were arriving after the children's first. Such late ones are now ignored.

## Stalls
The obvious measure is the wait of the first write acknowledged after a silence. It is wrong: that write may be
a new one, while the one that sat through the silence is still backing off. Each partition therefore remembers
its past silences, and every acknowledged write is held against those that it lived through.

## Striking inside a reshard
A reshard takes milliseconds, so polling the cluster for one is hopeless. The benchmark follows the nodes' logs,
freezes the leader with SIGSTOP, and only then reads how far it had got. A miss costs a millisecond's pause.

The first version waited a random part of a reshard's length after `begun`. That was a wrong guess at "random".
In crash-at-peak.toml, 11 of 12 kills landed while the children were still being prepared, when the parent
takes writes as usual, and none after the seal. Now it draws a step first, and then a moment. In the next run 2 kills
landed in the preparation, 6 while freezing or sealing, and 4 between the seal and the children's opening.

## Cutting the network without root
Nodes advertise the port of a proxy, which stops passing bytes on. To cut a node off it must also stop the
connections that the node *dialled*, so it asks the kernel whose socket is calling. At first the proxy ran inside
the coordinator. In deep-history.toml the coordinator then sat at 19,996 open files and could not even find its
target: 2,000 readers had each dialled up to nine nodes. Each node then had a proxy process of its own.

**The proxies are gone.** They carried all traffic for the whole run, and at the day's peak that [tripled the waits](slow-nodes.md) before any fault had begun.
A victim is often chosen only when the fault is due, so they could not carry just its connections.

| | |
|---|---|
| A network namespace and `tc netem` | It needs root or user namespaces, and a kernel module that our own machines lack. Tried: `Specified qdisc kind is unknown`. |
| A socket filter, put on the victim's sockets from outside | It cannot delay, and a connection that the victim dials afterwards gets through. Not built. |
| **The victim does it**, told by a file, as for a slow or a full disk | [About 150 lines](../crates/server/src/net/drill.rs) in the shell, in place of 260 in the benchmark. With no fault a write costs a few loads of memory. |

It lies below TLS, which the proxies could not handle. The price is that the fault is no longer independent of the program. The audit cuts the network by its own means.

In one shortened run of `day-slow-node.toml` on an idle machine, at 300,000 records a second, delivery p99 was 35 ms once the slow node had been left, and 43 ms on the
ramp before the fault. The five seconds just before it had 53 ms, which includes writes that were still on their way when it began. The proxies were not run again beside it.

## What it costs
In one profile at 100,000 records a second, on a busy shared machine, making and timing the load was about a tenth
of a producing worker's CPU. Checking and timing was about a quarter of a reading worker's. The rest was the client
library and the kernel.

## An accidental test
During the first full day the nodes' folders were deleted by mistake, about 20 s before
the end. Four nodes stopped. The report named them, and counted 34,771 unanswered and 95,887 undelivered.
