# Five replicas elected nobody, though a majority was linked

Writes waited for as long as the fault lasted. There were four causes. All have scenarios in `five_replicas.rs`, and mutants named `five: …`.

| showed when | cause | fix |
|---|---|---|
| A follower restarted, and its only link was to the leader. Or the longest log counted on such a member | A restarted replica did not vote until it had itself heard a majority | If its disk is [proved current](an-old-disk-voted.md), it settles for whoever answers, after 1.5 s |
| The others waited for a longer log that reached a majority only with a longer one still | It counted on a member that would never vote for it | A member that has just refused its pre-vote does not count |
| Two were dead, and the disk of a third took 600 ms | Each leader resigned, in case the dead could help another | A leader resigns only once that follower's sync has taken 2 s |
| The longest log was on a disk with no room at all | Its write was tried again and again, so it never seemed stalled | It says that it cannot lead |

Calling a replica stranded after 2 s without a leader would have closed the first two at once. It was not built, since a log whose owner is only slow to campaign is the last guard against a snapshot that includes memory.

**Cost.** A leader whose majority rests on a hung disk gives way up to 1.5 s later, and only where others that it cannot reach could do better.

**A fifth cause,** which the audit found. Only one member reached a majority, and it needed the vote of one whose log was longer. That one had been sent an entry just before the first was killed.
It reached nobody else, so it could neither lead nor vote, as in plain Raft. Now a replica that reaches no majority [sends a candidate what that lacks](../../crates/consensus/src/group/recovery/tail.rs), as one in doubt does.
Scenarios: `the_only_member_that_reaches_a_majority_…`.

**A sixth,** which a second reader found. The longer log did reach a majority, but only with a member whose disk was hung or full. So it passed nothing on, and could not win.
Now a replica that has had no leader for 0.4 s passes its tail on too, unless it and the candidate are a majority by themselves. So two voters of three behave as before. The message is the same, and so is the argument for its safety.
To count only members that have not stalled was tried first, and left the full disk waiting. `a_longer_log_reaches_a_majority_only_with_a_hung_disk` and `…_a_full_disk` fail without the fix.
It costs up to 256 kB for each pre-vote that is refused in a slow election among four or more. All scenarios and 1,000 fresh random seeds passed. Its author ran no real processes.
**A second reader** found it safe, by reading only: it changes when the append is sent, and not what is in it. The append ends the candidate's round of pre-votes, which costs one round for each 256 kB.
If the tail begins with a change of members the append is empty, so it can end every round in which it comes before the others' pre-votes. That was so before where the holder reached no majority. It has not been played.

**A seventh.** The candidate's log was not a prefix of the longer one, so nothing was sent. The tail now begins after the last entry that the two can share.
It is still an append that the leader of its term could have sent, and Raft checks it as one. The scenario is `a_log_of_a_later_term_reaches_a_majority_only_with_a_hung_disk`.

**An eighth.** A candidate that had begun a yet later term ignored that append. To overwrite its entry is unsafe if that term's leader has counted it. So a replica now remembers the last term in which it has heard anything but votes.
If that is no later than the tail's, it takes the tail and does not answer, as if it had had the append before those elections. The scenario is `a_log_of_a_later_term_is_taken_after_a_failed_election`.

**Left.** That term is not on disk, so after a restart the replica must assume its latest: `known_issue_a_log_of_a_later_term_is_not_taken_after_a_failed_election_and_a_restart`. To save it would add a sync to every election.
By reading, a tail that goes on with a change of members blocks too.

A replica that has lost power must still hear three sound members itself. Answers are not passed on.
