# A forked node overwrote the only copy, or went on beside its fork

Both need a disk that has gone back unnoticed, so that B and C go on without records that A still has. A must then stop with `has forked`.

## It overwrote them

**Showed as** a healthy cluster with none of 100 saved records. They were the last entry of a quiet partition.

**Cause.** A stops only for entries that it knows to be committed, and a commit index reached the disk only with the next entry. After a restart A took its last
entry for one that was never saved.

**Fix.** Once a second, and at a stop, a node writes each commit index that has moved. That is an append with no entries, which older builds skip, so no format changes.

**Test.** `the_only_copy_of_a_quiet_partitions_last_record_is_not_overwritten`.

**Cost.** One more sync after the last write of a burst. A node that is killed within about a second and a half of a commit may still not know of it.

## It went on with other records than its leader's

**Showed as** two replicas of a healthy partition with different records at the same offsets.

**Cause.** A replica that has not heard every member [skips terms](a-forgotten-term-hid-a-fork.md), but did not if some member had a leader. The next election then held
a forgotten term again, and to Raft both logs looked the same.

**Fix.** The replica remembers that it owes a skip, and makes it at the next election: when it is granted a pre-vote, gives one, or is asked to take over. A skip at
every campaign was not built. A replica with one bad link would depose a good leader by it.

**Test.** `a_forgotten_term_is_not_held_again_once_the_leader_from_before_it_has_gone`.

**Cost.** The first election after such a start takes one more round trip.

## The same, once the partition had been sealed

**Found by** the audit's `fork-of-a-sealed-partition`. A node stopped at a fork only while the partition was open. If that had rolled, the node copied the sealed file and dropped its log in silence.

**Fix.** A copy is [compared with the log](../../crates/storage/src/segment/fork.rs) as its chunks are checked. If the log has committed entries that the file lacks, their records are set aside before the file gets its name, and `status` warns.
It costs nothing otherwise. Test: `saved_records_are_set_aside_before_a_sealed_file_that_lacks_them_takes_their_place`.

## The same, at a node that was no longer to hold the file

It had only the ending to go by, and a fork's looks like that of any partition that went on without the node. So it deleted its log.

**Fix,** by a second reader. Unless the ending's term settles it, the node [looks for its last committed block](../../crates/storage/src/store/comparison.rs) in a holder's file, or in the object.
If that is not there, it goes back to one that is, and sets aside all after it. Blocks are compared since an object has no terms. No message or format is new.
Tests: `saved_records_are_set_aside_by_a_node_that_is_not_to_hold_the_sealed_file` and `a_log_that_merely_fell_behind_is_compared_and_deleted`.

Another reader found that this left out forced seals. One of those keeps whatever a log has committed before the ending, so a log that had forked earlier was still deleted. It is now compared too:
`a_log_that_had_forked_before_the_seal_was_forced_is_set_aside`.

**Cost.** A node that returns reads a footer and one chunk for each log whose partition changed leaders and was then taken off it. It keeps the log until a holder or the store answers.

## The same, after the last commit that the node knew of

Such a fork looks like any tail that was never committed, so its records were overwritten, or deleted with the log. Nothing at the node can tell the two apart: a follower is left with the same log by a leader
that saved the entry and went back in time as by one that crashed before its own sync.

**Fix, in part.** Every tail that a partition's log drops is [copied to `dropped-0`](../../crates/storage/src/store/dropped_tails.rs), whether a leader replaces it, a copy does, or the log is deleted.
Tests: the two `a_saved_record_that_was_not_known_to_be_committed_is_kept_…`. The `set-aside` files would not do. Every failover would then end in a warning, about records that must not be sent again.

**Cost.** A node that drops a tail makes one more write and two syncs, for which nothing waits. The two files take about 64 MiB at most, or a thirty-second of the disk, and may outlast a stream's retention.

A second reader found three faults in that, each with a test in [`dropped_tails.rs`](../../crates/storage/tests/dropped_tails.rs):

- Each tail was a job of its own, in the lane of seals, copies and snapshots. 200 logs queued 400 syncs there, and their blocks were held without a bound. There is now one job at a time, and a file's worth waits for the next.
- A block was written whole, though its lines can be six times its size, and was not counted. That could take the reserve and leave the disk full. A job now takes at most half of the room that is left for records.
- A line that a crash had torn spoilt the first of the next tail.

`tidelog dump` also called such a file damaged and empty, and now says that it is not a partition's.
The files are not emptied by retention or by a stream's deletion, which the limits now say. Their lines name only a partition, and a node's map forgets those.

**Left.** Nothing warns: `known_issue_a_fork_after_the_last_known_commit_is_not_reported`. Later tails push the records out in the end. A crash between dropping
and copying them, and a copy that was refused, [were fixed later](a-dropped-tail-was-copied-too-late.md). The next two paragraphs are from before that.

A full disk used to keep none either. A file's worth now waits in memory until there is room: `a_tail_that_is_dropped_on_a_full_disk_is_kept_once_there_is_room`. One whose write is itself refused is still lost.
A second reader found no fault in that, by reading only: what waits is bounded as before, nothing waits for it, and no job is started while the disk is full.
There is one try, with half of the room above the reserve, so a disk that has only just ceased to be full may keep a part. While a file's worth waits, later tails are not kept.

For the crash, a prototype started no write-ahead write while a copy was being made. It was run on only 50 scenarios, of forks, full disks and slowness: 49 passed, and one was stopped unfinished. So it has not been seen to fail, and a fix may be possible.
It was left out, with no time to test it further. Every ack of the node would wait behind the lane of seals and copies, and it does nothing for a log that is deleted or for a full disk.

No rule can warn of just these. Take a leader A that sends an entry to B and is killed. Either B never got it, or B saved it, A answered the producer, and B went back with its memory. Every disk and every memory is then the same in both,
and only the producer knows. The one way out is to answer only once a majority has the commit index on disk. That doubles every write's wait, and would save no record: it buys a warning.
Nor can every tail be kept. Any of them may be the saved one, and failovers leave them without end, so a disk must drop one or stop taking writes.

**The second round was then tried,** as a prototype. Each replica wrote its commit index before it answered, and the leader applied an entry only once a majority had reported that. It worked: the node of that test stopped with `has forked`.
But of the first 530 scenarios, 12 others failed, besides the three that expect the tail to be dropped. The run was ended there. In `a_node_dies_while_disks_with_slow_syncs_are_flooded`, `votes_take_half_a_second_to_come_back` and two more a write waited over 5 s,
and three reshards missed their limits. Not all were traced, and some may be the prototype's own faults. It was undone: it would break the five seconds at failovers under load, for a warning after a snapshot with memory.

Two partial rules were not built. One is to keep, and warn of, only the dropped records that their producer never sends again. That would also warn whenever a producer dies with its leader.
The other is a warning for when A's watermark shows that B went back. That takes a write of B's that A has noted, while no committed entry has forked, and while all others that noted one are away too.

## The same, at a node that was given up

It heard only how each forced partition ended, and no peer serves it, so it could not compare its log. The ending's digest is of the whole partition, and proves nothing of a part.
The first try set aside each log that the ending's term does not vouch for. The test's node then set aside three records where two were lost: all that it had. Any node that was away through a change of leader
would do the same, and the file is there to be produced again, so it was undone. To lend it the sealed file would help only if the peer that it meets holds that.

**Fix.** Each survivor reports the first entry of each of its terms, and the map keeps those of the log that was chosen. Two logs that have an entry of one leader's are the same up to it, so these show just where any other log parts from it.
A node that was given up is sent them with the endings. Any other node uses them too, so it no longer sets aside a tail that was kept. Test: `a_node_that_was_given_up_sets_an_earlier_fork_aside`, which was expected to fail.

**Cost.** A new entry of the metadata log, and new fields in the map and two messages, all from version 3 on. The map has a few bytes for each term of a forced partition, for as long as it has its ending.

The map has no terms of a partition that rolled, or is still open. Those [come from its holders](a-given-up-node-kept-a-fork-to-itself.md).

**A second reader** found no fault in the terms. By reading, they leave the map with their ending, and are neither sent nor kept below version 3.
But they hid a rule from its test: the scenario of a fork before a forced seal now passed without any comparison, which a map without terms still needs. `a_log_is_compared_with_what_a_forced_seal_has_kept` fails without it.
That scenario was tried at version 2 first. At one seed a peer noticed the old disk, so the group rightly waited, and the script's write was not answered.
