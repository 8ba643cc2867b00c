# Timeouts in one place, and zones that are far apart

## The problem

There were 141 duration constants, tied only by comments. A node's 240 ms had to be under a client's 250, in another crate. And on nine machines
with 80 ms between zones, reshards held writes for over a second, and once writes waited 10.8 s with every node up.

## One ladder

[`timing.rs`](../crates/protocol/src/timing.rs) has three chosen times and eight that follow from them. Their order is asserted when the crate is
compiled. A constant was replaced only by one that does the same job: four kinds of "how long a request waits" are now `REQUEST_TIMEOUT`, and
five ways of asking again slowly are `BACKOFF`. Some values moved a little to fit, and no scenario's limit did. With the client's share of the
work, the count fell to 63, new features included. What is left is mostly policy, such as how quickly to scale, and is no timeout.

They are constants and not flags. We found no cluster that wanted others, once the waits that span a round trip allowed for it: the failure
detector adds each peer's measured round trip, up to 150 ms, as elections and queues already did for syncs.

Counted again after Kafka's API and upgrades, there are 68 in the crates that had 141, and the two that have joined them. The services and the command line have 21 more, and were not in the first count.

The controller keeps its own view of liveness, since it judges by reports and speaks for the whole cluster. We tried having it heed its own node's failure detector, by dropping the reports of nodes that the detector calls down.
One cut link then moved partitions off a node that was well, whose reports were coming in through another voter: `a_node_that_only_the_controller_cannot_reach_keeps_its_partitions`. The detector speaks of one link, for
seconds. The controller needs to know of a node, for up to an hour, and its table is only the time of each report that it has to keep anyway. Its verdicts reach nodes through the
map, and the detector folds them into its one status. The autoscaler's watch for stalls is about load and not about nodes, so that stays too.

## Far is not slow

Cells brought a fault, which the first scenario missed and six seeds of it found. A node calls a peer slow at four times the median, and now most of its
peers are in its own zone. So with 24 nodes, one far node after another was quarantined. A peer in another zone is now compared with the others that are.
The controller used to excuse a zone only if all of it was accused, but with cells few of its nodes are timed from outside. It now goes by those that are.

## The 10.8 s wait was TCP's

In the simulator, with 80 ms between zones, no split, merge or roll held a write for more than 0.8 s (`far_zones.rs`, 24 runs). So we looked
below it. Nine real nodes ran in three network namespaces, joined by a small program that delays IP packets between TUN devices. They carried
20,000 records a second at 2 ms, and then the round trip became 80 ms. The machine was busy, and each row is one run.

| build | TCP | a node restarted first | longest wait | reshard wait p99 |
|---|---|---|---|---|
| `f1b8aec` | BBR | yes | 26.8 s | 9.0 s |
| new node | BBR | yes | 19.8 s | 1.8 s |
| new node | BBR | no | 33.3 s | 6.1 s |
| `f1b8aec` | Reno | yes | 0.99 s | 0.76 s |
| new node | Reno | yes | 0.88 s | 0.72 s |
| **new node, which avoids BBR** | BBR by default | yes | **0.97 s** | **0.61 s** |

BBR sizes its window by the least round trip of the last ten seconds. The stuck sockets still had 2.2 ms for that, a window of 11 to 18
segments, and up to 600 kB unsent. The restart had seemed to matter, and here it did not: any connection that has been busy will do.

The fault was not in our code, but the cure can be. A node now [changes its sockets from BBR](../crates/server/src/net/congestion.rs) to CUBIC, or to
Reno if it may not, and leaves any other choice alone. Dialling again when the round trip grows would have needed a new threshold. Clients keep their
machine's setting.

## Measured again, with nothing tuned

The same nine nodes and 20,000 records a second, on an idle machine of eight cores whose TCP is BBR, with every setting at its default. The clients were in one zone, and each run had eight splits and eight merges.
No record was lost, doubled or reordered, and no node was called slow. In one run, one node once called another down.

| 80 ms between zones | reshard wait p99 | longest pause | longest wait for an ack |
|---|---|---|---|
| from the start | 631, 627, 647 ms | 0.36 s | 0.95 s |
| from 2 ms, under load | 688, 647, 618 ms | 0.35 s | 0.90 s |
