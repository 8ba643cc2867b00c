# A follower stayed loyal to a leader that had resigned

**Found by** reading the code, and confirmed by `a_leader_that_has_resigned_is_still_in_reach_of_one_follower`.

Groups send no heartbeats. A follower trusts its leader for as long as the leader's node is in reach, and refuses
trial votes meanwhile. A leader that loses its majority resigns without a word.

Take five voters. E is dead, and A, the leader, can reach only B. A resigns, and does not stand, since it has no
majority. B, C and D are a majority and reach each other. But B still reaches A, so it refuses C and D for ever.

Three voters cannot get there: a leader that reaches one follower has a majority.

**Fix.** A follower that turns a candidate away asks its leader whether it still leads, and forgets it if not. A
farewell from the leader would have been one message less, but it can be lost, and then nothing repeats it. The
question is repeated for as long as anyone is standing.

**Again, with a leader that had left.** A later search found, once in some 100,000 seeds, a lagging metadata voter that kept asking a leader
which had since given up its seat. Nobody was there to answer, so it turned the only candidate away for ever. A node with no replica now says
that it does not lead. Scenario: `a_laggard_follows_a_leader_that_has_given_up_its_membership`.
