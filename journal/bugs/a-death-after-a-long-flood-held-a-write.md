# A death after a long flood of unequal disks held a small write

**Open. No fix has been tried.**

**How it showed.** [The run of all mutants](../mutants.md#the-run-of-499) plays more seeds than `scripts/test` does. On seed 18 of `a_node_dies_after_a_long_flood_of_unequal_disks`, a small write waited 5.14 s after the death. The eighteen seeds before it pass. No record was wrong.

**Cause.** Not traced.

**Test.** `known_issue_a_death_after_a_long_flood_of_unequal_disks_can_hold_a_small_write` plays the same script from that seed, and is expected to fail.
