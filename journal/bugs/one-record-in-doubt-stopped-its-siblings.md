# One record in doubt stopped every stale producer on its connection

**Found by** a review. A sealed parent could not be asked, and the one queue that tried it for the whole pool had a record in doubt there. The others never sent the
batch whose bounce would have told them of the children.

**Fix.** While producers with nothing in doubt wait behind a breaker, the pool asks its entry node for the stream's routes once a second. Letting one of them try instead
would have put its records in doubt too.

**Test.** `only_a_producer_in_doubt_waits_for_an_unreachable_parent`. **Cost.** That call, which the node answers from its own map.
