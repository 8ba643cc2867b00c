# Two copies of a folder could both count

**Showed** only in the documents, as two exceptions: a copy made beneath the file system with the same address, and a group of one replica.

**Cause.** The first looked like an honest restart. The second has no member that could fence either copy.

**Fix.** A copy on another machine has [no proof](an-old-disk-voted.md), so it must hear the other members, and takes them from its rival. On the same machine it finds the count of writes locked, or ahead of it.
A sole replica that has no proof and shows a sign of being a copy waits for [`node give-up`](one-lost-disk-ended-a-cluster.md).

**Tests.** `a_copy_of_a_sole_replica_does_not_count_beside_its_original`, `a_copy_without_any_sign_makes_no_majority_with_one_member`, and `a_copy_leaves_the_tally_to_its_original`.

**Cost.** A sole replica that is moved to another machine needs the command, and its offsets jump: `a_sole_replica_that_has_moved_goes_on_at_the_operators_word`.

**Left.** A sole replica that is copied beneath the file system, and keeps its address, has the same disk and inputs as one that has lost power. A copy that includes the machine's memory is the same as a restart.

**A second reader** showed what is left, as a `known_issue_…` scenario in `doubt_left.rs`.

**Why it has no fix.** The original must go on when it reaches no other node, and so must a sole replica that has lost power. The copy is that second case, input for input. Having it wait for the metadata group
would not stop an original that is cut off from that group, and a cluster of one node has nobody to ask. A mark of the machine would be a sign, but those that a copy of the disk does not take along either
need root to read (the firmware's id) or change at an ordinary restart of a container (network addresses).
