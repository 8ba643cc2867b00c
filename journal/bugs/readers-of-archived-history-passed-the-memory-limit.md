# Readers of archived history took a node far past its memory

**Found by** a review. Sixteen readers of busy keys took a node with 256 MiB to 1,310 MiB. So did 128 readers of small objects, to a lesser degree.

| cause | fix |
|---|---|
| Room was reserved by a reader's share of the hashes, which is nothing for one key. But a busy key may be all of its chunk. | A fetch that finds from the chunk's index that it needs more stops there. It is begun again with room for the real size. |
| Each question that waited for room kept its whole small object. | Those that have one go first, and no new one is fetched while any question waits. |

`room_is_made_for_all_that_a_busy_key_has_in_a_chunk` shows the first. **Cost.** One more small request for each chunk of a busy key.

`readers_of_many_small_archived_objects_stay_within_the_memory` shows the second: release 0.2 takes 197 MiB of 128, and this 96. The cache used to come on top of `--memory`. The first reproduction, with 128 MiB, now peaks at 109 MB for small objects and 116 for busy keys. The cache is inside the budget, and it and the number of fetches
[shrink as the heap fills](the-limits-added-up-to-more-than-the-memory.md).

## A start with less memory

That test failed once on a busy machine, at 136 MiB. In 32 more runs the peak was 83 to 108 MiB, and the highest of the 18 that were watched had reached 106 before the node served anybody.
So the likely cause is its start, and not its readers. The test lowers `--memory` from 512 MiB after a kill, and a replay holds the entries of logs that it will later find removed.
**Open.** The test is unchanged. To try: find the removals first, and skip those entries.
