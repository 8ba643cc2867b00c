# Wrong clocks deleted records and forgot keys

**Seen.** A review set the clock of one machine with three of five nodes two months ahead for 3 s, and a stream with 30 days' retention was emptied. So it was by two wrong clocks of three. And a restore
whose first node was 40 days slow said that nothing was lost, and deleted the records half a minute later.

**Cause.** An age was the difference of two readings of the nodes' median clock. Nodes on one machine share a clock, and machines share a time server. A restore dated its seals by one node alone.

**Fix.** The map has a *steady time* (`control/src/map/ages.rs`). It starts from the time of day, and then only the controller's monotonic clock advances it. Each reading dates the seals since the last.
A partition is deleted only when it is old enough by both times. Keys and Kafka's producers are dated by the steady time alone, in the rows that they had, and judged by the reading in the map, which never goes back.
A restored cluster goes on from the old one's reading, and dates no seal before the catalogue that it came from. That last rule holds in every cluster version.

Counting one clock for each machine was not done. It cures only the first case, and a cluster on one machine would have no clocks to compare.

**Tests.** `every_clock_jumps_a_year_after_a_seal`, `every_clock_jumps_a_year_after_a_numbered_reading`, `the_node_that_restores_a_cluster_has_a_slow_clock` and `history_still_expires_through_elections_and_restarts`.
The random search no longer excuses an early deletion when several clocks are wrong.

**Cost.** It needs cluster version 3: a new entry, and a date in the map for each sealed partition. Every node writes a reading each 10 minutes, or 16 times in the shortest life that a stream has. Time without a
controller does not count, nor does the time since the last reading at an election, so records and keys live that much longer. Keys do not expire while the metadata group is down.

**Left.** What was sealed before the upgrade keeps its date, or the upgrade would double its life. So the clocks must be right at that one moment.

**A second reader** saw the test of keys fail, with a doubled reading, both with the old clock put back and with a steady time that follows the wall. The second is now a mutant. The older mutants of clocks are all still caught.
The test that a deletion needs the retention that it was decided by had lost its bite, since no age grows while nothing is committed. It now has a limit on size too.
