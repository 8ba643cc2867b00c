# One reader stopped every consumer group

**Seen.** A review of bfbccf96 sent 46 MiB of group requests with one `consume` right, and was revoked. Another stream's group got nothing for over 40 s.

**Cause.** A shard's queue held two full lines, and then refused everybody. One credential has two, for native groups and for Kafka's, and costly steps at their fronts kept them full.

**Fix.** A full queue still gives each line a share, which falls as lines grow in number.

**Tests.** `lines_that_have_filled_the_queue_shut_no_other_out`.

**Cost.** A queue may hold about twice as much.

**What is left.** The steps of a caller that has gone are still taken. They delay only the groups of its own streams.
