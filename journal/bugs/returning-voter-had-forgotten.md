# A former voter came back with no log, and two histories were committed

**Found by** the random search, in 1 of 10,000 seeds that were forced to eight nodes, as a ledger whose replicas disagreed. It is a breach of
safety with honest disks, and the metadata group was open to it too. Partitions were not, since their members never change. Scenarios:
`a_former_voter_returns_to_a_member_that_lags` and `the_same_with_a_disk_from_before_it_ever_voted`.

1. The voters are A, B and C. C lags. A and B replace B with D, and B deletes its log.
2. The map wants B again, so it makes an empty replica and waits to be called.
3. C calls first. It still has B as a voter, and B knows no better. B votes for it, and the two commit over what A and B had committed.

We had taken care that a node with an empty *disk* is a new node. We had not seen that giving up a *seat*, a place among the
voters, emptied a log under the same name.

**Fix.** A node that gives up its seat keeps the log, and so keeps its promises. That costs it a snapshot's worth of disk and memory. A disk
can still lose that log, so a node that takes a seat with no log is not trusted: if it is told that it is a voter, it must
hear every member. A true newcomer is a learner at that point, and is not held up.

**Not chosen.** The second rule alone. Two former voters that both came back empty would have heard each other, and been satisfied.
