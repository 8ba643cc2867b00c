# A backlog never left a slow link that loses packets

**Found by** a review: no records in 90 s at 64 kbit/s with 2% loss, with the link full.

**Cause.** A frame of 256 kB took half a minute, and any 0.65 s of silence began it again on a new connection.

**Fix.** A pool halves its batches and frames at each lost connection, down to 2 kB. They grow again by an eighth of what is acknowledged.

**Test.** `a_backlog_goes_in_smaller_batches_while_connections_break`. **Cost.** Smaller frames for up to 2 MB after an outage.
