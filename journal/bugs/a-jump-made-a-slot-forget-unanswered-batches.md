# A jump in the offsets made a slot forget unanswered batches

**Found by** a tester of 629283ae, and it was in 207af5da too. All three nodes were stopped and their folders moved, while an idempotent librdkafka ran on. In 7 moves of 12, up to 253 of 7,500 acknowledged records were stored twice.

**Cause.** A row stores the step from each batch's offset to the next in 32 bits. So the first batch after a jump dropped the earlier ones, though up to four could be unanswered.
The retry of one was refused as too old, librdkafka raised its epoch, and in its other slots nothing was left to know the retries by.

**Fix.** Those batches are set aside, as Java's overtaken ones are, for 15 minutes from the first batch after the jump.

**Test.** `batches_from_before_a_jump_are_known_behind_the_first_after_it`. The tester's script doubled nothing in six moves.

**Cost.** A producer's row is twice as large until its first batch after that time. No format has changed.

**A tester of that fix** found that a node whose memory for keys was full refused that growth, and so shut known producers out. A row's first batch after a jump is now let through, so rows can then take twice their share for a while.
The test is `known_producers_go_on_after_a_jump_though_their_node_is_full`.
