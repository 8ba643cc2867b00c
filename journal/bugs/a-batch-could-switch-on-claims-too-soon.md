# A batch could switch on a topic's claims too soon

**Found by** reading what each new entry is gated on.

**Cause.** A leader took a batch that said it had unclaimed keys as proof that the cluster was at version 3. Any client that may write could forge one. The leader then wrote an entry that a follower of release 0.2 cannot read.

**Fix.** It answers `Busy` until it knows the version itself. Every message between nodes carries that, so an honest gateway waits a moment at most.

**Test.** `a_batch_cannot_have_claims_kept_before_the_cluster_has_their_version`. **Cost.** None.
