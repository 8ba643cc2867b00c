# Wrong clocks spoiled later spans of time

**Found by** an independent check of clients' records, with one wrong clock among three. Each ended with exit code 0.

| how it showed | cause | fix |
|---|---|---|
| After one record from a clock a day fast, `--from` gave 2,010 records where 10 were due | [Dates no longer fall](a-slow-clock-hid-a-partition.md), so its partition always ended with that date. Only a search for an end passed such a partition | A start passes it too. Its records count as saved at its seal, so that they are in just one span |
| If a node was also down at the seal, every later `--until` gave nothing. Release 0.3 has it too | Of two clocks the later dates a seal, which was taken for the median | An end passes a partition whose seal is dated after a later seal, or after the present |
| With a slow clock, 13 reads of 318 skipped rightly dated records. Release 0.3 has it too | A partition that was sealed during the search had its children searched too, and their early dates moved the start past it | A start stays in a parent that has a record of its time |

**Not done.** To drop records that are dated before `--from` would lose a slow clock's, and no checkpoint could do it. To believe a lone node's seal would skip right records when its clock becomes slow.

**The first fix made two new skips,** which an independent test found. Below version 5 a partition that has absorbed others keeps its own seal's date, and passed for misdated. And when most clocks became slow together, so did a right partition. Now a seal is not believed in such a topic, or if it is dated before its partition's opening. A date that has yet to come needs no witness.

**Four more were left:** `--from` passed right records if most clocks stepped back by less than a partition's age, which release 0.3 did not. A waiting `--until` dropped a fast clock's records. A seal by two clocks made a start too early.
And Kafka's seek bisected a whole slot, though saved times can fall at a reshard.

## The second design

Readers cannot tell a clock that was fast from one that has become slow. So records are now dated rightly where that can be done, and readers no longer guess.

- **A wrong clock is outvoted.** The controller answers each report with the median of the clocks. A node that is over 10 s from that [dates records by it](../../crates/node/src/wall_clock/mod.rs), run on by its monotonic clock. It takes only an answer that came within a second. No write waits for the controller.
- **No seal refutes a date that has come.** A start passes a partition only if all its records from that time on are dated in the future.
- **Kafka's seek** bisects only up to the end of the first partition that has reached its time. Kinesis's bisects one shard, in which times never fall, and needed no change.
- **A waiting `--until`** that has dropped records which turn out to be misdated fails, and says so.

| option | why not |
|---|---|
| Judge seals by the steady time | Its readings are up to ten minutes apart, and it falls behind at each outage |
| Note a fall in the slot's table, as a postdated record | It would need version 5, and miss old data |
| Have a waiting reader give whatever is dated in its future | If its own clock were slow, it would give records from beyond its end |

**An independent test** then put every clock right while the metadata group was down, and the old word misdated records for as long as that lasted. So did any word that was [a moment old](an-old-word-on-the-time-made-readers-skip.md).

**Tests.** `tests/http/test_wrong_clocks.py`, `one_wrong_clock_among_three_misdates_no_record`, and those of `overdated.rs`. The third bug is a race, which only that check's own script shows.

**Cost.** From version 5, about 15 bytes in the answer to each report. `--from` and Kafka's seek list the sealed partitions. After a misdated one, Kafka's seek scans from there. `--until` can give a record whose `saved_at_ms` is later.
Two wrong clocks that agree outvote a right one.

## What is left

All of this takes most clocks, fewer than three nodes, version 4, or a node that has heard no controller since it started or its clock stepped.

- Once a fast clock's date has come, its records look like right ones from before a slow clock. A start stays before them, since a repeat is better than a skip.
- Records that a slow clock has dated are in the span of that date.
- Kafka's seek does not see a fall among the partitions that have moved to pages of the map.
