# A late first start fenced its own retry

**Found by** the first hundred seeds of the search through the real gateways.

**How it showed.** A producer's very first `InitProducerId` for a new transactional id was held up for 200 ms, and it asked again on a new connection. The retry was given epoch 2, and its first
`AddPartitionsToTxn` was told `PRODUCER_FENCED`, which is fatal. Nothing was lost.

**Cause.** A connection without a ticket asks under the earliest stamp, which is heeded only for a new id, and then asks again under a ticket, to keep its own copies out.
Both tries came before either had its ticket, so both were heeded. Each second step was then a new start, since the other had come between, and the abandoned try took the last ticket.

**Fix.** The second step names the producer that the first was given. It still raises the stamp if nothing has come between, and otherwise changes nothing. Its client, if it is still there, is told to ask again.
To refuse an equal stamp in the coordinator would have been shorter, but that changes how old entries replay.

**A first version fenced producers that raise their epochs,** as one of 1,600 fresh seeds showed. It replaced the producer that such a request names. A late copy is answered as a retry of the raise that was made,
so its second step then named the present producer, and raised the epoch again. Only a start that names none is now given one. No scenario holds this case yet.

**Test.** `a_late_first_start_of_a_new_id_does_not_fence_its_retry`.
