# A backlog never left a slow link that loses packets

**Found by** a review: no records in 90 s at 64 kbit/s with 2% loss, with the link full.

**Cause.** A frame of 256 kB took half a minute, and any 0.65 s of silence began it again on a new connection.

**Fix.** A pool halves its batches and frames at each lost connection, down to 2 kB. They grow again by an eighth of what is acknowledged.

**Test.** `a_backlog_goes_in_smaller_batches_while_connections_break`. **Cost.** Smaller frames for up to 2 MB after an outage.

**That was not enough.** With 5% loss the same review's backlog still saved a twentieth of what a paced producer did: seven halvings took most of the 90 s. Frames are now also cut to an eighth of what
the lost connection carried. Test: `frames_are_cut_to_a_part_of_what_the_last_connection_carried`.

## Gateways that returned with backlogs jammed a node

**Seen.** 2,000 gateways with 300 kB each came back to a node with `--memory 128MiB`. It read 8 GB in 40 s, saved under 80 MB, and closed 140,000 connections.

**Cause.** It read every client 16 kB at a time, in rotation, so all their frames were unfinished together. It shed them for want of memory, and they began again.

**Fix.** Large frames are [read oldest first](../../crates/server/src/net/large_frames.rs), with half of each turn. While many wait, other clients are read 4 kB at a time, and those that wait are told that the node is reading.
We did not reserve room for a frame when its header is read: a few slow or hostile clients could then hold all of it.

**Test.** `a_crowd_that_sends_more_at_once_than_may_be_held_has_every_frame_read`. **Cost.** In such a crowd, a frame of over 16 kB waits for all that began before it.
