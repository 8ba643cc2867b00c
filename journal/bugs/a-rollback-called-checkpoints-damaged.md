# After a rollback, release 0.2 called checkpoints damaged

**Found by** a review of bfbccf96. The program was upgraded and rolled back at cluster version 2, and `consume --checkpoint` refused its last token.

**Cause.** A token began `tl2_`, and carried [its stream's time of birth](clients-strayed-into-another-cluster.md) in a field that release 0.2 does not know.

**Fix.** A token begins `tl1_` again. The time is a needless edge between two runs of the same offset, at the hash that equals it. That release reads it and ignores it, and no reader makes such an edge otherwise.
To leave the time out below version 3 would have let another cluster's checkpoint skip records again.

**Tests.** `release_0_2_reads_a_dated_token_as_the_same_place` and `a_real_edge_is_not_taken_for_a_date`. The review's script ran that release's own program.

**Cost.** Up to twelve more characters. `tl2_` tokens stay valid, and one is still printed if a real edge is at that very hash, or the clock was before 2004 when the stream was made.
Builds from between the releases take the new token for an undated one.
