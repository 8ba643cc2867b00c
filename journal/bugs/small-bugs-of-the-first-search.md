# Smaller bugs that the first random search found

| seen | cause | fix | scenario |
|---|---|---|---|
| A node spun at full speed. | A frozen parent that learnt of the abort from the map skipped moving its timer on. While the thaw could not commit, the timer was always due. | Move the timer first. | `a_thaw_cannot_be_committed` |
| A good checkpoint was refused as "of another stream". | The stream had been deleted and made again, and the node's map still had the old one. | A reader that knows of a newer stream asks the metadata group. | `a_reader_resumes_through_a_node_that_knows_an_older_stream_by_the_name` |
| A reader never got through one partition. | A page of 385 kB took longer on a slow link than the reader waits for a pong, so it hung up on every holder in turn. | Pages are 256 KiB at most, like other frames. A slower link still fails. | `a_reader_catches_up_over_a_slow_link` |
| A node wanted a deleted file for ever, so the cluster was never healthy. | When its map was replaced whole, it looked again at what it had, but not at what it wanted. | Look at both. | `a_file_is_deleted_while_a_node_that_wants_it_is_out_of_touch` |
| `raft` panicked on an append. | Damage took a founder's record of the founding and left a ledger. The node founded again, under the open group. | Leave a log that exists alone. | none |
| A handover took two terms. | The successor stood, found itself without a leader, and stood again at once. It was seen in a trace, and failed nothing. | Give the election its time. | none |

**A reader with a small buffer crawled through history.** A later search found it once in 85,000 seeds. Its buffer was dealt
evenly over ten partitions, of which eight were only fetching ahead, so it read 750 bytes a round trip. The partitions being
delivered now get at least a quarter of the buffer between them. That [was not enough](small-buffer-half-used.md).
