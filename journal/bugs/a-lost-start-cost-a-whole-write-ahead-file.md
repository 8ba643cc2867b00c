# A lost start cost a whole write-ahead file

**How it showed.** A second reader tried the rule that [disowns a nameless file in a named run](foreign-files-passed-for-ours.md). A node of release 0.2 was started on this build, saved two entries, and lost the one write that recorded that start.
The next start took one of its own files for another node's: 3 of 9 saved entries were left in one case, and 96 of 108 in another. With zeros over that write it disowned a file at 45 of 47 lengths of the log.
The rule's author had known of this only for a node that goes back to 0.2. An ordinary upgrade was enough. The file was kept as an orphan, which nothing reads, so a sole replica lost its records.

**Cause.** Without that write, two runs look like one. A gap was to excuse the file only if another file showed damage. But zeros show none, and rot in the file itself did not count.

**Fix.** A file is disowned by that rule only if no write is missing in which a run could have begun. Test, which fails without it: `a_lost_start_costs_no_write_ahead_file_of_the_run_before_or_after`.

**Cost.** The planted file that the rule was made for follows a gap of one write, so it passes again, and is a known issue. A lost start looks just the same. That is the smaller harm:
it takes a file that was copied by hand from another node, with numbers that happen to fit, and the gap demotes the logs. The rule still catches an exact fit, which demoted nothing.
`an_old_builds_write_ahead_file_does_not_pass_for_part_of_a_run_of_this_build` now plants that, and still fails without the rule.

**Another reader** ran that test with a second start after the loss, since the first one's basics know nothing of the lost start. No file was disowned, with or without a write between the two.
The changed test keeps its other plantings, and demands the orphan of an exact fit. It is weaker by the one case that the fix gives up, and that case is unchanged in its `known_issue_…` test.
