# Five flipped bits on three replicas were never repaired

**Found by** the audit (`rot-everywhere`, seed 3). The cluster never became healthy. One sealed file of 1,472 bytes was
damaged at bytes 443 and 493 on one node, 424 and 477 on the second, and 458 on the third.

A repair looked at two copies at a time, and tried the start of one with the end of the other. That needs all the
damage of one to come before all the damage of the other. Here every pair was interleaved, although each byte was
intact on two nodes.

A repair now keeps the different copies that it has seen of the region or footer that it is stuck at. From the third on, it
treats their bytewise majority as one more replica's answer, so the same checksums judge it, piece by piece. The cut
stays, since it needs only two copies. Trying every mix of two copies would also have repaired this file, but the
tries double with each differing byte.

Test: `interleaved_damage_on_every_replica_is_outvoted`.
