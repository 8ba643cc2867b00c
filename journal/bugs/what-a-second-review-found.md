# What a review of the overload and beat work found

Both were found by reading, and then shown by a test that failed. Neither could lose, double or reorder a record.

**An outage taught a pool to be patient.** A pool does not ask about a receipt until it is three times as late as usual, so long as other receipts
are coming. After an outage of a minute, a hundred lanes each got a receipt that had taken a minute, and that became the usual wait. With a trickle of
writes to keep the excuse alive, one lost message then stalled a lane past the four seconds that the test allows. By the arithmetic it would have been
about twenty. A receipt from nodes that are not strained now brings the usual wait down to a second. We did not cap it under strain as well, since
asking again is [what fed the overload](starved-clusters-stall.md). Test: `the_waits_of_a_long_outage_excuse_no_later_silence`.

**A busy loop never saw a lull.** Chunks are written between the offbeat and the next beat. A loop whose turns each ended just after the next beat
skipped every offbeat, so its chunks would wait while its memory filled. A steady load could do that, and so could a `--pace` just short of the
beat. We did not see it on a real node. A beat that follows a missed offbeat is now a lull from its start.
The beat has since been removed, in `ef3fdc6`, and its test with it.
