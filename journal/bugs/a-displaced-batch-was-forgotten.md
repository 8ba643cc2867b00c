# KafkaJS's retries were stored twice under another clock, or after a late request

**Found by** the random search, once its producers [reused numbers as KafkaJS does](kafkajs-reused-its-numbers.md). A slot forgot a displaced batch too soon, and stored its retry again.

| cause | fix | test |
|---|---|---|
| Its two minutes were counted by the leader's wall clock. One clock that jumped, or a new leader whose clock was two minutes out, ended them at once. | They are counted by the monotonic clock. A new leader goes on from the last date in the row. | `a_batch_that_has_lost_its_numbers_is_known_to_a_leader_with_another_clock` |
| After a late request, a producer goes on from a displaced batch, so that one was acknowledged and is forgotten. Any failed batch with the same numbers was forgotten with it. | If there are several, all are kept. | `a_failed_batch_is_not_forgotten_because_the_acknowledged_one_had_the_same_numbers` |

**Other ways.** The map's steady time moves in steps of up to ten minutes, which is too coarse.

**Cost.** The two minutes begin again with a new leader's first batch. In the second case an acknowledged batch is remembered too, so one with the very same records is taken for its retry during that time.
No format has changed.

**What is left.** librdkafka's unanswered batch is doubted for 16 epochs, so that a producer whose batches are all alike gets through. One that raises its epoch more often than that with nothing stored in the slot,
and changes nodes too, has it stored again. The search found that with a refusal every 25 ms. Its producers now stop at eight.
Test: `known_issue_a_batch_that_comes_again_after_many_new_epochs_is_stored_again`.
