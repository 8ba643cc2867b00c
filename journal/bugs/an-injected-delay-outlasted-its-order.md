# An injected sync delay outlasted its order

**Found by** the audit. In `kafka-stalled-disks`, writes waited 25 s after `sync-delay-ms` was set to 0. Acks came every 10 s, which was the delay.

**Cause.** It was the drill, and no backlog. A node reread the file only when it measured its free space. That job first looks for lost write-ahead files, under the lock of the manifest.
Whoever adds a file holds that lock for three syncs in a row. So if the log grew during the stall, the order went unread for up to 30 s, and each of those syncs took its ten seconds.

**Fix.** A sync that is about to be delayed reads the file again. It costs nothing without a delay.

**Test.** `a_sync_delay_ends_with_its_file`.

With the fix the scenario's longest write took 1.4 s.

`delayed-syncs-large` does not use that file, so its waits of 5 to 9 s had another cause: most likely the backlog that [the pace](votes-queued-behind-records.md) now bounds. In one run since, its longest write took 3.6 s.
