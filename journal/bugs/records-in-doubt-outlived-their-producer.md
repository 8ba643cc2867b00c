# Records that were given up in doubt came late, and filled memory

**Found by** a review. A record that is given up after it was sent leaves a *filler*, which takes its number unless the record gets there first.

| how it showed | cause | fix | test |
|---|---|---|---|
| an `unknown` record was stored after those of the next producer | closing did not wait for fillers | `Producer::finish`, Python's `close` and `produce` wait up to 5 s for them, or else warn | `test_a_close_waits_until_a_record_that_was_given_up_cannot_come_late` |
| a producer with deadlines grew by 9 MB a second in an outage | fillers are outside the buffer, and every new record was sent and became one | a queue numbers no new record while it has fillers | `an_outage_leaves_no_more_in_doubt_than_one_deadlines_worth` |

**Cost.** Closing in an outage takes 5 s longer. After a missed deadline, a partition's next records wait one round trip.

**What is left.** Without a majority no filler can be stored, so the warning is all that can be given. A `key_seq` keeps the order even then.

A second reader tested that. The late batch may be held anywhere on its way, and the leader that gets it sees the same as when its producer is alive and waiting, since nothing links the next producer to it. So no rule at the leader will do with today's batches.
But a fix is possible, and was not tried. Each batch would carry a reading of its leader's monotonic clock, a leader would refuse one that is too old, and a close would outwait that. It changes the protocol, costs a round trip after each quiet spell,
and does nothing for a producer that is killed. `known_issue_a_record_in_doubt_outlives_a_producer_that_is_closed_without_a_majority` is expected to fail.

**An attempt** had a close wait for its fillers for as long as that takes. With a partition's only replica paused, `produce --deadline 1` answered every line, and had not exited a minute after its input ended.
It promises to exit then, and a deadline is for just that outage, so this was undone.

**Dated batches** were then tried in the simulator, with one perfect clock for all, and a leader that refused any batch which had been on its way for longer than a close waits.
The expected failure passed. But no record could then be saved that takes over 5 s to cross a link: `a_large_record_is_saved_when_every_link_is_narrow` and `overload_on_thin_links_only_slows_the_flood_down` failed on their first seeds. So this was undone too.

Left to try: date only those batches whose records all have deadlines, by the last of those. No two machines' clocks may be compared, so every ack would have to carry its leader's, and every such batch a date.

## Leases

That is now built, from cluster version 5. A batch whose records all have deadlines has a [lease](../../crates/client/src/machine/pool/leases.rs), by its leader's clock, which ends 3 s after the last of them.
A leader refuses a batch whose lease has ended, or is another leader's, or is only asked for, and tells its time. So no ack that saves carries a time. A close counts its fillers as settled once their leases have ended.

| option | why not |
|---|---|
| The batch's first deadline | In an overload the head of a backlog is always about to expire, so every batch would lapse with it |
| The clock of the day | A leader whose clock is slow would store the record late |
| Always ask for the time first | A small batch costs no more to send twice, and below version 5 the question would be a wasted commit |
| Never ask first | A first window of megabytes would cross a thin link twice, and be charged to a quota twice. So a pool risks 8 KiB in 3 s on leaders that it has not just heard from, and asks beyond that |
| Such a limit for each queue | That was built first. An independent test showed that a `POST` to 256 partitions was then charged twice, and lost half its lines to its deadline |
| Forget the leaders' clocks at every change of node | That test showed this too, since a quota makes a pool move. They are forgotten only after 6 s without an ack |

**Cost.** For records with deadlines, which include Kinesis's and a `POST`'s: about eight bytes a batch, and one more round trip for each pool and leader. After a failover the probe's answer brings the time.
The flag that asks is ignored by release 0.3, and is left out of bundles below version 5. A lease is sent only after a leader has told its time.

**Test.** `no_record_in_doubt_outlives_a_producer_that_is_closed_without_a_majority` was the expected failure.

**Left.** Version 4 and release 0.3's producers, and a producer that is killed within 3 s of a deadline, or has none.
