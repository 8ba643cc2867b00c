# A merge's freeze was taken for the void one before it

**Found by** the random search, once in some 350,000 seeds, as a parent that was open after its seal. That breaks P3. No client had yet been given a wrong answer when the
check stopped the run. But the parent would have saved records beyond its end, and no reader would have been given them.
Scenario: `a_new_leader_goes_from_a_void_freeze_to_a_live_one_in_one_turn`.

A merge was rolled back, and the same two partitions were merged again. The first merge's `Freeze` arrived late, so the right parent's log had a freeze, a thaw and
the second merge's freeze. A follower restarted, knowing only that the first of these was committed. It was then elected.

Before each of a replica's turns, the node looks in its map and tells the replica whether its freeze is void. This one was. In that turn the replica applied the other two
entries and began to lead. It then acted on the answer, which was about the old freeze, and thawed the new one. The decider already had the new freeze's word, and sealed.

**Fix.** The answer was a yes or no. It is now the id of the intent that it is about.
