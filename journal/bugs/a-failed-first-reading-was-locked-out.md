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

**A second reader** locked a first reading out by changing the leader just as memory came free: `a_first_reading_that_the_last_leader_refused_is_not_locked_out`.
A new leader now supposes that the last one refused whatever a producer has yet to hear of. Only batches that have a new key are turned back for that. It costs a
leader one byte for each producer that it inherits.

## A failure at another producer

Reading 0 fails at one gateway, without having reached a node, and the van sends reading 1 through another. That gateway and every node then have just the inputs of a van that begins at 1,
which must be saved. So **no fix is possible without the van's word.** Storing reading 0 afterwards would reorder the key, which is worse than a refusal. A filler that named the key
would help only if the first gateway lived, and won the race.

**Fix.** The van can now give that word: a record with `may_be_first` cleared is sent under the flag above. A setting of the stream, such as "keys begin at 0", would have refused a van for good after
its key had expired or been lost.

**Test.** `a_reading_that_may_not_be_first_does_not_lock_out_one_that_failed_at_another_producer`. **Cost.** One more option in each client, and no new format.

**What is left.** A van that neither says so nor resends from its oldest reading: `known_issue_a_first_reading_that_failed_at_another_producer_is_locked_out`. It is told `refused`.

**A second reader** tried it on the command line: `a_reading_that_may_not_be_first_is_refused_until_its_key_has_one`.
