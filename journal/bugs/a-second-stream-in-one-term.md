# A second stream of keys in one term

**Found by** a second reader, and then shown in the simulator. No real run has met it.

**How it showed.** After a merge, a van's last number was an earlier one. So its resend would have been stored again, and its next reading was refused.

**Cause.** A child counts its progress for each parent and term, so a leader must have one stream for each child. A right parent that was still frozen for an aborted merge could begin its stream for the next.
If a sealed ancestor was given up just then, it dropped that stream, thawed, noted the gap and began another. The child answered with its progress in the first, and the rows that had changed in between were skipped.

**Fix.** A stream that has begun is kept. Its children were planned before the gap, so they note that themselves.

**Test.** `a_gap_does_not_make_a_frozen_parent_begin_its_table_again`.
