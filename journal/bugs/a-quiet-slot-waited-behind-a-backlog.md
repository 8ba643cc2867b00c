# A quiet slot waited behind its neighbour's whole backlog

Slot 0 had 60,000 records of 1 kB, and the others one later record each. Those that shared its partition got theirs only when nearly all 60 MB had been read.
One subscription serves each run of neighbouring slots, from the lowest offset that any needs, and it gives records in the order in which they were saved.

Nothing indexes a partition by slot. So each subscription costs its node a scan, and that ruled the options. Only the last was built.

| option | why not |
|---|---|
| A subscription for each slot | A consumer that catches up on 64 slots would scan its backlog 64 times |
| Move the slots that are far ahead to a second walk | Idle slots lie between busy ones. Taking them out cuts the busy run into many, and each scans the backlog |
| Overtake only when a search has shown where the record is | It mends this case, but not a slot with one record before the backlog and one after it |
| **Read a starved slot in a second walk as well** | Chosen |

The first walk is untouched, and the cursor drops what comes twice. From the second it takes only the very offset that it needs next, so it cannot skip one.
A slot overtakes once the first walk has dealt an eighth of the records that it would scan, and eight for each that it is owed. All slots pay out of that one count.
So overtaking adds at most an eighth to what is sent, and eight scanned records for each one sent.

The last quiet slot now comes after 2,084 records. A slot with a large backlog of its own still waits its turn in time order, since to overtake would send it all twice.

**What it costs.** librdkafka caught up on 600,000 records of 200 bytes, in 64 slots with Zipf traffic and two partitions. There were six runs each way, in a debug build on a busy machine.

| | seconds | the nodes' CPU seconds |
|---|---|---|
| without overtaking | 0.68 to 1.26, median 1.08 | 0.98 to 1.78, median 1.16 |
| with it | 0.84 to 1.47, median 1.08 | 1.09 to 1.95, median 1.21 |

The rule of the very next offset has no mutant. Without it the scenario below still passed 30 seeds, since a slot also stops overtaking when its cursor is moved or parked.

The tests are `test_quiet_slots_overtake_a_backlog_in_their_partition`, and in the simulator `slots_that_overtake_a_backlog_get_each_record_once_through_reshards_and_a_crash`.
