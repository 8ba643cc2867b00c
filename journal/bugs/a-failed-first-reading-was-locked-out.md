# A key's failed first reading could never be stored

**Found by** a review. A new van's first readings failed, at their deadline or for want of memory. A later one was saved as the key's first, and
the van's resend was then out of sequence for good.

**Cause.** A key's first record may have any number, and the producer gave up only the records that were pending at the instant of a failure.

**Fix.** A producer remembers the lowest number of each key that has failed, until the key is shown to be known. It sends higher ones in batches with a
flag, and a leader lets none of those be a key's first. Records that were already on their way lack the flag. So once there is memory again, a leader
takes nothing more from a producer that has yet to hear of a refusal: it answers as it would a probe, and the batch comes again.

**Tests.** `a_first_reading_that_missed_its_deadline_is_not_locked_out` and `a_first_reading_that_found_no_memory_is_not_locked_out`.

**Cost.** One bit of a batch's flags, which the last release ignores. About 48 bytes for each key that has a failure, up to the size of the buffer again. An
application that means to skip a first reading is now refused, as it always was for any other.

**What is left.** A producer knows nothing of another's failures, and no node can, since the record may never have reached one and a key may begin at any number:
`known_issue_a_first_reading_that_failed_at_another_producer_is_locked_out`.

**A second reader** locked a first reading out by changing the leader just as memory came free: `a_first_reading_that_the_last_leader_refused_is_not_locked_out`.
A new leader now supposes that the last one refused whatever a producer has yet to hear of. Only batches that have a new key are turned back for that. It costs a
leader one byte for each producer that it inherits.
