# A deletion that the checks excused hid later partitions from them

**Found by** the simulator's random search, with `--exactly-once` and seed 12002781 of 319aca7b. It was the checks' error.

**How it showed.** "A reshard was done, but its child is reserved", in a backup that ran beside its cluster. The child was open, in the map and on all its replicas.

**Cause.** The backup deleted a partition for a `DeleteRecords` from before it was taken, of which its checks had not heard. Such a finding is excused where forks are allowed.
But it also ended the pass over the map, every time, so the checks learnt nothing more of any partition with a higher id.

**Fix.** The pass goes over every partition, and then reports the first finding. Nothing more is excused, and runs with forks see more than they did.

**Cost.** None to the product.

**Test.** `the_checks_follow_a_backups_map_past_a_deletion_that_they_excuse`. It plays that seed, so a change of timing can hide the case.
