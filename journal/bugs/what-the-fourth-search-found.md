# What the fourth search found

Failures had become too rare to learn from: one in some 100,000 seeds. So we printed how long writes took to resume in every seed, and read
the traces of the slowest. About one seed in 1,500 took over 3 s of the five that P4 allows. Nearly all had one cause.

**A client tried bad homes one at a time, at about 1.25 s each.** Most of those homes already knew that they reached few others. But only a
node that reached nobody at all was left early. Now a node says whether it reaches a majority of the metadata group's voters, and tells its
clients as soon as it does not. A client whose work is stuck leaves such a node after 200 ms, for one that the node could not reach.
This replaces the rule for a node that is alone. Scenario: `most_entry_nodes_are_cut_off_from_the_few_nodes_that_matter`.

- While the metadata group is down, every node says that it is cut off. So a home that saves records keeps its client, every fourth home gets the
  usual time, and a strained node does not say it at all.
- We thought of sending clients to the voters, or to the stuck partition's replicas. Most of those are well, so that would bound the number of tries. But
  in a large cluster every client would end up on three nodes. We did not try it.

The rest were good homes that wasted their time.

**Probes were drawn blindly.** A home sent each probe to a random replica, and drew the one that was cut off seven times in a row. It now
asks last the node that has lately turned an errand away. The choice of a sealed file's holder had the same flaw, and is now the same code.
Scenario: `an_entry_node_reaches_one_follower_and_a_replica_that_is_cut_off_from_the_others`.

**A voter that could not reach the controller kept calls for a second, and then refused them.** Only a reshard's outcome went round by another
voter. Now everything does, once the voter has seen no leader for 400 ms. Scenario: `an_operators_entry_node_is_a_voter_that_cannot_reach_the_controller`.

**A home that reached no replica gave up.** It kept the write for a second, or refused it, though its neighbours could reach the leader. Answers already
went round a cut link. Now such a home hands the errand to any neighbour. Scenario: `an_entry_node_reaches_no_other_replica`.

**A home was judged only when a lane timed out**, and each refusal put that off by up to half a second. A refusal is now such a moment too.

## Three that might never have ended

**A deposed leader knew of no voter that was left.** The metadata group's leader was paused, and one of its followers was replaced. Then the other
follower was paused, and the old leader woke. The newcomer asked it for a trial vote. A leader answers that with a heartbeat to its followers, whose
answers would depose it. But one was silent, and the other had no seat. A leader now steps down when a candidate's log ends in a later term than its own.
Scenario: `a_deposed_leader_knows_of_no_voter_that_is_left`.

**Elections outran a crowded link.** Two replicas without a leader each took the other for the better informed, and passed every errand there and back.
Our own change above had just made them do it with calls too. That filled a narrow link, until a round trip took about 0.7 s. An election was tried again after
400 ms at most, so every vote came too late, and the queue stayed. An election now gets two of the link's latest round trips, as it already got
[time for its syncs](elections-outran-slow-disks.md). An errand is not passed back to its home, and a call goes round only from its own.
Scenario: `votes_take_half_a_second_to_come_back`.

That scenario still failed. Over so slow a link both followers stood before either heard of the other, granted each other's trial votes, and split the real
vote three times running. Now the one with the shorter log, or else the lower id, withdraws when it hears the other.

**One partition's entries stopped another's writes.** With a memory limit of 134 KiB, a follower took entries and was then cut off from their leader. It could
never learn that they were committed, so they stayed in memory. Its node said "busy" for the partitions that it led. [Followers had the same flaw](follower-full-of-uncommitted-entries.md).
While the disk has nothing to do, a partition with nothing in flight now takes one batch. Scenario: `a_leaders_memory_is_full_of_another_groups_entries`.

## After that

**One machine got two votes, a third time.** A voter's disk was wiped behind a cut link, and its successor joined within 0.4 s. The map said that the old voter was gone. But
the leader had not yet missed it, and a lost voter left first only if it had been missed. So the successor became a fourth voter beside it. The same machine's disk was lost again before the
removal was committed, and the metadata group never had a leader again. The map's word is now enough.
Scenario: `a_voter_is_wiped_and_replaced_before_its_silence_is_noticed`.
