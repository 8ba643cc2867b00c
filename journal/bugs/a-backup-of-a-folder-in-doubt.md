# A backup of a folder that was in doubt

In a search with resends in every seed, seed 493 at 66676842 failed: two partitions were "sealed by force, unasked and without cause". The checker was wrong.

| simulated second | |
|---|---|
| 2.69 | n4's write-ahead log is garbled |
| 3.59 | Every disk is backed up. n4 has not caught up yet |
| 6.43 | The backups start beside the cluster. n2's is copied file by file, and n3's and n4's are snapshots |
| 7.86 | The copy seals the two partitions of n2, n3 and n4 by force |

Two of those three replicas may have lost the end of their logs, so the jump is right. The original cluster was not touched.
The copy's checker knew only how each folder was put back, and so counted one. It now also takes over the doubts that stood when the backups were made. The rule for the original cluster is unchanged.

The seed was not replayed with the mended checker, since the code had moved on.
