# Five seeds on which a write, a client or a merge waited

**Seen** in [the run of 417 mutants](../mutants.md#the-run-of-417), which plays more seeds than `scripts/test`. Their tests passed whether or not the bug showed. Each still showed, and each was traced.

| what waited | cause | fix | test |
|---|---|---|---|
| a quiet stream, beside a flood of 128 partitions | Partitions shared the disk equally, so the flood had 128 shares, and 40 kB a second was more than the quiet stream's three. | Streams take turns, and a stream's partitions share its turns. | `a_quiet_stream_has_as_many_turns_as_a_flooded_one`, `a_stream_gets_no_more_for_having_many_partitions` |
| a light write, after a death in a flood of slow syncs | Its client left each living node after a second without a saved record, and then dialled the dead one again. Every move begins with a probe, which takes a commit. | A node that has just failed the client is passed over if the entry node does not vouch for it either. A leader's answer to a probe doubles the client's patience, as a saved record does. | `a_gateway_does_not_go_back_to_the_dead_node_in_a_flood_of_slow_syncs`, and one in `directory.rs` |
| the same, in a fleet's flood of narrow disks | The same moves. The client left each node before its resend was saved. | The patience. Passing the dead node over was not enough. It is now rarer, but still open. | `a_gateway_stays_with_a_node_whose_leaders_answer_in_a_fleets_flood` |
| the clients of one node in a cut-off third of 120 | Exactly half of its 48 witnesses were on its own side, so it never knew. | With 20 to 24 of 48 lost it asks 192. And it asks 48 as soon as one of its first twelve is lost. | `a_node_whose_witnesses_are_evenly_divided_asks_more` |
| a merge, which was rolled back | One large batch put the rows that were left far beyond their last low, and only a new low was progress. | A piece that gains while writes wait for it is progress too. | `a_merge_is_not_rolled_back_while_its_pieces_work_off_a_large_batch` |

**Cost.** A flooded stream of many partitions gets no more of a busy disk than one of few. A client can stay a second longer with an entry node that reaches only some leaders.
While most voters are out of reach, a node pings more witnesses.

**What failed.** To have acks say that a node is overloaded while its disk is behind makes clients three times as patient. It also shrinks their windows: a flood saved too little on one seed, and a write still waited 5.4 s on another.

**Left,** and since traced: [the fleet](a-light-write-was-refused-for-its-company.md) and [the merge](a-merge-waited-for-batch-after-batch.md). The fleet's flood still failed on a later seed, after ten minutes of seeds that passed. With 128 gateways it fails on the third, and with 256 on the second: `known_issue_a_death_in_a_large_fleets_flood_can_hold_a_small_write`.
Those were not traced. After the election the light caller has a backlog, and may no longer be the lightest, or lie beyond the 1,024 batches that a leader looks through. The cure would be a fair queue of callers in each partition.
With syncs of 300 ms there is little to spare: on 15 seeds a write from before the death waited up to 4.1 s after it.
The merge takes about 12 s with the test's small pieces, and on one seed of fourteen over 15. That has [since been fixed](a-merge-waited-for-batch-after-batch.md).
Both tests go on through the seeds until one fails, so a change of timing does not make them pass.

**A second reading** found no fault in these fixes. The turns choose only which partition has room, so they cannot reorder one's records. A leader's answer doubles a client's patience and no more.
Merges under endless writes ended on syncs of 150 ms, in 37 s at most. On 400 and 700 ms they were rolled back within 18 s. Of 20 seeds on 50 ms none was rolled back, and two took over 15 s.
The merge's test had stopped checking that every write is saved and every row handed on, and does so again. The known issue's test no longer takes a rollback for its own bug.
Both known issues' tests also failed as expected from later seeds, four or five times each.
