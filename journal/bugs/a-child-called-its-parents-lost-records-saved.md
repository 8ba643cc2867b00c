# A child called its parent's lost records saved

**Found by** a tester, who followed a lead from a review of bfbccf96.

**How it showed.** A split had opened a child and was not yet published, when the parent's disk was lost. After `force-seal` the vans sent their readings again.
Those of the child's keys were all `saved`, and none was in the log.

**Cause.** The seal kept the child, whose tables count all that the parent really had, and ended the parent short. Giving up a sealed partition notes such a gap. This did not.

**Fix.** The controller compares what it keeps of each parent with the ending that a child knows, and names those that fall short. The map notes a gap for each, so earlier numbers are `unknown`.

**Test.** `a_child_that_outlives_its_parents_records_does_not_call_them_saved`.

**Cost.** One more kind of change, from version 3 on. The older kinds mean what they did.
