# The checks of release 0.4

They ran side by side on four cores of a shared machine, whose load average was 60 to 350. So they judge answers, and say little about waits. No loss or wrong answer was found.
The release's code was frozen at 99677b30, and a few small fixes followed. The *late build* below is that commit with the first of them, aa1eb38e.

## Mutants

`scripts/mutants --since 9d3d730a` on 7fc8ce6c, and then the older ones, cheapest first, on that commit and on 799423e1.

**The list did not compile.** About twenty of the newer entries were not whole expressions, and the script's copy of the source lacked the stored samples. `--check` had passed all along, since it only looks for the text. It now refuses unbalanced brackets too.
A scenario's mutant is now tried on 3 seeds before 30, which is what made most of the list fit into an hour.

| | tried | killed at first |
|---|---|---|
| added or changed since 9d3d730a | 198 of 198 | 195 |
| older | 797 of 809, all but the slowest | 786 |

Six of the 14 survivors stay.

| survivor | why | now |
|---|---|---|
| a new history leaves staged offsets to their coordinator | Its test plays a move, which has since got a path of its own | A new test kills it |
| a rescue refuses a file whose table is of a later partition | The scenario failed, but only as a script that cannot go on | It judges where the partition ends, and kills it |
| keys expire by the cluster's clock; pieces beyond the brake's limit lower it too; a voter that has forgotten its log asks who the members are; an old van is a native key | Their tests no longer need the rule | Each names another test, which was seen to fail without it |
| giving up on a `key_seq` gives up on the key's later records; a record is not dated before the one ahead of it | No test that we tried needed the rule | Each has a new assertion. Both now fail without their rules |
| gateways: an abort voids the offsets that had no answer | 600 seeds of the search no longer meet it | **It stays.** `test_held_offsets_of_an_aborted_transaction_do_not_count_in_the_next` fails without the rule in both its cases, but a mutant cannot name a Python test |
| history: a late node is held | The scenario fails without it, but only because a mark is not reached | **It stays.** The rule cannot go unnoticed, though nothing shows that it is needed |
| a deletion needs the retention that it was decided by | `ExpireUnder` is ignored from cluster version 5 on, so only an older log's replay reaches it | **It stays,** and needs a sample with such an entry |
| keys may jump wherever records in doubt are dropped; a repeat that begins its slot leaves a placeholder; an absorbed partition's object waits for its absorber's | Not traced. No neighbouring scenario needs them either. The first two are older than the one rule for numbered readings, under which a resend is mostly kept | **They stay, with no test** |

## Reproductions of earlier bugs

These scripts are kept outside the repository. Each exits with 1 while its bug is there, or gives no verdict if it cannot set itself up.

| list | build | pass | the others |
|---|---|---|---|
| reports of 9d3d730a | 5727d25c, and 99677b30 | 6 of 6, on each | |
| the bugs of 4ed45362 | 5727d25c | 110 of 119 | below |
| before 0.3 | 5727d25c | 122 of 135 | below |
| release 0.2 | 5727d25c | 50 of the first 64 | It was stopped there, of 171. L11's three wait for `node give-up`, as was decided. Eleven could not set themselves up, and were not traced one by one |

| script | outcome | why |
|---|---|---|
| H7, `migrate_now_…` | **there** | `--migrate-now` [was withdrawn](one-version.md), and the manual says to salvage and restore |
| C7 and W5, after an upgrade | no verdict | **A bug, now fixed.** `upgrade --to 4` failed with "cannot go back" if the cluster migrated between its two calls. Both pass on the late build |
| H8, twice | no verdict | They wait for cluster version 4. With 6 in its place, both pass on the late build |
| A5 | no verdict | libfaketime was missing. With it, the script passes on the late build |
| C1 | no verdict | It hastens a round by a clock's jump, which no longer shortens the least lag |
| A9 twice, and six of before 0.3 | no verdict | They speak the old native protocol |
| before 0.3: R13, and R9 | **there**, and no verdict | A silent van goes on after a loss without resending. It is now refused until it repeats its lowest reading or names a predecessor, [by design](../docs/numbered-readings.md#silent-senders) |
| before 0.3: R20, three times | no verdict | They need mixed builds |
| before 0.3: P11 | **there** | Every key was in order, but the longest waits were 9 to 19 s, where it allows 5. On quieter cores, with the late build, they were 0.2 s at most |
| before 0.3: H1 | **there** | A write waited 6.5 s (5) beside the expiry of 12 million keys. On quieter cores, with the late build, it was 2.1 s |
| before 0.3: H1's second script | passed once, and then no verdict five times | Of its 830,000 keys of 200 bytes, the last 500 to 13,000 were refused for want of room. That was so on four builds from 5727d25c on, so it sits at the edge of the room for keys |

Of the users' scripts, on 5727d25c, `replaced_unit`, `missing_reading`, `lag_by_age`, `who_did_it`, `read_a_little` and `mirror_failover` pass. The last had first failed twice, because we had left out MirrorMaker's jar.
**`spark_after_a_jump` fails** its third case of three: after a restore, a job with `maxOffsetsPerTrigger` crawls through the jump. That is [a limit with no fix](bugs/the-earliest-offset-was-before-a-jump.md#a-jump-between-two-records-has-no-fix).

## Old folders

Real programs of 0aab3ce, bfbccf96, cec5bfce, 4ed45362 and 9d3d730a wrote folders and stores. The new one opened them as folders, tiered, by a restore and by a salvage.

| build | whole |
|---|---|
| 7043e922 | 19 of 20. After the salvage of 9d3d730a's folders, `init --restore` had no answer in 15 s, at a load average of 300. Its logs were not kept, so that is not traced. `init` has since come to ask all nodes at once |
| 99677b30 | 20 of 20 |

## The audit

225 of its 254 scenarios ran, and 223 passed their last run: 88 with `audit/run --seed 4001` on 7043e922 with `stream strays --all`, and the rest with seed 4003 on the late build. The libraries were those of 7043e922.
The 29 that time did not reach include the crowds, five of the losses of power and two of the three ledgers.

- Two parts of it [were out of date](changed-tests.md#the-audit-and-kept-readings). One failed every scenario, and the other `every-api-restore` and `life-after-a-restore`, which pass since.
- **`overload-under-fire` failed.** 26 of its 96 producers had saved 59 to 78 of their 80 records when its own limit of 120 s ended them, at a load average of 190. It passed on the second seed, on more cores.
- **`delayed-syncs-large` failed** two limits: two answers came after 2.9 s, and three readers had no checkpoint for 2 to 3 s. The harness itself was up to 2.5 s late just then. It was not run again.
- **`kafka-stuck-partitions` failed** as [its README](../audit/README.md) says it does, with acks that have no offset.

## The package

`scripts/package program wheel` built 0.4.0 from a fresh clone of 799423e1. The container image was not built.

`cargo install --locked --git file://… tidelog` built 1b3f5dfd. Both programs ran outside the checkout. `tidelog demo`, from the second, passed with 466,533 records.

The main job was `tidelog bench day.toml --rate-scale 0.1`, with all nine nodes and the generator on the four cores. **Each run had all 2.6 million records right, and each failed the workload's limits on waits.**

| program | beside it | delivery p99 in the worst phase (50 ms) | the generator's own lateness, p99 |
|---|---|---|---|
| the package | two builds and the reproductions | 146 s | 28 s |
| the package | two builds | 13.8 s | 1.9 s |
| from the git URL | some of the audit | 297 ms | 22 ms |

## The simulator

| build | seeds | outcome |
|---|---|---|
| 99677b30 | 10,000 with `--gateways`, from 104000000 | All passed |
| 45ec9519 | the same from 105000000, stopped about half way | One [failed](bugs/a-deposed-leader-saw-a-hole.md), and is fixed |
| 3a208549, the last change to the product | 20,000 with `--gateways`, from 106000000 | All passed |
| the same | 700 usual ones, and 200 each with `--going-back`, `--exactly-once` and `--mileage` | 1,298 passed, and **two did not end** |

Those two are `--seed 107000024` and `--exactly-once --seed 109000129`, which we stopped after some minutes. In both, the store fails requests, the old cluster goes on writing, and `ReplayCut` is never over.
The first had begun its restore at 10 s, had gone from catalogue 10 to 184, and was still replaying at 311 s. No check had failed by then. On 5727d25c the first passes and the second also runs long, but seeds shift with the code.
We suspected the listings and read-backs that are still retried only as a whole, or that the replay starts again whenever the old cluster has swept its tails, which is new with the receipts. [They have since been traced and fixed](bugs/a-replay-began-again-without-end.md).

## Real processes, on the last code

On 3a208549, an independent test's recorder ran once with transactions (22 faults, 3,493 transactions), and once with wipes beside 40 spinners. Only Kafka's producers without idempotence doubled records, as is documented.
In the second, [the loop](bugs/the-loop-waited-for-a-nice-thread.md) was in a futex in none of 541 samples. A fresh clone of b7f6c540 passed `.ci/run`, with 3,650 jobs in 955 s, without debug information or incremental builds.
