# Readers in their own zone

## The problem

Three groups read every record, and each read from the leader. So two deliveries in three crossed zones: 2 bytes for each saved, where traffic
between zones is [most of the bill](counting-the-bill.md). Followers [had been tried](tails-from-followers.md), when only CPU was counted, and were dropped for two reasons:
they delivered later, and one that fell behind held its readers back in silence. Commit notices answer the first. This entry is about the second.

## What it gains

Three nodes in three zones, on four cores of a busy machine, 5 s of readings, three seeds in turn, one build with switches. *Peak* has the real peak's shape:
12,500 records a second in each of 8 partitions, and groups of 13, 40 and 14. *Day* has `day.toml`'s: 1,250 in each of 24, groups of 40, 120 and 40, and eight splits.
Producers did not keep to their zones yet, and nothing was compressed for the leaders' readers.

| | from leaders | from the reader's zone |
|---|---|---|
| peak: bytes across zones a saved byte | 4.33, 4.25, 4.75 | **2.42, 2.38, 2.43** |
| peak: nodes' CPU, s | 6.8, 7.2, 6.5 | 6.8, 6.8, 7.0 |
| day: bytes across zones | 4.72, 4.70, 4.85 | **2.63, 2.69, 2.65** |
| day: nodes' CPU, s | 5.0, 5.4, 5.1 | 5.3, 5.8, 5.3 |
| day: delivery p50, ms | 28, 32, 32 | 29, 34, 34 |
| day: reshard wait p99, ms | 73, 77, 86 | 71, 97, 91 |

The load average was over 60, so the waits show little, and the reshard wait is still to be measured on an idle machine. In the simulator a follower's reader has a child's first record within 5 ms of the leader's.
The cost is that two followers now unpack what only the leader had to: 3 to 4% of the nodes' time in a profile of the peak.

## Who notices that a follower is behind

| option | |
|---|---|
| The reader asks the leader where the partition ends | It did already, after 2 s of silence. At 0.2 s, 2,000 readers at night would cost thousands of confirmed questions a second. It stays as the last resort |
| The follower sends a heartbeat on each subscription | A send for each reader and beat, and sends are the largest cost. Not built |
| **The follower says when it is behind** | Nothing is sent while all is well. It knows of commits that it lacks, and its node's detector knows when the leader is silent |

An idle group sends nothing, and its nodes check each other only every 2 s. So a follower that has readers keeps its leader's node watched.

One long turn makes a node call itself overloaded for half a second. Sending every reader to another zone for that would cost ten seconds of their bytes, so overload must last a second.

## Coming back

Simply trying the follower again would stall the reader for 0.2 s each time that it was still unwell. A rule on the node, that it must have kept up for some time, fails because
a node keeps no feed for a partition that has no readers. So the reader opens a second subscription, which asks for nothing, and moves if that stands for a second. It needed no new message.

## What went wrong

A follower that has never heard a leader cannot name one, so its reader guesses the first holder. Moving began a new round of holders. In the 47th seed of the random search, two
of five replicas were cut off, and passed a reader back and forth for 30 s. A guess now counts as a try: `two_replicas_that_are_cut_off_do_not_pass_a_reader_back_and_forth`.

## What is left

- A follower applies an entry only once its own disk has it. So its readers wait for that disk, for up to 0.2 s, where a leader's waited for the quicker two of three.
- A reader that has left its zone in a sealed partition finishes that partition there.
