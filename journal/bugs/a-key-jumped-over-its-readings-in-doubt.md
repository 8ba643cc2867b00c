# A key jumps over its readings in doubt

**Found by** an independent test of recoveries.

**How it shows.** After a `give-up` that lost nothing, a reading that was under way ends as `unknown`. Its key's next is stored, and a resend of the first is `unknown` for good.

**Cause.** No node can know that nothing was lost. So the producer's own retry is not stored, since readers may have had it, and the key may jump once.

## Why it has no fix

Take two histories with one backup, which has a key's reading 1. In the first, reading 2 never reaches a node. In the second it is saved after the backup and read, and its ack is lost.
Once the cluster has gone back, the disks and the producer are the same in both. So whatever is done in the first is done in the second.

The producer retries 2, the van sends 3, and then it sends 2 again. One of these must happen:

| what is done | what breaks | the test that demands otherwise |
|---|---|---|
| The retry of 2 is stored | In the second history a reader gets it twice, though nobody chose that | `a_reading_in_doubt_that_a_restore_lost_is_not_stored_again`, which a mutant that stores it must fail |
| 3 is refused until 2 is sent again | A van that has dropped 2, as the manual allows, is stopped for good | the same test, which then stores the key's next |
| 2 is stored after 3 | The key's readings are out of order | the checker's rule of order |
| 2 is never stored | This bug | the expected failure below |

The first was built. That test then failed, since a reading that had been read and lost was stored again.
Only the last breaks no promise: the van is told `unknown`, and can still store 2 by sending it before 3.
A producer could refuse the later readings that it holds when 2 ends. But a van that ignores answers would then lose those too, and one that sends 3 a moment later would be no better off.
An operator could declare that nothing was lost. That exists already, as a move of the folders or a salvage of intact ones, and the retry is then stored.

**Test.** `known_issue_a_reading_in_doubt_at_a_give_up_can_be_sent_again_after_its_keys_next`.
