# An old disk voted, and saved records were lost

**Showed as** 0 of 100 saved records. A and B saved them while C was down. B's folder was then put back with `cp -a backup/. folder/`, or its machine booted from a
snapshot. B and C went on without A after a second.

**Cause.** [A start was trusted unless there was a sign](../old-disks.md) of an old disk. `cp` into files that exist keeps their inodes, and a snapshot keeps everything.

## The fix

A start is now in [doubt](../../crates/node/src/recovery/doubt.rs) unless there is proof for it, and the doubt outlasts restarts.

1. **The process has restarted.** After each sync, and before any ack, the node writes the number of that write to [a locked file](../../crates/storage/src/disk/run_file.rs) outside its folder.
   The file names the kernel's boot. A folder that reaches it is trusted, and one that does not is demoted.
2. **The machine has rebooted cleanly.** A stopping node falls silent in Raft, and tells the other members. Where a group cannot do without it, it names one that has answered as its
   [witness](../../crates/node/src/recovery/witness.rs), on its own disk. The witness vouches to the next run that it meets, and to no other.
3. **Enough others are sound.** A replica in doubt need hear only so many members, not in doubt themselves, that every majority has one. It first moves them on to a much later term.
   Otherwise a leader that it cannot hear could still use an ack that it has forgotten.
4. **Otherwise it waits,** and says for whom. [An operator can end that](one-lost-disk-ended-a-cluster.md).

**Tests.** `doubt.rs` in the simulator's scenarios, and `old_disks.rs` in the process tests. Nearly every rule has a mutant, named `doubt: …`. The random search now rolls disks back
at a boot and in place, reboots after clean stops, and clones without any sign.

On the way, a leader of a quiet group whose first handover had failed turned out never to try again, so that its node ran into the 3 s limit and named no witness. It now looks again, and the last word is said after 2 s in any case.

Seed 2294 found a deadlock. Two replicas in doubt waited for the longest log, whose file only they could repair, with entries that they did not know to be committed. They now take its word for that.
Test: `the_longest_log_needs_an_entry_that_only_it_knows_to_be_committed`.

Seed 6305 found that a kill between a run's first write and its count left the next start in doubt. A run that is proved is now counted from its start.

## What it costs

- **Availability.** If one of three replicas loses power while another is away, their groups wait for that one. No design avoids it. After a loss of power from which A never returns,
  B and C have the same disks and inputs as when B was rolled back and A is late. A cut that keeps a rebooted node from one member does the same.
- The first start after an upgrade has no proof, so it needs the other members. Rules 2 and 3 need cluster version 3.
- Rule 3 costs one election in each group. A stop takes one more round trip and sync, or 0.7 s beside a silent member. Each sync is followed by one small write to memory.

## Tests that had to change

`one_node_is_dead_for_good_and_the_others_restart` and `every_client_has_been_driven_into_a_zone_that_is_cut_off` cut the power and demanded writes without the third replica. They now kill the processes in
silence, with the same limits. `every_node_loses_power_and_one_never_returns` has the loss of power: nothing is acknowledged before the command, and writes resume within 5 s of it.
`the_only_observer_restarts_and_forgets` cut A's power and rolled B back with its memory. It was split, and has been put back as it was: see below.
The random search asks five seconds of a majority without the disks that have just lost power, or else of all nodes together.

## What is left

- A snapshot that includes the machine's memory, while every node that could tell is away, or is unfit to lead.
- Two waits after a clean stop, which [no design avoids](#a-witness-that-was-cut-off). A clean reboot waits too if the witness's machine boots meanwhile, or if the third member stopped cleanly just before.

## A second reader

**The fix had lost a record that the last release kept,** and splitting `the_only_observer_restarts_and_forgets` had hidden that. A has the record, has lost power, and cannot hear C. B has gone back with its memory.
A may not lead now, so B elected C. Waiting for A would stop two sound replicas for as long as the cut lasts. So A [sends its last entries to B](../../crates/consensus/src/group/recovery/tail.rs), as the append that their leader
could have sent, and B waits up to 1.5 s for them. That needs no new message. The test is as it was, and fails without this. The split one stays, as `the_only_observer_restarts_in_other_ways`.

If a later term has begun, B takes them only where they overwrite nothing, and does not acknowledge them: `the_only_observer_loses_power_before_an_election_and_is_cut_off_from_one_member` lost the record without that.
The record was still lost if they did not reach B in time, or could not be taken. So the limit of 1.5 s has since gone: `the_only_observer_has_lost_power_and_can_neither_lead_nor_pass_its_entries_on`.
That costs a wait for as long as the cut lasts, where A has lost power, B has restarted, and A's entries cannot be passed on.
The mutant of a leader whose followers wait had survived, since its test did not cast the metadata group's leader. It now does.

`--trust-disk` did not end a doubt that an earlier start had noted, so it was of no use once the wait had begun. Before version 3 that left only a forced seal, which forgets `key_seq` numbers there.
It now does: `a_wait_before_the_cluster_has_been_upgraded_is_ended_by_trusting_the_disks` failed before.

**A third reader found two holes in that,** by reasoning. A replica whose entries a leader had replaced in the same turn sent the stored, stale ones in the new term, which could overwrite a committed entry.
It now sends nothing until its stored log ends as Raft's does: `a_replica_in_doubt_passes_on_no_entry_that_a_leader_has_just_replaced`. And two changes of members could be passed on without word that
the first was committed, which allows two majorities. The tail now stops before any: `a_replica_in_doubt_passes_on_no_change_of_members`. So entries of the metadata group behind such a change are not passed on.

## A witness that was cut off

**Showed as** a lost record. B stopped while A was down, and named C. B restarted, and saved a record with A while C was cut off. Then A died, B went back to a snapshot of its stop, and C vouched for it.

**Cause.** Two things are wanted after a clean stop: that a restart of the process goes on without C, and that a reboot goes on with C alone. The story above is the first and then the second, and
in each half every node has the disk and the inputs that it would have if the silent one were dead. So no design has both and loses nothing.

**Fix.** A node that has named a witness promises nothing in that group until one of its runs has met it. That is noted on disk with the naming. A witness that has lost its vote is not waited for, and its word no longer counts.
Test: `a_witness_that_is_cut_off_for_a_whole_run_has_no_old_disk_to_vouch_for`.

**Cost.** If A is down when B stops, and C dies before B is back, A and B wait for `node give-up` or `--trust-disk`. No seal is forced. Stopping a whole cluster in turn would often have come to that, so
a member that has itself stopped cleanly in the last 30 s is no reason to name a witness. A reboot in that time then waits for it.
`a_witness_that_was_down_meanwhile_does_not_vouch` saved a record during just such a run. Its witness now meets that run before it is killed.
The random search met the wait in 2 seeds of 4,000 (2266 and 2867). The majority that it heals now includes the witnesses that its nodes have yet to meet, with the same five seconds.

**Why a clean reboot waits if a replica dies after the stop.** B cannot know which of the two will die, so each would have to be able to vouch alone. Then B can reboot on A's word while C is cut off, save a record with A, and go back
to the snapshot on C's word. Naming one in every case would cover half of the deaths, but by the rule above every ordinary restart would then depend on that one node. Both waits have a test in `doubt_left.rs`.

## A second reader of the witness

**A witness that was losing its vote still cost committed entries.** B's run stopped waiting for C as soon as it heard of C's removal, which only B's own ack could commit. C was cut off, and had not heard that the step before was committed.
It vouched for B's snapshot, and the two elected a leader under the old voters. B now waits until a sound member says that the change is over, so that it was made without B. Test: `a_witness_is_cut_off_while_it_is_losing_its_vote`.

**A restart of the witness's process ended its word,** so one dead node, one restart and one clean reboot stopped the cluster. The witness now keeps last words on its disk, and believes them at a start that the machine's count proves.
So B counts it as met only when it says that it has saved that. Tests: `one_node_is_dead_and_the_witness_restarts_while_the_other_reboots` and the two after it, in `witnesses.rs`.
That costs two messages of cluster version 3, a small write at each member when a node stops or returns, and a wait if the witness's disk hangs while the third member is back. `status` then names the witness.

**The waits were tested, and no design was found without them.** A restart in the same boot cannot withdraw the naming: a snapshot keeps the note, a boot clears the machine's memory, and the witness is the node that cannot be reached.
Nor can a lease end it, since a reboot takes minutes and the limit is five seconds. Once B has stopped, nothing need pass between C and the other two. So B must choose at its stop between "A and B go on without C" and
"C vouches without A", and the rule of 30 s is a guess at which will be wanted. Each wrong guess has a test in `doubt_left.rs`. A node that knew its machine to be shutting down could guess better. That was not tried.

So the random search was wrong to demand writes there, and `a_witness_that_has_died_is_given_up_and_nothing_is_lost` is the strict test of that case. But the search takes the node's own word for whom it has named.
`nodes_restart_in_turn_and_any_other_dies_during_any_restart` holds it to naming nobody while all are up. Rolling reboots, `safe-to-stop` and `healthy` have scenarios beside it, which passed as they were.

Passing a tail to a candidate lengthens a log along one leader's, acknowledges nothing and stops before any change of members, so the argument for Raft's elections holds as it is.
Two scenarios at the end of `five_replicas.rs` deliver such tails late, and found nothing.
