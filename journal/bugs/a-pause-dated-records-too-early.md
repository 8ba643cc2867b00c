# After a short pause, a read from a time skipped records that were sent later

**Found by** a tester of the clients. After a leader was paused for 0.15 s, `consume --from T` skipped up to 136 records that had been sent after T.

**Cause.** A turn read the clock and then the sockets, so what arrived during a pause between the two got the time of its start.

**Fix.** [The shell](../../crates/server/src/node_loop.rs) reads the time of day again after the sockets.

**Test.** `no_record_is_dated_before_it_was_sent_however_its_node_is_paused`, with 1,500 pauses. **Cost.** One more look at the clock in each turn.
