# A retry that comes a day late

**Found by** a review of bfbccf96. **It is open.** A slot forgets a producer that has been idle for a day, and then takes any number from it. franz-go retries for ever, so its retry after so long an outage is stored again.

Three mends were weighed, and none was built.

- **Fail a forgotten producer's first batches.** Every producer that rests for a day then has up to five fail in each slot, with no fault at all, and their records are not stored.
- **Fail them only if their records are over a day old.** A gateway that has rested, and then passes on a van's old readings, sends the same bytes on as new a connection. So that error comes in plain use too.
- **Remember for longer, or remember less of each.** That only moves the bound, since ids are issued without end and memory is not. `--key-expiry` moves it already.

`known_issue_a_retry_that_comes_after_its_row_has_expired_is_not_stored_again` is expected to fail.
