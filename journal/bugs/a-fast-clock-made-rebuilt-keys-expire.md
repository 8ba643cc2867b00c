# A fast clock made rebuilt keys expire

**Found by** a reader of [the fix for a slow clock](a-slow-clock-made-rebuilt-keys-expire.md). A stream had `--key-expiry`, and an object's table was damaged. One of three new nodes had a clock that was an hour fast, and that node did the restore.
A resend of a reading that was seconds old was stored again. A store of release 0.2 has no tables, so it would need no damage.

**Cause.** The rebuilding counted the expiry back from when the heir opened, and a restore dates that by one node's clock.

**Fix.** It counts from the steady time if that is earlier, as a key table does. A map from release 0.2 has none at first, so the reading of records waits until it has begun.

**Tests.** `a_rebuilt_key_does_not_expire_because_one_clock_of_the_restored_cluster_is_fast` fails without it. The first try kept every key while there was no steady time, which brought expired keys back from a store of release 0.2.
`a_key_that_had_expired_is_not_rebuilt` is new, and failed on that.

**Cost.** The steady time falls behind at each outage and election. So a key that had expired by less than all of those together is brought back, and its van cannot begin again for one more expiry.
After a restore from release 0.2, a stream with `--key-expiry` takes no writes until the nodes have compared their clocks.

**A second reader** tried a store of release 0.2 with one clock fast and another node dead, so that two clocks must begin the steady time. It takes the earlier, and no key was lost: `a_fast_clock_and_a_dead_node_cost_no_key_after_a_restore_from_the_last_release`.
The same reading found that [a rebuilding missed keys if its object was uploaded again](a-lost-objects-footer-hid-its-successor.md#a-second-reader-records-were-skipped).
