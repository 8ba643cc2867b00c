# A backup left out records that every copy had

**Found by** a tester. Three loaded nodes died, one of them 50 ms before the others. Their folders were copied, started with `--restored`, and given up.

**How it showed.** Up to ten saved records were set aside, though all three copies had them.

**Cause.** An entry is committed if a majority [has had it in its own term](a-salvage-of-copies-left-out-saved-records.md). A copy said so only if it still was in that term, and two had voted in the next.

**Fix.** The write-ahead log shows what came first. Its replay notes each log's last entry as the term rises, and that counts if the log still has it. A salvage of copies gains the same.

**Test.** `a_declared_backup_keeps_what_its_copies_had_before_an_election`.

**Cost.** None. No format changes.

**Left.** A copy gives one entry, of the latest term of which it has any. So it says nothing of an earlier term once the new leader's first entry has reached it, or once its log has been checkpointed since the vote.
The records are then set aside if too few other copies show them to be committed.
