# A key jumps over its readings in doubt

**Found by** an independent test of recoveries.

**How it shows.** After a `give-up` that lost nothing, a reading that was under way ends as `unknown`. Its key's next is stored, and a resend of the first is `unknown` for good.

**Cause.** No node can know that nothing was lost: a history in which that reading was saved, read and lost leaves the same disks. So the producer's own retry is not stored, since readers may have had it, and the key may jump once.

**It is not fixed.** These were weighed by reading, and none was built:

| option | why not |
|---|---|
| Store the reading in doubt | After a real loss, readers get it twice, with nobody having chosen that |
| Refuse the key's later readings until it is sent again | A van that has dropped it, as the manual allows, is then stopped for good |
| Remember the gap, and store a resend in it | The key's readings would be out of order |

**Test.** `known_issue_a_reading_in_doubt_at_a_give_up_can_be_sent_again_after_its_keys_next`.
