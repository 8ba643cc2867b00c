# Mutants in place of switches

## The problem

To prove that a rule was needed, we wrapped it in `marks::rule("…")`, which a test could turn off. That proof was worth having: a
scenario that passes with and without its rule tests nothing. But there were 130 switches in 62 files, and every reader paid for them.
About twenty came with a deliberately wrong branch beside the right one. Several functions took a parameter that only the wrong branch used:
the reshard code was handed the leader's wall clock, under a comment saying that the leader's clock has no say. And a cargo feature was all
that kept the switches out of the program.

## The options

| | one full run | what it shows | upkeep |
|---|---|---|---|
| keep the switches | part of every test run | that this scenario needs this rule | in the reader's way |
| `cargo-mutants` | a build for each of thousands of mutants. Not tried | that some test notices some change | a list of survivors to excuse |
| a patch for each rule, each built alone | a build for each. Not tried | the same as the switches | a patch stops applying when a line near it changes |
| **a list of expressions, all built at once** | **one build: 3½ minutes in all from cold, on a busy machine** | the same as the switches | an entry stops applying when its own expression changes |

`cargo-mutants` flips operators and empties functions. That cannot write "thaw after waiting long" or "take a new producer id", which are
the mistakes that other systems made. Nor does it tell a broken promise from a slower election.

## What we chose

[`tests/mutants`](../tests/mutants) has 72 entries of about five lines. [`scripts/mutants`](../scripts/mutants) copies the source,
and turns each quoted expression into `if chosen { mutated } else { original }`. So the switches still exist, but only in a generated copy.
All 72 are killed, and an entry that changed nothing was reported as surviving. Each test is also run on that copy with no mutant chosen, and must pass.

An entry names a crate and no file, and is matched without regard to white space, so moving or reformatting code does not disturb it.
Renaming does: three entries needed mending within minutes, when the producer's types were renamed. So `scripts/test` checks in two
seconds that every quotation is still there, and prints how to mend one that is not. It cannot tell that a replacement has stopped compiling, or
that a mutant now survives. Only the full run does.

The switches were removed by script. To see that nothing else changed, we ran 1,000 seeds before and after: the counts of faults, writes
and partitions, and of every rare branch, were identical.

## What was given up

The other 58 switches guarded against stalls, or kept placement, balance and health reports sensible. Their scenarios still run, with the same
seeds and limits, but nothing now shows that each would fail without its rule. Those rules are policy, and change often.
Commit `f1b8aec` has every switch, and its scenarios say which rule each one needed.

A later review put 39 of those back as mutants. Two more could not be. The scenario for "a parent hears from its followers before it stops
writes" now passes without that rule. The one for "a node that has turned a request away is asked last" wastes three probes on its eleventh
seed even with the rule.

The last 18 have been put back since, those two among them. Three scenarios had come to pass without their rule, because another rule had taken over their case, so each of those rules got a case that only
it can serve. The wasted probes were [a fault of the router](bugs/probes-went-the-same-way-twice.md).

That review's full run also showed what `--check` cannot. One replacement had stopped compiling. And the lifeline's short lease had come to hide
the long one, so that its scenario passed without it. It now also has the member withdraw its lifeline first. **Run them all after a redesign.**

`tidelog-sim --without RULE` is gone. To search at random without a rule, run `scripts/mutants` once, and then
`MUTANT='the rule' cargo run -p tidelog-sim` in `target/mutants/`.

`marks::reached` stays. It is one line that counts a rare branch, and cannot change what the code does.

## The run of 417

All were run in one go after the fixes for release 0.2's bugs, which took 20 minutes, eight at a time. Two entries did not compile at first: one quoted a match arm, and one a borrowed temporary. **402 were killed.** No rule was dead code.

Six were not needed by their test, since another rule had taken over its case. Each is killed now.

| the rule | what hid it | what we did |
|---|---|---|
| a candidate does not count on a member that has refused it | that member passes its tail on | a scenario in which the two logs have parted |
| the two about probes | the link drops large repeats | cases with small entries, and a bound on the wait that follows each link's rate |
| a leader says that a probe is pending | a leader that is held back says so too | named the scenario with longer syncs |
| a drain waits for settled voters | the check for a change in flight | the mutant takes out both |
| a slot hears which batches had no answer | the batch is refused, and so not doubled | the scenario demands that it is not refused |

Two scenarios could not play 30 seeds in ten minutes, and now get four. **Seven failed with their rule,** on a seed beyond those that `scripts/test` plays.

| the scenario | seed | why |
|---|---|---|
| `nothing_is_released_to_a_replica_of_the_bucket_…` | 3, 16, 17, 22, 26 | [A sweep deleted every catalogue](bugs/a-leader-released-files-to-a-replica-of-the-bucket.md). Fixed |
| `a_new_leader_goes_from_a_void_freeze_…` | 10 | The script's fault. It killed the leader before an heir that had lost power had heard it, and the heir rightly waited. It now skips such seeds |
| `keys_change_faster_than_whole_pieces_…`, merge | 91617482 | Open. The rows left jump by thousands late in the transfer, probably with one large batch. Only a new low counts as progress, so the merge is rolled back while pieces still flow |
| `a_node_dies_while_a_fleet_floods_a_few_partitions` | 7 | Open, not traced. A small write waits over 5 s after the death |
| `a_node_dies_while_a_few_partitions_on_slow_syncs_…` | 9 | The same |
| `a_quiet_stream_does_not_wait_…` | 10 | Open, not traced. A write has no answer when the flood ends, over 5 s later |
| `every_node_of_a_large_zone_knows_…` | 2126130946 | Open, not traced. One node of 40 does not send clients away 5 s after the cut |

The five that were open [have since been traced](bugs/five-seeds-that-waited.md). Their mutants were not tried in this run.

## The run of 499

All were run in one go on `a5beb17c`, twelve at a time on a busy machine. **487 were killed.** The other twelve have been killed since, each by itself. The whole run has not been repeated, and lacked the entries that came later.

| the rule | why it survived | what we did |
|---|---|---|
| a cluster that has been replaced writes no catalogue | Its first look came before the order to take over, and another check then made it yield. | A scenario in which the store is out of reach until the order is committed. Without the rule the old cluster takes the store. |
| a slot hears which batches had no answer | The batch was doubled, but the script ended for want of its mark before the topic was read back. | It reads back first. |
| a partition that asks little has its turn first | Thirty seeds did not end in ten minutes. And on three, the streams' turns hid it. | A quiet partition in the flooded stream, on three seeds. It waits 2.2 s at most with the rule, and 8.2 s without. |
| left-over groups do not use up a stream's allowance | The runs that are reserved for open partitions hid it. | A test whose partitions are nearly all sealed. |
| peers that trickle from one zone do not excuse each other | A node now times its own link, which tells the second such peer from the first. | A scenario with three. Only its seed 22 was seen to need the rule. |
| a reader leaves a holder that says that it is slow | The script's fault: on seed 6 its trap caught nothing. | It skips such seeds, once the reader's wait has been checked. |
| a busy node gives way only once; witnesses from every zone; few strangers are checked | Thirty seeds did not end in ten minutes. | They get four, three and three. Each is killed on its first. |
| writes that outrun a key table's pieces are slowed | **It fails with its rule** on seed 91617484: the known issue of [a merge that takes over 15 s](bugs/five-seeds-that-waited.md). | The mutant gets three seeds. The bug has [since been fixed](bugs/a-merge-waited-for-batch-after-batch.md). |
| a leader whose disk is behind waits for its followers' disks | **It fails with its rule** on seed 18: a small write waits 5.14 s after a death. | The mutant gets four seeds. The bug has [since been fixed](bugs/a-death-after-a-long-flood-held-a-write.md). |
| a relay that has refused is passed over | Scouts find a relay that works, for up to sixteen partitions at a time, and its test had one. | A scenario with 1,024 partitions. Without the rule a write has no answer after 5 s. |

## The run of 546, which was not finished

The first try did not compile: two entries quoted half an expression, which `--check` does not notice. They are mended.
The second had the code of `618d36cb` and four cores, and took the 72 entries that were new or changed since the last run first. All of those were killed.
**In all, 541 of the 546 were killed.** So `scripts/mutants` fails.

| the rule | why it survived | what we did |
|---|---|---|
| nobody waits for a stalled node | Its scenario now passes without it, probably since a stalled holder is asked for its tail. | It names another, which fails without the rule and passes on 30 seeds with it. |
| a read of a topic tells its slots where they ended before a jump | Its test passes without the rule, perhaps since an heir now rebuilds those ends. | Nothing. It is not traced. |
| a silent child holds no writes up | Its scenario cannot go on as written on seed 36, even with the rule: the message that it holds up never came. No promise was seen to break. | Nothing. It is not traced. |
| a removed voter says what it knows to be committed | Not traced. Its scenario passes on 100 seeds without it, and the others of memberships on ten. | Nothing. **No test is known to need this rule.** |
| nothing is kept for a restore that lost its race | **Its scenario fails with the rule** on seed 23, where a restore's heir has "opened before its parents were sealed". Such an heir is born open. By reading, the check is wrong: it asks the newest map, which forgets that once the script has deleted the stream. | Nothing: the check and the seeds are unchanged. Without the rule it fails on seed 0, as it should. |

## The run of 783

It has [an entry of its own](mutants-of-release-0.3.md).

## Assertions

The core had twelve assertions. We added 31, in the replica, consensus, the map, consumer groups and the write-ahead log. A node aborts on a panic, and one
in the code that applies a committed entry would abort every replica, again at each start. So we kept to two kinds:

- what a part's own structures guarantee whatever it is sent, such as "a partition is in one reshard at a time";
- what a leader is about to propose, such as "one voter changes at a time". That stops one node, before the entry is in the log.

We left out what is true only if peers and disks are honest: that terms rise along a log, and that a merge's decision has the ending at which its
participant froze. The simulator checks agreement from outside. The two that cost a lookup for each record or session are `debug_assert!`s,
which `scripts/test` runs and a release build does not. No assertion fired in 4,000 seeds, so they have found no bug yet.
