# A retry that comes a day late

**Found by** a review of bfbccf96. A slot forgets a producer that has been idle for a day, and then takes any number from it. franz-go retries for ever, so its retry after so long an outage is stored again.

Three mends were weighed.

- **Fail a forgotten producer's first batches.** Every producer that rests for a day then has up to five fail in each slot, with no fault at all, and their records are not stored.
- **Fail them only if their records are over a day old.** A gateway that has rested, and then passes on a van's old readings, sends the same bytes on as new a connection. So that error comes in plain use too.
- **Remember for longer, or remember less of each.** That only moves the bound, since ids are issued without end and memory is not. `--key-expiry` moves it already.

**The second was built,** with a slot's memory cut from a day to 8 s. An idempotent librdkafka rested for 30 s, and then sent ten readings to each of four slots, with the times at which they had been taken meanwhile.
All 40 failed as probably stored, and none was stored. Without the rule all were saved. A limit of five for each slot would still fail half, with no fault at all, so it was withdrawn.

**No fix is exact.** A slot has a bounded memory, so two histories leave it the same though a batch is stored in one and new in the other.

`known_issue_a_retry_that_comes_after_its_row_has_expired_is_not_stored_again` is expected to fail.
