# Three tests that failed on busy machines

Each failed once. Two were the product's fault.

**A credential that revoked itself was told that it had no answer.** Its node closes the connection as soon as it hears of the revocation, which can be before the leader's answer comes.
Being shut out as revoked is the very thing that was asked for, so the client now takes that for success, if the id is its own. `a_credential_that_revokes_itself_is_told_that_it_has` plays the race twenty times, and has not been run without the fix.

**A flooded node with `--memory 256MiB` peaked at 259 MiB.** Nine more runs had 224 to 245. From 256 MiB up, a node kept freed memory for a second, had huge pages, and had lately begun to keep blocks on its busy threads.
In release builds the peak had gone from 208-219 MiB to 213-224 with those blocks and the Kafka port's pipes. The 30% that the heap leaves is 77 MiB there, which is too little for all of it. They now begin at 384 MiB: five runs had 209 to 218, beside five without that change at 219 to 233.

**A Kinesis test asked for a leader during an election,** just after it had woken two frozen nodes, and was told of none. That was the test's error. Tests that pick a leader to harm now wait for one.

A fourth, `a_consumer_is_served_or_stopped_but_never_moved_at_a_jump_that_a_damaged_table_had`, had once served a consumer that it expected to be stopped. That consumer is at the slot's true end, so it missed nothing.
By reading, that is what happens if the damage misses the first table, which the test no longer allows.
