# An injected sync delay outlasted its order

**Found by** the audit. In `kafka-stalled-disks`, writes waited 25 s after `sync-delay-ms` was set to 0. Acks came every 10 s, which was the delay.

**Cause.** It was the drill, and no backlog. A node reread the file only when it measured its free space. That job first looks for lost write-ahead files, under the lock of the manifest.
Whoever adds a file holds that lock for three syncs in a row. So if the log grew during the stall, the order went unread for up to 30 s, and each of those syncs took its ten seconds.

**Fix.** A sync that is about to be delayed reads the file again. It costs nothing without a delay.

**Test.** `a_sync_delay_ends_with_its_file`.

`delayed-syncs-large` does not use that file. Its waits of 5 to 9 s were under a backlog on slow syncs, for which see [the pace](votes-queued-behind-records.md).
