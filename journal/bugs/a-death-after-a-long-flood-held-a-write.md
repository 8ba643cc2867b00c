# A death after a long flood of unequal disks held a small write

**How it showed.** [The run of all mutants](../mutants.md#the-run-of-499) plays more seeds than `scripts/test` does. On seed 18 of `a_node_dies_after_a_long_flood_of_unequal_disks`, a small write waited 5.14 s after the death. No record was wrong.

**Cause.** The failover was over in three seconds. Then the controller moved two leaders for balance, in partitions that had just lost a replica. One of them had no leader for over 3 s, and the resend took two more.
The controller already left partitions with slow syncs alone, but a narrow disk's last sync can be quick.

**Fix.** No leader is moved for balance while one of its partition's replicas is overloaded and one is away, unfit or newly back. Leaders still leave unfit nodes.

**Test.** `a_small_write_does_not_wait_for_leaders_to_be_evened_out_after_a_death` is the known issue's script from the same seed. It waits 5.14 s without the rule, and 2.75 s with it. On the next eleven seeds it waits under 2 s.

**What failed.** We first moved no leader to a node that says that it is overloaded. The seed passed, but only because the timing had changed, and leaders were still moved throughout the flood. One that leads little is seldom held back, and so seldom says so.

**Cost.** In an overload, a dead node's leaderships stay where the elections put them until it is back or replaced. A partition that has all its replicas can still have its leader moved in a flood.

**A second reader** found nothing. The rule only withholds a move, and never one from an unfit node. Ten more seeds passed, from the thirtieth on.
