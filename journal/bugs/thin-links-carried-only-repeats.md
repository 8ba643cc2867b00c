# Thin links between nodes carried only repeats

**Seen** by a review, on real processes whose links were narrowed with `tc`.
1. A record of 1 MB never crossed a link of 4 Mbit/s, and nor did anything after it. With every link at 2 Mbit/s it was never saved.
2. With 40 Mbit/s offered to links of 20, nothing at all was acknowledged for 10 to 12 s at a time.

**Causes.** Every limit ran from when a message was queued, and none from the last progress.
- A peer was heard only by whole frames. One that was busy with a long frame was called down after 0.7 s and disconnected after 1.5 s, and the frame began again.
- A connection was given all that there was, up to tens of megabytes. Pings, votes and other groups' entries waited behind it.
- A leader that was probing a follower repeated its entry while the first copy still waited.

**Fix.**
- Bytes count as a sign of life, and their receiver says that it hears them: `arrival.rs`.
- A connection is given only as many records as it has taken in the last 0.1 to 0.2 s, or 128 kB. The rest wait in a fair queue, with a lane for each group and for each partition's
  requests: [`lanes.rs`](../../crates/node/src/transport/lanes.rs). Other messages pass them. `TCP_NOTSENT_LOWAT` keeps the kernel from making a second queue.
- An append is not sent again while its first copy waits. A node whose lane of requests is half a second long tells producers to slow down.

No format changes. The simulator's long frames now arrive in parts, and it can narrow single links.

**A trap on the way.** If bytes are life, a leader whose link only trickles is never lost. So a peer whose frame has taken 0.7 s counts as lagging, and is deposed. But on links that
are all thin, every leader would then be deposed in turn. So the frame must also have taken twice as long as any other peer's has in the last 30 s.

**Tests.** `sim/tests/scenarios/thin_links.rs`. On real processes the record is now saved in 11 s at 2 Mbit/s, and the longest silence under that overload is 0.8 s.

**Cost.** A burst on an idle link leaves in steps that double from 128 kB, a turn for each. One frame is still indivisible, so whatever shares a link with a large record waits
until that has crossed. On links that are all thin, a large record may cost a change of leader, and so cross twice.

## What a second reader found

The test of overload passed on its three seeds, and failed on several of the next thirty. These were the causes, and two more were found beside them.

| what happened | cause | fix |
|---|---|---|
| Nothing of a flood was saved for 5 s, though the link was full of it | A producer whose batch had been refused as busy sent a probe, and then went on from where it was. All of that crossed the link only to meet the gap, and kept the lane so long that the resend was refused too | **None.** We had it send no more until it heard where to go on from, as Kafka's writer does. That cured this, but `a_node_dies_while_a_few_partitions_on_slow_syncs_are_flooded` then failed, so it was undone. `known_issue_a_record_is_sent_behind_a_batch_that_met_a_full_queue` shows it |
| A light writer waited 6 to 11 s | The controller moved a leader for balance. The election took longer than the old leader waited, so that one wrote on, and the successor lost | No leader is moved for balance to a peer whose round trips have been 250 ms late within 3 s |
| The same | A round trip of two large frames counted as lag, so followers tried to depose a leader that was serving well, across the same full links | While large frames arrive from a peer, each within 1.4 s, that is its limit, and not 0.7 s |
| Two leaders whose links began to trickle together both stayed | Each one's long frame excused the other's | Only a peer that was slow before the frame began excuses it, and none in the same other zone |
| Five replicas elected nobody while a link was full | The [last entries that a candidate needed](five-replicas-elected-nobody.md) waited in a lane, which the refusal that follows them emptied | They wait in no lane |

The first three showed in `overload_on_thin_links_only_slows_the_flood_down` on more seeds, and the second and third share a unit test. The others have scenarios of their own, and each has a mutant.
We first allowed a full link 2.1 s. That was worse than 0.7 s, since a leader with the only full links then stayed.

**Cost.** Leaders are not evened out across links that are congested. A leader whose full link has round trips of 0.7 to 1.4 s stays until the controller finds it slow.

**Left.** With 5 MB/s offered to links of 4 Mbit/s, a light writer still waits over 5 s in some runs (two of sixty, with the change that was undone). Each frame of 256 kB takes half a second, and an election needs many in a row.
Only frames that can be interleaved would cure that. `known_issue_a_flood_of_thin_links_can_hold_a_light_writer_for_over_five_seconds` shows it.

We traced seed 8, which waits 5.4 s. As the flood begins, the light write is at a leader whose links are full of large frames. That leader is found slow and deposed after 3.3 s, and the election and the resend take two more.
Three seeds of the first twenty fail. To cut a producer's batches to a sixteenth of its window left three of twenty. With batches, requests, entries and appends all cut from 256 kB to 64, none of forty failed.
But a partition has only so many entries in flight, so `a_node_dies_while_a_few_partitions_on_slow_syncs_are_flooded` then saved 23 MiB where it had saved 53, and failed. Neither was kept.

If a second node's links began to trickle later than a first's, the first excused it, and its large record took as long as it needed to cross. Frames alone do not tell that from links that are all thin,
where deposing each leader in turn would save nothing at all.

## A second leader that trickles: three attempts, and a fourth

| a peer that has not been slow before is excused | a second leader | a megabyte over links that are all 1 Mbit/s |
|---|---|---|
| by any other slow peer | stays | 26 s at worst, in 180 runs |
| only by two others | is replaced on 60 seeds | over 40 s on some seeds, as each replica is deposed in turn |
| by none | is replaced | the same, on more |
| unless a large frame has since come quickly from another | stays, if a follower has seen no such frame, as at seed 12 | passes on 60 seeds |

None was kept. A follower has to know how wide its other links are, and nothing tells it while they are idle.

So it now measures that. When a peer is excused, it times 64 kB of padding to a third, and the excuse lasts no more than 32 times that.
Test: `a_second_leader_whose_links_trickle_is_not_excused_by_the_first`, which was expected to fail. It and the tests of links that are all thin passed on 20 seeds each. It was not tried on real processes.

**Cost.** Two new messages, from cluster version 3 on. A node sends the padding at most once in 30 s, and on a link of 1 Mbit/s it takes half a second.
A shaper that lets 64 kB through in a burst makes a thin link look wide. So a timing counts against one peer only, and a third leader that trickles can be excused until the next: `known_issue_a_third_leader_whose_links_trickle_is_excused_for_a_while`.
A second reader found that this test showed it on only two seeds in over a hundred, so that a change of timing could have made it pass. It now sends each leader one record, and shows it on six of eight.

## Handing over on congested links

Only a partition's leader stays for congestion. The controller hands over when it cannot use the object store, and that is not for balance, so it is no longer dropped. That has no test.
`leaders_are_not_moved_for_balance_over_congested_links` tests the rule itself, which no test had reached.

## Since then

Votes have [a connection of their own](../quick-failover.md). The padding and the excuses are gone, and their scenarios pass without them.
