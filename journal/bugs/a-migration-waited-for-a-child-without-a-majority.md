# A migration's writes waited for a child that had no majority

**Found by** the simulator's random search, with `--exactly-once` and seed 2034.

**How it showed.** After a migration, a partition with a working majority took no writes for over 5 s.

**Cause.** It took none until it was resharded, and its child had one replica on a stalled disk and one behind a cut link. Both answered the roll call, so the attempt could last 10 s. That wait is free only while the parent takes writes.

**Fix.** The controller ends such an attempt after a second, if a child has a node that is not fit and there are enough that are. Without the roll call altogether, a migration on disks that are all slow could abort for ever.

**Cost.** None outside a migration.

**Test.** `a_migrations_roll_does_not_wait_for_children_on_stalled_disks`.
