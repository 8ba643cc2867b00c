# A reader shunned healthy holders

**Found by** seed 7400025: a consumer lacked a write, though most of the partition's holders were well.

**Cause.** A client remembers for 60 s that a node has called itself slow. It followed a hint only to a leader with nothing against it.
Once every holder had been slow for a moment, the reader stayed with a follower that gave it nothing.

**Fix.** A feed that is known to be owed records [follows the hint](../../crates/client/src/machine/read/feed.rs) unless the leader scores worse than its holder.

**Not chosen.** A shorter memory would send readers back to a node that is still slow. To follow every hint would move readers that lack nothing onto a slow leader.

**Tests.** `a_reader_that_is_owed_records_goes_to_a_leader_that_was_once_as_slow_as_its_holder`, and the seed.
