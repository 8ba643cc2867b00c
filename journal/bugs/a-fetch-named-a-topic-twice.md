# A consumer of two topics hung or skipped in silence

**Found by** a review of bfbccf96, with Java's consumer and KafkaJS.

**How it showed.** Retention overtook some slots, and their consumer got no error and no more records. When its topic was made again it waited for
the new slot to reach its old offset, and skipped all before that. On a busy node a record of 200 kB was never delivered.

**Cause.** Those clients name a topic many times in one Fetch. Each entry was put to the topic's one reader as a whole fetch, which had left the other slots out.
So the reader threw away "out of range" as stale, without end, and the quiet half dropped the records of the busy half to make room.

**Fix.** A request's entries are merged by topic. Three things beside it:
- Merging loses the order by which Java shares out an answer, so the topic that was served longest ago now goes first.
- "Out of range" goes stale only if the offset was beyond the end. What retention has deleted stays deleted.
- A slot whose [confirmed end](a-slot-ended-before-saved-records.md) is below the offset is out of range in that very answer.

**Tests.** `test_a_fetch_that_names_a_topic_twice_is_told_that_it_is_out_of_range`. `test_a_backlog_in_one_topic_keeps_no_other_out_of_the_answers` guards the merge.

**Cost.** None. An answer names each topic once, in an order of its own.
