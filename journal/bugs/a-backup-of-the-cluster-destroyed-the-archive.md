# A backup of the cluster destroyed the archive

**Found by** a review. Copies of all the folders were started as a drill. Their first roll overwrote a live object. Later they took over the chain and swept the
rest, and the real cluster's readers got the drill's records with no error.

**Cause.** A copy has the cluster's id. A catalogue with a later map was passed over, as a deposed leader's should be, and uploads never waited for the chain.

**Fix.**
- Before each catalogue the leader commits a random stamp, and the catalogue's map ends with it. A leader whose map lacks the newest catalogue's stamp, or is
  older, proposes that the cluster has been replaced. One that was only deposed cannot commit that, so no clock or second check is needed.
- No upload or page begins until the leader has itself added to the chain.
- An idle cluster writes a catalogue each minute, so that any older backup is behind.
- A reader compares an object's digest with the map's.
- `salvage` and a restore pass over folders of the copy that lost.

**Tests.** `a_backup_that_is_started_beside_the_cluster_changes_nothing_in_the_store`, also with a copy whose map has caught up, and
`an_object_with_other_records_under_the_same_name_is_an_error`.

**Cost.** One entry in the metadata log for each catalogue, a write a minute when idle, and uploads wait for a new leader's first catalogue. Stamps need cluster version 3.
Below it only the index is compared, which misses a copy that was busy before it first reached the store.

A copy of a stopped cluster has every catalogue in its past. [That took another fix.](a-backup-that-started-first-took-the-store.md)

**Rejected.** Comparing nodes' boots needs no new format, but the map keeps only five. Recording a catalogue after it is written leaves a moment in which a new leader cannot tell it from a stranger's.

**A second reader** found that a restored cluster kept the old one's stamps: the line that cleared them came before the one that copied them. Its index begins again, so every stamp of its own looked
old enough to pass, and a backup of it was not told from it. Test: `a_copy_of_a_restored_cluster_does_not_follow_from_its_later_catalogue`.

Failovers, pauses and restarts were never taken for a copy (`archiving_outlasts_failovers_and_restarts_with_a_slow_store`), nor was
a rolling upgrade from the last release.
