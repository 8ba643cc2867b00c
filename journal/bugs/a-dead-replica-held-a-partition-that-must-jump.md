# A dead replica held a partition that had to jump, and nothing said what to do

**Found by** a tester, after `node give-up` had let snapshots go on beside a running node.

**How it showed.** One node was dead. Its partitions could be neither read nor written, `status` named no remedy, and `node give-up` of that node said that no group waited for it.

**Cause.** A partition that must jump has no running replicas, and only running replicas said what they waited for.

**Fix.** Each node that is to hold such a partition now says so for it. So `status` names the node and the command, and the controller forces the seal once that node has been given up.

**Test.** `a_partition_that_must_jump_goes_on_once_its_dead_replica_is_given_up`.

**Cost.** None.
