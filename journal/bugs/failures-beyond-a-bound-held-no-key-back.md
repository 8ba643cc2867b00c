# Beyond 699,050 failed keys, a first reading was passed by the next

**Found by** a tester of the core, from a lead of a review. After an outage, 1,000 of 1,000 vans had reading 2 saved as their first, and reading 1 refused for good. With a small buffer it took 21,845 keys.

**Cause.** A producer notes each key that has failed, so that no later number is that key's first. Once its table was full it noted nothing.

**Fix.** [The table](../../crates/client/src/machine/unsaved.rs) holds five million keys, whatever the buffer. Beyond that, the lowest number that has failed stands for all of the producer's keys.

**Test.** `a_failure_that_there_is_no_room_for_still_holds_its_key_back`.

**Cost.** Up to 360 MB, only after so many keys have failed. From then on, until it is started again, that producer is refused new keys whose first number is higher.
