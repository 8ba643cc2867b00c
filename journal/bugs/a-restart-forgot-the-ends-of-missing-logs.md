# A restart forgot how far the missing logs had gone

**How it showed.** Two of three nodes were given folders from before a split, and restarted once before they heard the third, which had every record. The children then waited for `node give-up`. Without the restart they went on by themselves.

**Cause.** The machine remembers where each log ended, so a majority whose folders are cut short can tell that another member has everything. During a loss it rewrote that list with only the logs that the folder had.
The folder had none of the children, so the second start knew nothing of their ends.

| option | result |
|---|---|
| keep every end until the loss is made good | Unsafe, by reading. A log can catch up, go further and be removed while another still waits. If the folder then went back again, the old end would let a shorter log pass for complete. |
| keep every end but those of logs removed since the loss | Chosen. |

**Fix.** [The store](../../crates/storage/src/store/unmended.rs) notes a log's removal before it writes that, if the log has an end from before the loss.

**Test.** `two_folders_from_before_a_split_catch_up_though_they_restart_first`.

**Cost.** One more note, written only during a loss.
