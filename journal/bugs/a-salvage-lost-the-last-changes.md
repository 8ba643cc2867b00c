# A salvage lost the last changes to the map

**Found by** a reading of the code, after a salvage had lost a revocation.

**How it showed.** A credential was issued, and every node died at once. The restored cluster did not have it.

**Cause.** A salvage took each node's own copy of the map. A change is confirmed before any copy has it on disk, or any log says that it is committed.

**Fix.** A voter's list also has the map that all its log leads to, and that log's last entry. The restore takes the best of those that go on from the newest committed map, as the next leader would.
To list that map in place of the node's own would let a deposed leader's longer log win, and the sound folders would then count as another history's.

**Cost.** A second map in such a list. Release 0.3 could not read it, so it needs version 5. A change that was never confirmed may be kept, as after any election.

**Test.** `any_change_just_before_every_node_dies_is_salvaged`.
