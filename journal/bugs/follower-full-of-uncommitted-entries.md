# A full follower refused the only entries that could empty it

**Found by** the random search, with a memory limit of 143 KiB. Scenario: `a_deposed_leader_is_full_of_entries_that_never_committed`.

A follower that is short of memory drops entries. But uncommitted entries leave memory only when later ones arrive, to commit or
replace them. If that follower is needed for the majority, the partition stops for good. At the default limit it would take some
hundreds of busy partitions changing leader at once.

**Fix.** A follower drops entries only while its disk has work to do, since only then will waiting free anything.
