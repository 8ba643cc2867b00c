# `status` went unanswered without a majority of the metadata group

**Open, and not traced.** Found by CI, once, at 6a13ee3c, in `records_flow_while_the_metadata_group_is_down`.

**How it showed.** Three of five voters were killed, in a cluster of nine nodes. Writes went on. But `tidelog status` got no answer in 15 s, where it should have said that the cluster is not healthy.
Its error named only the dead first node. The survivors' logs have no warning.

**Cause.** Not known. One guess is that a survivor passes the call on to a dead voter that it has not seen go down, and so never answers from its own map.

**What was tried.** No fix, for lack of time. The test is unchanged. It passed 24 more runs that were meant to catch the fault again, so there is no test that is expected to fail, and this one may fail again.
