# A leader applied its own removal, and panicked

**Found by** the random search, in 2 of 3,000 seeds. Scenario: `a_voter_is_elected_with_its_own_removal_in_its_log`.

**What happened.** A leader never proposes its own removal. But it proposes another's, dies, and that other is elected with
the entry in its log. It commits the entry, and `raft` refuses its next proposal.

**Not chosen.** Barring it from standing: it may be the only one with the entry, and then nobody can win. Stepping down at
once: idle followers trust a leader for as long as its node answers, and it could never stand again to tell them.

**Fix.** It goes on leading under the old membership, changes no members, and hands over. `raft` hears of the removal afterwards.

**The fix had a bug of its own.** Such a leader, once replaced, could ask for a handover for ever. Followers ignore a request from
an old term without a word. It stayed "leader", and its reports kept the cluster unhealthy. A leader whose handover times out now
sends a heartbeat, which does get an answer. One seed found that; there is no scenario for it.
