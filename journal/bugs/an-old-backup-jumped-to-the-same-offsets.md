# A backup from before the upgrade jumped to the same offsets twice

**Found by** a tester of the operator's tools, at a3dea9c8.

**How it showed.** All nodes were backed up at version 2. That was put back with `--restored`, given up, upgraded and written to, and then all of that was done again.
Both times offsets began at 4,294,967,297. A reader that resumed from between the two skipped three records of four.

**Cause.** Below version 3 a forced seal jumps by 2³² from its ending, and the map has no history. Nodes of release 0.2 work that out too, so it cannot change. The upgrade makes no branch for an earlier loss.

**Open.** Left to try: have a node note that its lost writes were given up below version 3, and have the upgrade then begin a history in which every partition jumps.
That was not built. Every partition would be sealed by force in the middle of an upgrade, which may be months later and promises to fail no record, and what was saved before it would share its offsets all the same.

`known_issue_going_on_twice_from_a_backup_below_version_3_uses_offsets_again` shows it.
