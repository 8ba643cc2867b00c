# The simulator's checker lost track of a backup's partitions

**Found by** a random search: seed 1384 at 93efc624 said that a reshard was done, but that its child was unknown.

**Cause.** The fault was the checker's. A backup had been started beside its cluster, from one copied folder, one declared snapshot and one that was not declared.
The first two are a majority that may have lost its end, so the controller rightly made offsets jump. The checker counted only copied folders as a cause, and complained.
Where forks are allowed that complaint was swallowed, but it had already ended the reading of the map, so the partitions that were new in it were never seen.

**Fix.** A seal without cause no longer ends the reading, and no fork excuses it. A declared backup counts towards the majority.

That check had also been off in every run that puts a backup back. It is now on, and knows two more causes: an operator has let a halted controller go on, or a history that was left had ended or was resharding that partition.
Once an operator has asked for any forced seal, it is still off for the rest of that run.

**Test.** Every scenario of `histories.rs` and `late_nodes.rs`, and the random search, now run with it.
