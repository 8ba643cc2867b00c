# Four stuck reads kept every old topic from writes

**Found by** an independent test of upgrades, on release 0.3.0.

**How it showed.** The object store was out of reach at an upgrade from release 0.2. A topic that needed no store took no writes, even after `--skip-reading` of the four that did.

**Cause.** A node reads four old topics at once. A read kept its turn however long it waited, and though nobody wanted it any more.

**Fix.** A read whose partition is not served for 30 s fails, and queues again. One that is no longer wanted is cancelled.
At first any wait counted. An independent test showed that overlapping long transactions then kept a read from ever ending.

**Cost.** A long read starts again after such an outage.

**Test.** `a_topic_migrates_beside_four_stuck_ones`, which needs a build of release 0.2.

## Many rolls

The same test had writes to 4,096 partitions wait 16 s.

**Cause.** The controller began 128 rolls in a tick, and with so many partitions a tick is 500 ms. Both limits spare the writes that are flowing, and these were not.

**Fix.** Four times as many of a migration's rolls may be under way, and while more are waiting a tick is a quarter of the usual one. The longest wait was then 3.6 s, in one run on three cores.

**Test.** `a_stream_of_many_partitions_does_not_wait_long_for_its_rolls`.
