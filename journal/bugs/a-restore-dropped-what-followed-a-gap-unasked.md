# A restore dropped all that followed a lost partition, unasked

**Found by** the audit, and left as a known issue until a review of bfbccf96 asked for a refusal.

**How it showed.** A sealed partition lost its only holder before its upload, and the cluster went on for days. A plain `init --restore` emptied every later partition of those hashes,
though the store had their objects. It listed the loss only once it had claimed the store, which cannot be taken back.

**Cause.** The choice between a prefix and a gap had a default, and that was the one which loses more.

**Fix.** The restore works out both results. If they differ, it is refused before anything is written, with the number of records at stake in each stream. The operator then says `--accept-gaps`
or `--drop-after-gaps`. It does not guess whether the partition was lost for good or only late.

**Test.** `a_restore_keeps_a_prefix_though_a_partition_seems_to_have_lost_every_copy`, and `a_partition_whose_holder_has_just_died_is_given_up_or_restored_past` on real processes.

**Cost.** One new request, and one flag. A script that must never stop gives one of the two flags, as the audit now does. A program of release 0.2 has neither, so in that case it takes this one.
A node that restores holds two more copies of the map for a moment.
