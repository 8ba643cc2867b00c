# A node that had hung up still stored what it had queued

**Found by** a review of bfbccf96. After a cut of two seconds, Connect's config topic had a change, a deletion and the change again, and the deleted connector ran. Connect's own producers cannot have an id.

**Cause.** A node that is cut off hangs up on Kafka's clients, which send their batches elsewhere. But it kept its own copies for 8 s, and stored them when the cut healed.

**Fix.** As it hangs up, [the writer gives up](../../crates/kafka/src/connection.rs) every batch. An idempotent one is no safer, if its retry [goes to another slot](kafkajs-doubled-a-record-without-a-key.md).

**Test.** `test_a_node_that_hangs_up_for_being_cut_off_stores_nothing_later`.

**Cost.** Batches that wanted no ack are given up with the rest. One that had already left for its leader is not called back, so it can still land late if the link to that node outlives the cut.
