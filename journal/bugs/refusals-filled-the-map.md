# Refusals filled the map

A read-only credential registered a Kinesis consumer on a stream whose name was 4 MB long. The refusal repeated the name, and the map keeps the last 8,192 answers.
Sixty requests took every node to 2 GB, through a restart.

Nothing bounded a call but the size of a frame. Now every call but a group's, which has its own limits, is refused above 64 KiB where it enters (`node/src/clients/bounds.rs`), so a new kind
of call is bounded without anyone thinking of it. A refusal is cut to 1 KiB before it is proposed, so the answers hold at most 8 MiB.

In the same code: 4,096 questions that the controller was holding had it refuse all else, a revocation too. It now refuses only what it would have to hold. That has no test of its own.

Test: `a_long_name_leaves_little_in_the_map`. The cost is that one credential can name about 500 streams with the longest names, or 3,000 with ordinary ones.

**A second reader** sent calls just under the limit to a node with no metadata leader. The queues in which calls wait count them and do not weigh them, and a node with 128 MiB took 270. A node whose heap is
overdrawn now refuses calls of over 2 KiB, with an error that clients retry. Test: `large_calls_that_wait_for_a_leader_stay_within_the_memory`. What is *granted* [filled the map too](the-map-and-groups-were-outside-the-memory.md).
