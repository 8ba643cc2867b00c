# Forced seals were excused from more checks than they needed

**Found by** a review of two changes to the tests, by someone who had written neither. The system had no bug: it passed
the stricter checks at once.

The simulator had three exemptions for forced seals. Each was needed, and each was too wide.

| it was | it is now |
|---|---|
| any partition that the map says was open from the start may open without a seal | only if its parent was forced |
| a forced ending is not checked | its offset and digest are those that a replica had at that entry, and the children start beyond any offset that was applied |
| once anything is forced, any write may end as "expired" | only a write whose key is in a partition that was forced or has expired |

All three also took the map's word for what was forced. Now the operator must have asked.

`a_reader_has_seen_records_that_a_forced_seal_gives_up` had failed on one seed, and had been changed to write through a
new producer. The old demand was wrong: a producer with the old route may rightly answer "unknown". But the change
stopped testing that producer at all. It is back. Its first write must be answered within 5 s, as unknown or as saved
and delivered, and its second must be saved and delivered.
