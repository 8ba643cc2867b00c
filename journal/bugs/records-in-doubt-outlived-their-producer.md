# Records that were given up in doubt came late, and filled memory

**Found by** a review. A record that is given up after it was sent leaves a *filler*, which takes its number unless the record gets there first.

| how it showed | cause | fix | test |
|---|---|---|---|
| an `unknown` record was stored after those of the next producer | closing did not wait for fillers | `Producer::finish`, Python's `close` and `produce` wait up to 5 s for them, or else warn | `test_a_close_waits_until_a_record_that_was_given_up_cannot_come_late` |
| a producer with deadlines grew by 9 MB a second in an outage | fillers are outside the buffer, and every new record was sent and became one | a queue numbers no new record while it has fillers | `an_outage_leaves_no_more_in_doubt_than_one_deadlines_worth` |

**Cost.** Closing in an outage takes 5 s longer. After a missed deadline, a partition's next records wait one round trip.

**What is left.** Without a majority no filler can be stored, so the warning is all that can be given. A `key_seq` keeps the order even then.
