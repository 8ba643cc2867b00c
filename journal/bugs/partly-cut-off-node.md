# A node that was only partly cut off stopped writes

**Found by** the random search, in 4 of 5,000 seeds, once it left such nodes outside the healed majority. Scenario:
`restarted_voters_can_hear_a_longer_log_that_cannot_be_elected`, for the second cause only.

1. **A replica without a leader held writes for an election that was not coming.** The others had a leader that it could not
   reach. After 0.4 s without one it now passes writes to another replica, or turns them away so that the relay tries another.
2. **Restarted voters deferred to a log that could not win.** With five replicas, one can have the longest log, be heard by a
   restarted voter, and reach no majority. An answer now says so, and does not count. That changes nothing for a disk under
   suspicion, nor with three replicas, where whoever can answer reaches a majority.
3. **The one replica that could win trusted a leader that had resigned.** It checks on its leader when it is asked for a vote,
   but restarted voters that are behind ask for none. Their inquiries now make it check too.

The next 4,000 seeds found two more.

4. **Answers and signals had only the direct road.** A write reached the leader by way of a follower, and the answer could not
   get back to the client's node. A sealed parent reached no replica of its child that knew the leader. Both now go by way of
   a random other node when the link is known to be down. That replaced an earlier fix, in which followers passed signals on.
   One seed in the next 20,000 had two such nodes with no neighbour in common, so a message may make two detours.
5. **A demoted replica had the longest log**, and could not hear every member, so could never stand. That counts as the second case.

A node whose **disk has stalled** did the same harm as in the second case, in 11 of 2,500 seeds, once the search left those outside
the majority too. It answers, has the longest log, and cannot write its own vote. After a second's stall it now says that it cannot win.
This one does cost something with three replicas: in the one rollback that cannot be detected, a stalled holder counts as out of reach.

With five replicas the two can combine: a leader reaches only a stalled follower and one other, and so holds a majority that cannot
commit. It now steps down, if the rest could do without it.
And followers that are themselves marked slow now depose a leader that has stalled outright.

A producer that dials leaders **directly** could stay with one that had been cut off from the rest of its group. That node kept answering
"unavailable", so nothing timed out, and moving home changed nothing. Such an answer now sends the partition's writes through the home again.
It showed once in 200,000 seeds. The seed passed with that change. Two tries at a scenario did not fail without it, so there is none.
