# A seal was dated by clocks that had since been put right

**Found by** the project's own tests. `test_a_start_passes_records_that_every_clock_has_dated_in_the_future` failed in 13 runs of 30 on an idle machine, and passed on a busy one.

**How it showed.** Every clock was a day fast for one record and a roll. They were put right, and the partition rolled again at once. A read of the span around all that gave nothing. The record was stored, and a read without `--until` gave it.

**Cause.** The controller dates a seal by the nodes' last reports, which are up to a second old. So both seals were a day ahead, and nothing said when the record had truly been saved.
The test used to wait for the controller by chance: it waited for right dates on records, and those followed the controller's word. Since [the recount](an-old-word-on-the-time-made-readers-skip.md) they are right at once.

**What was done.** The test's set-up waits for the controller's date too, and its check is as it was. The case without a right seal is [a known issue](../../docs/limits.md#a-misdated-seal), with `test_a_record_is_in_the_span_of_a_seal_that_every_clock_has_misdated`.
The record is always in the span of its own date, so a reader of adjoining spans gets it in the end.

| option, none of them built | why not |
|---|---|
| Recount the clocks before each seal | It closes only that second. With no second roll the answer is the same, and every reshard would wait for a round trip |
| Date the seal by the steady time | Its readings are up to ten minutes apart, and it falls behind at each outage |
| Give such a record in every span that ends before its date | Adjoining spans would each have it, and it would be billed twice |

**Cost.** None.
