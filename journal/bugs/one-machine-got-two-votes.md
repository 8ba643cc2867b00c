# One machine got two of three votes

**Found by** the random search. Scenario: `one_voter_is_wiped_while_another_drains`.

One voter was draining, and another came back with an empty disk. The controller replaced the first unfit voter in its list, which
was the draining one, and gave its place to the wiped node, which had a new id. The voters were then one good node, the
wiped node's dead old id, and its successor on the same machine. The next fault on that machine ended the group.

**Fix.** A voter that is gone is replaced before one that is draining.
