# A quota of nothing had room

**Found by** [the audit](../promise-checks.md): `full-disks` saved six records 3 s after every node's `quota` had become 0. The check was right.
Each node logged `the disk has room again space.free_bytes=0` once a second.

**The cause.** A disk is full when less than its reserve is free, and a small disk's reserve is a quarter of its size. Under a quota of 0 that is 0, and nothing is less.
So the node found itself full only when a write was refused, and forgot that at its next measurement. The write-ahead file is allocated ahead, so records that came in between could be made durable. None was at risk.

**The fix.** The reserve is at least one byte. Test: `a_quota_of_nothing_keeps_the_disk_full`.

That alone would have stopped nodes on file systems that report no size, such as a tmpfs without a limit, which had worked by the same accident. Those now count as unlimited.

The benchmark's `full-disk` fault sets this quota too. So earlier runs of it had nodes that were full and well by turns.
