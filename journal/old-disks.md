# Old disks: ask after every start, and have peers remember

**The default has since been turned round:** [a start is in doubt unless there is proof for it](bugs/an-old-disk-voted.md).

Written afterwards, from the code and its history. [Counterexamples](../docs/internals/counterexamples.md#disks-that-go-back-in-time) has the traces.

## The problem

Raft trusts each disk to keep its votes and acknowledgements. Say that A and B commit a record which C never gets, and B comes back from a
backup. Then B and C are a majority that elects a leader without the record.

Two [promises](../docs/promises.md#the-promises) pull apart here. P6 wants B to wait for A. P4 wants writes within 5 seconds although A
may be dead for good. And from inside, an old disk can look just like an honest restart.

## Options

| after a start, a replica | old disk | one node dead for good, and another restarts |
|---|---|---|
| trusts its disk, as plain Raft does | loses the record | carries on |
| waits to hear every other member | safe | waits for ever |
| **asks them all, and settles for a majority unless there is a sign of an old disk** | safe, given a sign | carries on after a second |

The third came from the starting design, and has been in the wrapper since its first commit, `a2bf150`. The second is there as
`--strict-recovery`. The first can be had in the simulator, by switching off "a replica inquires after every start", and
`the_only_observer_restarts_and_forgets` then fails.

The asking is the [*inquiry*](../crates/consensus/src/recovery/inquiry.rs). The replica counts the highest term that it hears as one that it has voted in,
and backs no log that is behind the best answer. The design allowed two seconds for a silent member, and the code gives one.

## The signs

| sign | catches |
|---|---|
| a file's inode or birth time is not the one in the manifest | a folder restored with `cp` or `tar` |
| [a damaged write](torn-or-damaged.md) | a disk that has lost part of what it synced |
| a peer remembers a write that the disk has not made: its [*mark*](../crates/node/src/recovery/suspicion.rs) | a snapshot restored beneath the file system |
| the operator gives `--restored` | the same, with no peer to tell |

An empty folder needs none of this. It draws a new id, and so is a member of nothing.

## What went wrong

Waiting for the longest log stopped groups that had a majority, when that log's owner could not be elected. It might be
[a learner](bugs/learner-had-the-longest-log.md), which now may stand. Or it might be [partly cut off](bugs/partly-cut-off-node.md) or
[stalled](bugs/longest-log-could-not-lead.md). Then only what it knows to be committed now counts, unless there is a sign.

In other places it was too trusting: [an exposed disk could forget that it was exposed](bugs/exposed-disk-forgot-that-it-was-exposed.md),
[a group went on without records that damage had taken](bugs/went-on-without-saved-records.md), and
[a former voter came back with no log](bugs/returning-voter-had-forgotten.md).

## What is left

A snapshot that is restored unannounced, while every node that could tell is out of reach, still loses the record.
[Operations](../docs/recovery.md#what-cannot-be-detected) says so, and the audit's `documented-loss` does it to real processes.
