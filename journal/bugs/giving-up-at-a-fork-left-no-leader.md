# Giving up at a fork left partitions without a leader

**This is open.** Nothing is served, and the records that were saved since the backup are then only in the nodes' WALs.

**Found by** the last tester of 3475a4ac. a3dea9c8 has it too.

**How it shows.** Three nodes go back to a backup, and are given up. Two are then started on copies of their later folders, and meet the third 6 s late. The controller halts, as it should.
The `give-up` that `status` names succeeds, but the open partitions never get a leader. `force-seal` gets no answer, and restarts do not help.
One later folder is enough in about one run of three: 8 of 27 on the latest code, and 7 of 15 on a3dea9c8. 207af5da failed 3 of 3.

**Cause.** Not traced. When the cut heals, the sound nodes catch up as if their own disks had gone back, and the copy leads the metadata group, with the log of the history that was left.
So probably its memory of their writes raises a doubt that the first `give-up` had settled. The second begins yet another history, and the halt does not end.

**No fix has been tried,** such as to ignore that memory where it is older than the give-up, and nor has a salvage as the way out. It was found too late for a change to the map's history to be attacked.

**Test.** `tests/known-issues/backups/giving_up_at_a_fork_leaves_no_leader.py` is expected to fail. It runs with `LONG=1`.
