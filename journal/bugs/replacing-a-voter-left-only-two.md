# Replacing a voter that was down left only two, and one of those was wiped

**Found by** the random search, in about 1 of 20,000 seeds. The metadata group never had a leader again. Scenario:
`a_voter_is_wiped_while_one_that_is_down_is_being_replaced`.

A voter that was down was removed before its replacement was promoted, so that no step needed more nodes than the last. For one
commit there were two voters. One of them lost its disk just then. The first came back, and no longer counted.

| order | ends the group | |
|---|---|---|
| remove, then promote | the loss of either remaining voter | what we had |
| promote, then remove | the loss of any one, *and* the first never coming back | bad if the first was wiped: its machine may hold the newcomer too |
| joint consensus | neither | not tried: a much larger change |

**Fix.** A voter whose disk is known to be gone still leaves first. Any other leaves after its replacement votes. So no single lost
disk can end the group. The price is that the newcomer has to stay up for that one commit.

**The fix had a gap**, which a later search found. The list of voters that were gone was made only when the map changed. A node that had just
started made it before replaying its log, and so from an old set of voters. Elected at once, it promoted a newcomer beside the wiped voter of
the same machine. That machine was wiped again, and two of four votes were lost for good. The leader now asks the map at each step.
Scenario: `a_leader_that_has_just_started_replaces_a_wiped_voter`.
