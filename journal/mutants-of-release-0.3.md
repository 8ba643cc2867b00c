# The mutants of release 0.3

All 783 [mutants](mutants.md) were run on `15ddac55`, twelve at a time on a very busy machine. **746 were killed, and 37 survived.**
On `ea447f6c`, 830 of 845 were killed. The other fifteen have been since, each by itself. The whole run has not been repeated.

No survivor showed a loss or a wrong answer in the program, and no rule was changed. Beside that run, 2,000 fresh seeds of the random search and 800 with `--exactly-once` all passed.

## Three scenarios fail with their rule

Each failed on a seed beyond those that `scripts/test` plays.

**`calls_pile_up_in_an_outage`, seed 25: a wait.** The rule is "only so many calls are repeated at a time". The scenario allows 2 s for 600 calls after the outage, and 522 have an answer by then.
The trace shows ten repeats, and then 128 in each 0.3 s, though each is answered at once. `Calls::on_answer` puts off every later call by 0.3 s, since its answer may be queued behind this one.
That includes calls that were overdue and only waited for room. Leaving those due would probably mend it, but would also repeat calls whose answers are queued on a thin link. It has since been [fixed another way](bugs/piled-up-calls-were-repeated-slowly.md).

**`partitions_are_not_merged_because_the_disks_take_less_than_is_offered`, seed 3: needless merges, and so a wait.** The rule is "a node whose disk holds producers back says that it is overloaded". One seed of the first sixteen fails.
The controller holds merges back while over a third of the nodes say that they are overloaded. In the six seconds before it merged, the two other nodes said so in 3 reports of 26, and never together.
Probably the producer's narrow window keeps the backlog in the client, where no node sees it. It has since been [fixed](bugs/slow-disks-caused-needless-merges.md).

**`a_child_stops_answering_while_writes_wait_for_its_pieces`, seed 8: the script's error.** The rule is "a silent child holds no writes up". The writes are saved in time.
The script then releases a trap that has caught nothing, and cannot go on. It no longer demands a catch, and its mutant is killed.

## Eighteen that are killed now

No scenario was removed or loosened. Each test here was seen to pass with its rule, and to fail without it.

| the rule | why it survived | what kills it |
|---|---|---|
| compaction: a reader does not leave a partition that has grown | A listing must come between a holder's last word and the next poll, which its seeds probably never drew. | A unit test with that order. Without the rule, ten offsets are skipped. |
| store: a chunk is checked against the footer that is in memory | A packed object's summary rejects a foreign index too. | The same scenario on release 0.2's objects. Without the rule, another cluster's record is delivered. |
| migration: nothing is served on an older build's map | A partition with old records must roll first, and so waits for the map anyway. | A scenario with an empty partition. |
| a seal is not dated by one clock; a seal is dated by the later of two clocks | Retention also goes by the steady time, so a wrong date deletes nothing. | Two tests of the controller, which check the date itself. |
| a restore dates no seal before the catalogue | The same. | Its scenario now checks the date too. |
| a lost voter leaves first, however current it seems | Failures are noticed sooner, so the voter probably no longer seems current after the script's 280 ms. | A unit test of the steps. |
| the node that looks for an object does not upload it | Other voters must find an object before its release. | A test of the controller, which checks who uploads. |
| store: an object that no holder could replace stays in the map | The scenario has a sole holder, whose missing object is never proposed for forgetting. | A test of the controller, in which three holders lose the file in turn. It does not cover the node's call of that check. |
| disks: a nameless write-ahead file in a named run is disowned | Its test accepts a start that stops to ask the operator. | A test in which the node must start by itself. |
| a stub borrows entries; a stub takes what it lacks from a damaged chunk; stubs lend each other what is left of a damaged entry; a stub says where its chunk ends | Their tests need them only with the blocks of earlier releases. `scripts/test` plays both kinds, and the mutants played one. | The same tests, with `STORAGE_BLOCKS=flat`. |
| a dump fills a gap only with entries that are shown to be committed | Not traced. | It names the existing test of the last gap. |
| followers depose a slow leader | The followers' disks save the write in 3 ms, without an election. | It names `the_controllers_disk_stalls`. |
| a window opens again under overload | Not traced. | It names `small_records_do_not_crowd_out_larger_ones`. |
| store: a node that cannot fetch a page leaves the listing to the controller | Thirty seeds of eighteen variants did not end in ten minutes. | It gets one seed of each, as in `scripts/test`. |

Seven more are killed by unit tests of the rule itself, since other rules hide their absence from a scenario: the three about a pool's line, the overdue round, the short backlog, the probe's way, and the dating of keys by two clocks.

Five mutants that were added or reworded after that release did not compile, so that none could be run. `--check` does not build them. They are mended.

Four rules of elections have unit tests of their own too. Four rules that guard data had lost their tests to later changes: a move at version 5 takes another path, retention now waits for an heir, and one test failed without a broken promise. Each is killed again.

## The last six

Each guards against a wait or against waste, and no rule was deleted. They were switched in a copy of the source, on one to three seeds, and not by `scripts/mutants`.

| the rule | what kills it |
|---|---|
| no leader is moved for balance while its partition is overloaded and a replica is away | A test of the controller with one overloaded node of five, so that the whole cluster does not count as overloaded. |
| a coordinator says that a call is pending | Syncs of 1.4 s. A new member delivers after 12 s, and without the rule not within a minute. |
| a node whose disk holds producers back says that it is overloaded | Late acks now stop the merges too. But only this rule makes flooded disks ask for more nodes. |
| a busy node gives way to the elections that a peer's death brings | The dead node leads only the metadata group, so no partition expects an election. It takes 0.5 to 0.6 s, and 0.8 to 1.1 s without the rule. |
| pieces beyond the brake's limit lower it too | A unit test of the rule itself. |
| store: an emptied store is looked through until nothing is missing | Its scenario now allows 5 s. It takes under 4 s, and over 5 s without the rule. |
