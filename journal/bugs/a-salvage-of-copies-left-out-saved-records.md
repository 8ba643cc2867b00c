# A salvage of copied folders left out the last saved records

**Found by** a review of bfbccf96.

**How it showed.** All three nodes died, and a careful operator salvaged `cp -a` copies of their folders. The restored stream had 100 of its 200 saved records. So it had after 256 failed salvages of the folders themselves.

**Cause.** A copy may be old, so it counts towards no majority. Without one, a restore keeps only what some log knows to be committed, and no log writes that down for its last entries.

**Fix.** Raft's own rule needs no date. If a majority has had an entry while each of them knew of no later term, every later leader has it. So a salvage notes the last entry of each log that was sound, if that is of its node's term,
before it demotes a copy's logs. The restore keeps what a majority has noted so. It still lists the range, since the copies may be old. The note is written with the demotion, so a salvage that fails can be repeated.

**Test.** `a_salvage_of_copies_of_every_folder_keeps_the_last_records`, and `a_tail_that_only_one_of_three_old_copies_has_is_not_kept`.

**Cost.** At version 3 a salvage list is followed by those entries. Earlier lists are read as before.

**What is left.** A record that only a minority of the copies has may have been saved, or replaced by a later leader's after the copies were made. Their bytes are the same either way, and to keep it could give one offset two records. So it is set aside.
So is one whose copies had moved to a later term, or were demoted by a node that ran on them. Below version 3 the list must stay as release 0.2 reads it.
Going on from a backup now also counts a log that ends in a later term, if it has an entry of every term since. Each of those leaders kept the record, so no other can have lacked it. **Test:** `a_backup_from_just_after_an_election_keeps_the_last_saved_record`.
A salvage does the same. It lists such a log once more, cut at the end of the earlier term, which needs no new format and costs one more upload. **Test:** `a_salvage_of_copies_from_just_after_an_election_keeps_the_last_record`.
Neither covers a split vote: a term without an entry may have had a leader that lacked the record.

**A tester of that fix** found that the restore still listed the range from the first record that no log knew to be committed, though it had kept more. So all that was printed called for a replay, which doubled those. It now lists from the end of what it has shown to be committed, and `salvage` says to leave out the lines below that.
