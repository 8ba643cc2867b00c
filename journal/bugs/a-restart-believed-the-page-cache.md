# A restart after a failed write believed the page cache

**Found by** a tester of a3dea9c8, on btrfs over a thin pool that filled.

**How it showed.** Every node's write failed, and each exited. They were started again with no reboot, and saved 50 more records. After their next clean restart the partition had no leader, and those 50 were lost.

**Cause.** A write that fails can leave pages in Linux's cache that count as clean, and are not on the disk. A start synced the WAL, which does not write such pages, and read them as a whole write.
It went on after that write, and only then dropped the cache. So the next start found a write missing from the middle.

**Fix.** A start drops the manifests and the WAL's files from the cache after it has synced them, and before it reads them. The failed write then looks torn, as it is. It was never acknowledged.

**Test.** `what_is_saved_after_a_failed_sync_and_a_restart_stays`, for which the disk in memory now keeps such pages. It fails without the fix.

**Cost.** A start reads those files from the disk. Their writes bypass the cache, so it mostly did before.
