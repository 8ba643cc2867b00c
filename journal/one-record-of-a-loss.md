# One record of a loss

## The problem

Of 80 recent bugs, picked at random and model-labelled, 22 came where a loss, a move or a restore met a feature. Each cause wrote its own facts into the map: eleven fields in five structs, through nine functions.
Nothing said which facts a new cause must write, or which causes a new feature must heed. Some features borrowed another's fact because it was nearly right.

## The design

Every cause appends a [`Discontinuity`](../crates/control/src/map/recovery/discontinuities/mod.rs) to one list: what happened, where, and whether the records are intact, in doubt or lost.
Six features each fold the list with one exhaustive match, and answer their own questions from that. The result is not stored: it is worked out again whenever a map is decoded.

An operator's word is no discontinuity. It notes how many there had been, so `accept-torn-transactions` and `group admit` hold until a later number, and no cause has to remember to undo them.

### Keeping it bounded

Some effects must last for ever, and a restore makes an entry for each open partition.

| option | |
|---|---|
| drop an entry once later ones cover its hashes | Each feature would need its own rule for *covers*: transactions want the last eight gaps, and producers the highest date, which need not be the last. Old maps' facts would have to become invented entries |
| keep only the effects, and no list | It behaves the same, and is smaller. But the facts are then stored apart again, and a mended rule cannot be applied to a loss that has already happened |
| **the last 256, and the stored effects of all earlier ones** | Chosen. It is a log with a snapshot. An old map's facts are exactly such a snapshot, so they convert without a guess |

The first two were weighed, and not built. A deleted stream's entries leave at once, after what they mean for coordinators has gone into the snapshot.

### Old entries

They replay by appending too. Where an older version meant something else, that is in the entry, so no feature looks at a version:

| before version | difference | in the entry |
|---|---|---|
| 3 | A forced seal only forgot producers | its own cause, `UnguardedSeal` |
| 5 | A move made an earlier loss look recent | its own cause, `ClusterMovedUndated` |
| 5 | A move that inherited a loss tore its topic again | it is listed as a forced seal |
| 5 | A tear was not dated | its fence is zero |

## The comparison

Commit 7a3843e3 has both the list and the former facts, and debug builds compare them after every change of every node's map, and after each restore. They agreed at the first run, in 341 scenarios of losses, moves, transactions and migrations from recorded disks. The next commit deleted the former facts.
One thing was changed to agree. A restore dated its tears by the old cluster's version, and now goes by the new one's. No coordinator can tell, since all of theirs begin above that fence.

The change adds about 680 lines of product code, where the estimate had been 1,000 fewer. The facts themselves were small. Most of what knows about losses is the work of surviving one, and that stays.

## What it found

Writing each feature's match meant giving a reason for every arm. Two did not hold.

| pair | wrong answer | cause | test |
|---|---|---|---|
| give-up and producers | In hashes that had had a loss, and then history given up, a move left the readings in flight `unknown` | Producers borrowed the keys' fact, which covers every partition that was open at the give-up. They need only the partition that was cut. | `a_move_after_a_gap_stores_the_readings_that_are_in_flight` |
| give-up and checkpoints | If compaction had emptied the partition after a gap, retention took the gap's warning away, and a reader from before it went on in silence | Only an heir counted as following a gap | `a_checkpoint_before_a_gap_expires_with_the_emptied_partition_that_follows_it` |

## The pairs

[`scenarios/discontinuities.rs`](../crates/sim/tests/scenarios/discontinuities.rs) plays nine mishaps with six features, on one seed each. All 54 take about 15 seconds of processor time.
A new `Disruption` does not compile until a mishap plays it, and a new mishap or `Feature` does not until every expectation is written. The two causes that only old entries have are tested on the map alone.

A wrong guess: removing a file from a copy of each folder was meant to play a give-up alone, but nodes take copied folders for a move. The `unknown` that this gave was taken for a bug, though a move settles only numbered records. Looking for its cause led to the first one above.

## What is left

- Whether an heir is *lossless*, and its waivers, are still the heir's own state. They decide what is appended, and so cannot be derived from it.
- Partitions and coordinators keep their own consequences in their own logs, such as a slot's jumps. The list says when they must act.
- No command prints the list.

## Through the real gateway

`tidelog-sim --mileage` sends numbered readings through Kafka's protocol, with retention, compaction, a move or a backup. 300 seeds of its final form found nothing.
In 1,000 seeds of its first form, four never became healthy, since its operator gave up only one node's writes after a backup. They pass now that it asks for each node's.
That form also missed a rule that was taken out on purpose, since it told the vans of the loss at once. They now find out by being refused, and the second seed shows the missing rule.
