# 186 duplicates in a stalled cluster

**Seen.** One run of `thousand-nodes.toml` starved its machine and [stalled to the end](../false-alarms.md). It counted 186
records as `duplicated`, and 35 members had been expelled. The benchmark's rule for repeats had been
[corrected](duplicates-that-were-not.md) three minutes before the run began, so this looked like a breach of P5.

**The run had the old rule.** The commit that its author made just after it does not descend from the correction.

**What is promised.** An expelled member's successor starts from the last commit that the group accepted. So it may repeat what
that member had delivered beyond `confirmed()`, once for each such death, and nothing else. We read the ledger and the member
for another way back, and found none: commits only rise, and a member that lets go commits in the same heartbeat.

**The experiment.** 3 nodes, 120 members in two processes, 30 s of load with splits, and SIGSTOP. "Old" is that
very commit. Each cell is one run, and gives `duplicated`, with `redelivered` in brackets.

| faults | old | corrected | now |
|---|---|---|---|
| Each half of the members paused for 9 s | 0 (77) | 0 (103) | 0 (90) |
| Members paused while one node, or all, are killed and paused | **85** (1) | 0 (75) | 0 (47) |
| Half paused for 70 s | 0 (74) | 0 (95) | 0 (97) |
| Half expelled, then no majority for 62 s | **12** (86) | 0 (110) | 0 (109) |
| The same, until after time is up | **52** (0) | 0 (66) | 0 (128) |
| The same, and the expelled do not hear before the last audit | **110** (0) | **112** (0) | 0 (54) |
| Broken: an expulsion sets the commit back by 20 offsets. Faults of the first row | | | 395 (88) |
| Broken likewise. Faults of the last row | | | 174 (98) |
| Broken by one offset. Faults of the first row | | | 69 (105) |

In every sound run the repeats come to one or two for each expelled member, whatever they are called.

**The simulator** seldom expels anyone: 697 seeds of 100,000. So we ran 3,000 with storms of up to 40 s, six members, and clients paused for
5 to 10 s. Members heard of 683 expulsions, 8,837 late heartbeats were refused, and no successor began below a confirmed commit.

**The corrected rule had a hole too.** A member handed in its uncommitted records when it heard that it was expelled. In a
cluster that stalls to the end, it never hears. Now, when time is up, a member whose lease has run out is taken for dead. No
other can have been replaced. This excuses nothing that was confirmed, and nothing in a run that ends in time. It would miss a
repeat of the unconfirmed records of a member that had lost its lease and had not been replaced.
A unit test covers the write-off. The scenario `a_member_is_replaced_and_never_hears_of_it` covers what it rests on.

**Verdict.** The checker miscounts in just these conditions, by about this much, and we found no fault in the system. The run's
own records are gone, so that is an inference. That commit also had [a rare way for a ledger to lose
commits](returning-voter-had-forgotten.md), since fixed. It needs a voter to be removed and then seated again.
