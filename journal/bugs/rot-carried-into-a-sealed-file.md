# A seal carried a flipped bit along, unseen

**Found by** the audit (`damage-to-open-partitions`). It flipped a bit in the open segments of running nodes and rolled
the partitions. Nine seconds later the cluster was healthy, and the replicas' sealed files differed.

A seal appends a footer and renames the segment. It takes the chunks' checksums from the log and reads nothing, so the
damage stays detectable and no reader got a wrong byte. But nobody looked until the next round of scrubbing.

Reading the segment as part of the seal would make a node read every byte that it writes. Instead a file that has just
been sealed is read at once, on an allowance of its own: 128 MiB, refilled at 2 MiB a second. A quiet node thereby
checks every file as it seals it. A busy one checks some, and the rest wait for the round. `healthy` does not wait for
this, or it would flicker with every reshard. So it means "no damage is known", not "there is none".

Scenario: `a_segment_rots_just_before_it_is_sealed`.
