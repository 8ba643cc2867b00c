# Kafka's consumers never reached the end after a restore

**Found by** a review. A restore or a forced seal makes a slot's end jump. A fetch in the gap got nothing until someone wrote to that slot. So `kcat -e` never ended, and Connect, which
reads to the end before it writes, never started.

**Fix.** When a search finds nothing between the offset and the slot's end, the fetch gets a batch with no records just below that end, as after Kafka's own compaction. A cursor that is
already reading searches again once its walk has come through a jump. The test is `consumers_reach_the_end_of_a_topic_that_is_quiet_after_a_forced_seal`.

**Cost.** One more search for each slot and jump. No format has changed.

## A group skipped records once retention had passed the jump

Once retention had deleted all that a slot had before a jump, a consumer that had read all of it was told `OFFSET_OUT_OF_RANGE`, and by default then skipped to the end.
Nothing said any more where the slot had ended, so it could not be told from one that did miss records.

**Fix.** From cluster version 3, a sealed file and its object end with the table of slots. An heir notes each slot's [jump](../../crates/replica/src/slots/slot.rs), and children inherit the last eight.
A reader that finds a higher offset at the floor asks for them, with `SlotJumps`. It is out of range only if the jumps do not cover all that lies between.
The test is `only_a_consumer_that_has_missed_records_is_out_of_range_after_a_restore`. Keeping the old end in the low bits of the new offset would have needed no request, but says nothing of a consumer that had read lost records.

**Cost.** A few bytes for each slot in every sealed file, a new request, and a second search for such a consumer. If no ancestor can say where a slot ended, the jump is taken to begin at zero:
a consumer that was behind is then served from the jump and told nothing, since the error would make most clients skip more. Jumps from before version 3 are not known.

**A second reader** added `only_a_consumer_that_has_missed_records_is_out_of_range_after_a_forced_seal`, which passed.

## A jump whose start nobody knew

A file of version 2 has no table of slots, so after a restore from release 0.2 every jump began at zero. Once retention had passed it, a consumer that had missed records was told nothing.

**Fix.** The [read of old topics](../../crates/client/src/old_keys.rs) sees every slot offset anyway. It now tells each slot where its runs of records ended, and the slot fills in the jumps that did not say.
`init --restore` makes that read, of topics with one slot too. The test is `a_consumer_behind_retention_is_told_so_after_a_restore_from_version_2`, which was expected to fail.

**Cost.** A new step of a claim and a new change in an entry, in version 3. One more batch for each slot in that read. An upgrade now reads topics of one slot as well.

**What that left.** If a slot's last record before the jump expires before the read, or cannot be read, nothing says where it ended. To answer "out of range" then would make every consumer that had read it all
skip to the end. After a later loss that goes back to a file of version 2, the read waits for an operator, whom `status` tells unless the topic has only one slot.

**A second reader** read this fix, reran the first reproductions, and restored the store of a real release 0.2, with topics of one slot and of 1,024. Nothing broke.

## The read came too late, or the table was damaged

If the restore was interrupted before its read, retention could delete the records first. And an heir that went on without a damaged table took its slots' ends from an older one, or from none.

**Fix.** An heir reads the records of an object without a table anyway, for their keys. It now [notes each slot's last offset](../../crates/replica/src/rebuilt.rs) too, and commits those before its first record. In a topic it reads on past `--key-expiry`,
and reads the records of an object whose damaged table has been given up. The later read may now raise any jump's start, and not only fill in a zero, since an operator can cut the heir's short.

**Tests.** `a_consumer_is_told_of_old_records_that_expired_before_the_topic_was_read` was expected to fail. It now leaves out the late read, checks both sides of the slot's end, and lets the heir finish before anything expires. Without that wait, the next test's retention came first.
Also `an_heir_finds_where_a_quiet_slot_ended_though_its_keys_have_expired` and `a_consumer_is_told_of_missed_records_whose_object_had_a_damaged_table`.

**Cost.** No format. After a restore from release 0.2, a topic with `--key-expiry` takes no writes until all its history has been read, like one without. To give up a topic's damaged table takes a read of that object.

## What has no fix

A slot's last record may have expired before a restore from release 0.2, or be unreadable. Take two clusters in which it had five records and ten. Their stores can be the same, since the other slots can make up the difference.
A consumer that asks for offset 5 has read everything in the first, and missed five in the second. To say "out of range" to both makes the first skip, by default, what has been written since the restore, and that is every consumer of a quiet slot.
So it was served from the jump, and missed only what no longer exists. [Now both are stopped](a-consumer-was-taken-across-a-jump-of-unknown-start.md).

## A second reader: a consumer that had missed nothing was made to skip

**The rebuilt ends caused a new bug.** A slot had jumped once, and only the damaged table knew. The heir took the last record for the start of its own jump, and so forgot the first.
Once the records before that had expired, a consumer that had read them all was told "out of range", and would skip all that followed. The read could do the same, now that it may raise a jump's start.

**Fix.** The heir rebuilds the jumps too: between two partitions' records, between a table and the records after it, and before a slot's oldest record if its offset is high enough to follow one. The read raises a start only by less than a jump.

**Tests.** `a_consumer_is_served_or_stopped_but_never_moved_at_a_jump_that_a_damaged_table_had` failed without it. The unit tests are `the_jumps_between_records_are_rebuilt_and_so_is_one_that_may_come_before_them`
and `a_read_does_not_move_the_start_of_a_jump_past_one_that_is_forgotten`.

**Cost.** Nothing tells such a jump from records that had expired before the rebuilding, so [as above](#what-has-no-fix) a consumer that is behind those is served, and not told. That takes a slot that has jumped before, or has had 2^31 records.

Any writer of a topic could also tell a slot where it ended. [That is fixed](a-writer-could-speak-for-the-read.md).

**Another reader** went through the rebuilding of jumps, and found no way to make a consumer skip that has missed nothing. That was by reading, and by running its tests again.

## Retention came before the read

The heir's ends did not cover three cases: retention that is faster than the heir, records before a loss under release 0.2, and records that only holders have. The topic's read gets all of those, unless they expire first.

**Fix.** In a restored cluster, [retention waits](../../crates/control/src/controller/retention.rs) for a topic that has never been read. `retention_waits_for_the_read_that_follows_a_restore_from_version_2` failed without it. No test has a loss under release 0.2 in its store.

**Cost.** If the command is interrupted, such a topic keeps its records in the store until it is run again, and the cluster is not healthy meanwhile. A missing object of that topic no longer expires out of the way: put it back, or give it up.

**Left, and not tried.** Retention does not wait after a forced seal in a cluster that was never restored, which may have no store, nor for a topic that is to be read *again*, which is only a warning. Either could fill the disks.
There, a slot whose last record is in a file of version 2 that only holders have, or that expires before the heir gets to it, does not tell a consumer that is behind. That consumer misses only what no longer exists.

## Retention could wait for ever

Another reader tried to break that wait.

- **It could have no end.** No read gets past a lost page of the map, and only retention removes one. So each waited for the other: the topic grew in the store for good, and its old keys were never claimed.
- **`status` did not say so.** It was not healthy, and asked for the command, but named only the harm to keys or consumers.

It is the store that would fill, since local files go by `--local-retention`.

**Fix.** The wait ends once an operator has let one of the topic's heirs go on without an object or a page. `status` says that retention deletes nothing while it lasts.

**Tests.** `retention_does_not_wait_for_a_read_of_history_that_an_operator_has_gone_on_without` failed without it. It damages objects, since a real node makes its first page at 8,192 partitions: the page is by reading.
`retention_waits_for_the_read_that_follows_a_restore_from_version_2` now checks `status` too.

**Cost.** For such a topic retention can come before the read again, as before the wait.

The wait still went on if the history was lost after the heirs had read it, since an operator then had nothing to go on without.

**Fix.** It also ends once a node has found an object or a page of the topic lost, and no heir waits. They have then noted where the slots ended. When the lost history has expired, the read gets through and the topic takes writes.

**Test.** `retention_does_not_wait_for_a_read_of_history_that_is_lost_later`. The page is again by reading.

History that is not due may yet be put back, so only `--skip-reading` goes on without that.
