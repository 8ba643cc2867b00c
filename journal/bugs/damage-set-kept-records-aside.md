# Damage set kept records aside

**How it showed.** A sealed file that a forced seal had kept lost its footer and some records. All that was intact of it was set aside, and the documented replay would have stored it twice.
So were the kept records of a damaged chunk in which the seal, or a fork, fell.

**Cause.** What is left of a damaged chunk has offsets, and no entries. It was set aside whole, since to leave out all below the kept ending would delete records that had lost their place to a fork.

**Fix.** Where the offset is known at which the two part, it is used: the ending's, if the log has that entry, or the one that a comparison found.
Otherwise records below the ending go to `unchecked-P`. Once the node has the kept file whole, it [looks each line up there](../../crates/storage/src/store/unchecked.rs), sets aside those that are missing, and deletes the rest.
A node that is not to hold the file keeps the lines, and `status` tells them from those that are set aside.

**Tests,** which fail without it: `the_kept_file_is_not_set_aside_if_its_footer_and_some_records_are_damaged`, which was expected to fail, `what_is_kept_of_a_damaged_chunk_is_not_set_aside`,
`what_a_damaged_file_has_lost_to_a_fork_is_set_aside_once_the_kept_file_is_here` and `the_records_of_a_damaged_chunk_in_which_a_log_parts_from_the_kept_one_wait_to_be_checked`.
`a_file_is_not_taken_for_the_kept_one_because_all_that_follows_that_is_damaged` had asserted that the 1,800 kept records were set aside with the others. It now asserts that just those are unchecked.

**Cost.** A new kind of file, which release 0.2 leaves alone, and one more reading of the sealed file.

**A second reader** found that the check deleted a last line which had lost its end, without looking it up: `an_unchecked_line_that_has_lost_its_end_is_not_deleted`, which fails without the fix.
A crash or a full disk at any step of the check lost and doubled nothing, and nor did a sealed file that was damaged or was another. A scenario now shows that a running node does the check.
What a node says when it was given up named only its `set-aside` files, and `status` called unchecked records "probably in the log", though a fork may have taken them all. Both are reworded.
The simulator would have called a node that keeps such a file unhealthy. The audit damages no file before it reads what is set aside, so it still demands every record there.
The changed test is as strict as before: it fails if the file is taken for the kept one, and now names each record that is in doubt.

**Another reader,** by reading only, found no fault in those fixes. The simulator's health check now passes over any `unchecked` file, even on a node that could check it. That is as strict as when those lines were set aside,
but no search would notice a check that never runs. Only `a_kept_file_that_is_cut_short_leaves_nothing_set_aside_or_unchecked_once_it_is_repaired` and the store's own tests would.
