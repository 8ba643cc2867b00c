# The metadata group waited for ever for a learner

**Found by** the random search, once in some 17,000 seeds. Scenario: `only_the_learner_has_the_last_entry_when_the_power_fails`.

**What happened.** A leader sends an entry while its own disk is still writing. Only the *learner* gets it, a new member
that does not vote yet, and the voters restart. After a start, a replica votes for no log that is behind the best that it
has heard of. That is the learner's, and a learner could not stand. Every node was up, and nobody could be elected.

**Not chosen.** Ignoring learners' logs. A learner may have been promoted without knowing it, and may then hold the only other
copy of a committed entry.

**Fix.** A learner may stand, last of all. It needs a majority of the voters like anyone else. If it wins it hands over, as a
leader does that has applied its own removal.
