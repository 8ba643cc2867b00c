# A reader of the object store waited for room that was kept for it

**Found by** the simulator's random search, with `--exactly-once` and seed 9315819.

**How it showed.** In a restored cluster whose cache held one chunk, a consumer of transactions had read only 2,787 of 3,013 records after 34 s. None was lost.

**Cause.** Its walk and its scout wanted the same run. The first fetched it, while the second stood further back in the line for room. The run stayed for the second's sake, so the head of the line waited half a second each time.

**Fix.** A run that arrives answers all in the line that need it. That consumer then finished in 27 s. The rest is the tenth of a second for which each idle subscription keeps its run, in a cache that has room for only one.

**Cost.** A look through the line for each run that is fetched.

**Test.** `a_run_that_arrives_answers_those_that_were_waiting_for_room_to_fetch_it`.

## What is left

None of these has been fixed.

- A run that proves larger than was reserved gives its room up, and then waits for a second behind its own look-ahead. That showed in a unit test whose cache had no room at all.
- In seed 10304739 of 89561b28, with `--exactly-once`, each of two consumers got about three pages a second for 30 s. Each had a dozen subscriptions waiting, at a node whose cache was half a chunk. That seed failed before the fix too. With the deadline lifted, for that trial only, they got every record.
- In seed 10301767 of 89561b28, with `--exactly-once`, a consumer read pages of 63 bytes steadily for 45 s. At a jump it searched for its slots' ends, and the check ended the run after 0.8 s without a record. Those searches were still moving. With the deadline lifted, for that trial only, they ended after 13 s and the seed passed. `known_issue_a_consumer_of_tiny_pages_on_a_narrow_link_rests_at_a_jump` has a rest of 6 s.
- In seed 11202362 of 319aca7b, with `--exactly-once`, a consumer read pages of 35 bytes steadily through a window of 1 KiB, and needed over 30 s. In 12208876 one read 97,000 records in pages of 65 bytes for 51 s, and got under 400 in one second, while its node sent it pages of a later partition. With the deadline lifted, for that trial only, both passed.
  A page has a record or two, and its own header. 75,000 records take 44 s in such pages on that link, and 17 s in the usual ones of 128 KiB. Sending several pages as one would be work on speed, and was not built. `known_issue_a_consumer_of_tiny_pages_on_a_narrow_link_is_slow` shows it.
