# A restore emptied all that followed a lost partition

**How it showed.** A sealed partition lost its only holder before its upload. The cluster went on, and uploaded its descendants. A restore then emptied them all, though the store had them, even after a salvage.

**Cause.** A restore kept a prefix of each key at any price. That is cheap when an upload is a few seconds late, and has no bound when it will never come.

**Fix.** With `--accept-gaps`, a restore gives up such a partition alone, as `partition force-seal` would have, and lists it. At first it did so [by itself](a-restore-left-a-gap-that-nobody-had-accepted.md).
An empty partition without an object no longer cuts anything off either. One that had just been given up did.

The descendants' tables still count the lost records, and nobody knows which numbers those had. So the map notes the hashes, and an heir keeps only each key's last number there: the next is stored, and any earlier one
is `unknown`. Slots keep their offsets, and consumers step over the gap.

`partition force-seal` had that fault already: a resend of a reading that it had given up was answered `saved`. Each open descendant now notes the gap in its log, once, and holds its writes and reshards for that round:
`no_number_in_a_partition_that_is_given_up_is_called_saved`. A leader does so when its own map shows the gap.

**Tests** are in `given_up_history.rs`: `a_restore_keeps_what_follows_a_partition_that_had_lost_every_copy`, `after_a_restore_no_number_in_a_gap_is_called_saved_and_none_is_stored_twice`, one of a topic, and one of a
partition that has just been given up. The simulator's checks allow a gap only where an operator has accepted it.

**Cost.** Those keys have a gap, and a van cannot fill it by sending again. A resend of a record that is kept is `unknown` too. The note needs cluster version 3.

**Rejected.** Always keeping every object that the store has. Children are often uploaded a moment before their parents, so most restores would leave gaps, to save a few seconds of records that vans can send again after a prefix.
`a_restore_keeps_a_prefix_if_a_child_was_uploaded_before_a_parent_whose_holder_was_well` holds that.
