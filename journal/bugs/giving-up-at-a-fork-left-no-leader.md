# Giving up at a fork left partitions without a leader

**Found by** the last tester of 3475a4ac. a3dea9c8 has it too.

**How it shows.** Three nodes go back to a backup, and are given up. Two are then started on copies of their later folders, and meet the third 6 s late. The controller halts, as it should.
The `give-up` that `status` names succeeds, but the open partitions never get a leader. `force-seal` gets no answer, and restarts do not help.
One later folder is enough in about one run of three: 8 of 27 on the latest code, and 7 of 15 on a3dea9c8. 207af5da failed 3 of 3.

**Cause.** The returning voters took the present history's map from a peer, and kept their logs of the history that was left. An envelope names only its sender's map, so the sound voter now took them for its own kind.
Raft compares logs by term and length, and the history that was left had had more elections. So one of its logs won, and either halted the controller or made the sound voter stop with `has forked`.
A log was deleted only when a leader's append showed the fork, which never happens to the leader's own.

The first guess, that old watermarks raised a doubt which `give-up` had settled, was not the cause. They do, but that only makes the sound voters hear every other.

| option | result |
|---|---|
| delete such a log as soon as the node's map has left it | Tried earlier. Snapshots of all the voters then [deleted the only logs that there were](later-copies-of-most-voters-stopped-the-metadata-group.md). |
| delete it at any Raft message from a run that the map knows | Not built. A registered run can have a superseded log too, so that proves nothing about its log. |
| let such logs vote only among themselves | Not built. Two of three would elect a controller that halts, and `status` would advise giving up while the third voter was merely restarting. |
| close the log, and ask the other voters where theirs have led | Chosen. |

**Fix.** [A superseded log](../../crates/node/src/recovery/superseded.rs) has no replica, and nor have the node's coordinator shards. It is deleted once another voter's log has led to a map from after the operator's choice.
If every voter has answered and none has such a log, the logs are opened again, so that a controller can halt and tell the operator. An answer counts only for the run that gave it, since a restart may bring another folder.

A branch from such a log now makes every open partition jump. Without that, giving up the last sound voter left a partition waiting that no command named.

One seed in 400 of `three_of_five_voters_return_late_…` then had no leader. The map had just stopped wanting a returning voter, so it deleted its log and kept no replica, while the group still counted it and waited for its answer.
Such a node now keeps an empty replica until the group dismisses it.

**Test.** `scenarios/superseded_logs.rs`. All four failed before the fix. `tests/known-issues/backups/giving_up_at_a_fork_leaves_no_leader.py` plays it on real nodes.

**Cost.** Two messages, sent only while a log is superseded.

## Folders that had applied nothing of the other history

**Found by** a reading of the code. Most voters' folders were copied between an election and its first commit. Their metadata logs then looked merely behind, a coordinator shard's log won, and the sound voter stopped with `has forked`.

**Fix.** A log from before the operator's choice is superseded too, if its folder lacks the run that the map has for its node. To judge by unapplied entries would not do: only the shard's log may have any.

**Cost.** Such a voter catches up from nothing.

**Test.** `folders_from_between_an_election_and_its_commit_stop_no_sound_voter`.
