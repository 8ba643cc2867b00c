# The simulator's checker blamed a loss for a batch that the log had kept

**Found by** a random search: seed 950041, at 717bb47d with a draft of c69b4682, said that a batch got `MayBeStored` without cause, 0.35 s after a forced seal. At c52e04da the seed is another run, and passes.

**Cause.** The fault was the checker's, and cec5bfce has it too. A print in each of the slot's rules showed that two documented rules had failed six batches of one producer:

| batches | rule |
|---|---|
| 108 | It was stored, its answer was lost, and the seal kept it. It came again under a new epoch, and was just like the stored one. |
| 166, 189, 207, 214, 1801 | The first five different batches after a loss. |

The checker counted all six against the second rule's five.

Batch 1801 was made 0.24 s after the seal, and was doubted all the same. Two nodes' clocks could be heard, one was 795 days ahead, and a seal is dated by the later of two. That is the safe side, since the earlier could let a batch be read twice, and the limit of five bounds its cost. `docs/kafka.md` now says so.

**Wrong guesses.** The table of clients' habits, the typed slot header, the lease and the offsets of remade topics were all new. None is the cause.

| option | verdict |
|---|---|
| Allow ten | A slot that doubts six would pass. |
| Try the rule for renumbered batches first | It demands that the batch is stored. Four of these were renumbered and not stored. |
| Never count a renumbered batch | A slot that doubts six would pass, if any of them was renumbered. |
| **Count it once the topic has been read, unless the log has kept it** | Chosen. Other batches are still counted at once. |

**What is left.** A renumbered batch is not counted if retention, a deletion or a gap hides whether the log had kept it, or if its cluster is replaced by a restore before the topic is read. A script that loses records must call `settle_slots` to have them counted: without that call, the mutant below survived.

**Tests.** `renumbered_batches_that_a_forced_seal_kept_fail_beside_the_five_that_it_doubts` fails with the old check. Its twin, in which the seal loses those batches, fails for a mutant that doubts six. With only the check changed, the seed passes at the commit where it failed.
