# KafkaJS's retries were stored twice under another clock, or after a late request

**Found by** the random search, once its producers [reused numbers as KafkaJS does](kafkajs-reused-its-numbers.md). A slot forgot a displaced batch too soon, and stored its retry again.

| cause | fix | test |
|---|---|---|
| Its two minutes were counted by the leader's wall clock. One clock that jumped, or a new leader whose clock was two minutes out, ended them at once. | They are counted by the monotonic clock. A new leader goes on from the last date in the row. | `a_batch_that_has_lost_its_numbers_is_known_to_a_leader_with_another_clock` |
| After a late request, a producer goes on from a displaced batch, so that one was acknowledged and is forgotten. Any failed batch with the same numbers was forgotten with it. | If there are several, all are kept. | `a_failed_batch_is_not_forgotten_because_the_acknowledged_one_had_the_same_numbers` |

**Other ways.** The map's steady time moves in steps of up to ten minutes, which is too coarse.

**Cost.** Time does not count between a row's last batch and a new leader's first. In the second case an acknowledged batch is remembered too, so one with the very same records is taken for its retry during that time.

## A second reader

| fault | fix | test |
|---|---|---|
| A row's last date was that of its last displaced batch. So where no leader lasted two minutes, as in a busy partition, such a batch was never forgotten, and a new one just like it was dropped. | The row keeps the date of its latest batch. | `a_displaced_batch_is_forgotten_though_no_leader_lasts_for_two_minutes` |
| librdkafka's unanswered batch was doubted for 16 epochs, so that a producer whose batches are all alike gets through. One that raised its epoch more often with nothing stored, and changed nodes, had it stored again. | The leader counts only the epochs in which it has refused a batch that came as new. One that its node has sent before is always doubted. | `a_batch_that_may_be_stored_under_an_earlier_epoch_is_neither_stored_nor_called_saved`, `a_cautious_batch_is_neither_dropped_nor_doubled_by_a_guess` |

**What failed.** Counting every refusal still doubled a batch in 3 of 500 seeds, whose producers timed out before each answer.

**Cost.** A row with displaced batches has one more number, at version 3. Each new leader counts refusals afresh.

**What was left,** until [only heard refusals counted](a-batch-was-doubled-after-271-timeouts.md#only-a-refusal-that-was-heard-counts). Sixteen lost refusals, each through a node that had not sent the batch before, looked like a producer whose batches are all alike. A node says that it has for 255 epochs after [the last timeout](a-batch-was-doubled-after-271-timeouts.md):
`a_batch_whose_refusals_were_all_lost_is_not_stored_again`.

To remember an acknowledged batch among several rivals can drop a record: `known_issue_a_batch_just_like_an_acknowledged_one_is_stored_after_a_late_request`. That was kept. It takes all that the double took, which
was then certain, and a new batch with the very same records too. And a late request displaces nothing unless it is the one that follows a contest.

**The simulated producers** had come to ask for refusals in every scenario, and to accept them. That would have hidden a repeat that a slot failed to know. Only the search's do so now.

**Those two fixes were read again,** for dates that run ahead at a change of leader, counts that overflow or are never cleared, and checks that the simulated producers had lost. No fault was found.
