# A crash doubled what was set aside

**Found by** a second reader of [an earlier fix](a-damaged-footer-set-the-kept-file-aside.md), who asked twice for the same 2,000 records to be set aside, as each start does.

- After a crash in mid-write the file had 2,200 lines, for good. A replay would have stored 200 twice.
- If the log had been damaged meanwhile, the file was written over with the 1,439 records that were still intact. The other 561 had been safe there.
- On a full disk the node waited for room, though the file was complete.

**Cause.** A log's lines were written over the file, and a sealed file's were added to it and taken off again only if they were the very same bytes. Both were done in place.

**Fix.** The lines are merged into the file by their offsets. One that is there is not added, and none is taken out. The result is written to `setting-aside-P`, which takes the file's place once it is synced.
If no line is new, nothing is written.

**Tests,** which all failed before: `a_crash_while_a_file_is_set_aside_leaves_each_record_there_once`, `later_damage_neither_drops_nor_doubles_what_has_been_set_aside`,
`what_has_been_set_aside_needs_no_room_again` and `two_records_of_one_offset_are_both_set_aside_and_a_full_disk_costs_neither`.

**Cost.** A new name in the folder, which a start removes. Adding to a file needs room for a second copy of it meanwhile. The lines of a salvage that was withdrawn are no longer written over by a later forced seal's,
and the log may have kept those records.

**A second reader** found that a draft was written over and not emptied. One stays if the disk is found full at its sync or rename, and the check of an `unchecked` file may then write a shorter one.
The old draft's end would be set aside too. It is now removed first: `nothing_of_an_earlier_draft_is_set_aside`, which plants one, and fails without the fix.
