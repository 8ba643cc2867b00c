# A producer that had no room held up the others of its pool

**Found by** a reading of [the limit on tables of producers](the-limits-added-up-to-more-than-the-memory.md#the-other-ways-past---memory).

**How it showed.** While a partition had no room for new producers, those that it knew waited too, if they shared a pool with a new one.

**Cause.** The refusal was `Busy`, which opens the pool's breaker for the partition. The newcomer was then the only one that tried.

**Fix.** The leader answers `NoRoomForProducer`, if the batch shows that its pool can read that. Those that get it share [a second breaker](../../crates/client/src/machine/pool/breakers.rs). With none, thousands of them would each keep asking.

**Cost.** Each newcomer is refused once before it waits. It needs no new cluster version, since release 0.3's nodes can pass that answer on.

**Test.** `a_known_producer_does_not_wait_behind_a_new_one_of_its_own_pool` was the expected failure.
