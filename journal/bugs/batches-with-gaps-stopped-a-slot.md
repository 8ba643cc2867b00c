# Batches with gaps stopped a slot

`a_batch_with_a_gap_fails_alone_though_its_gateway_has_joined_it_to_others` failed at its first seed after a change to seeks by time, which only shifted its timing. Two builds without that change first failed at seeds 9 and 65.

The trace showed one refusal every 10 ms. A gateway joins batches, the leader names the first bad record, and the gateway drops that one's batch and sends the rest again. Bad batches came about as often as that.
So a good batch timed out behind them. It had some keys' first readings, so their later batches were refused too, and retried, and the queue never drained.

| option | outcome |
|---|---|
| The leader names every bad record | Not built. It does not know where the joined batches end, so it cannot say which numbers follow a dropped one |
| Stop joining after a refusal | Not built. Only five batches may be in flight |
| **Fail every later batch that has the same key beyond the number expected** | Chosen. It stops at a batch that has that number, so each gets the number that the leader would have named |

Gaps in different keys still cost a round trip each. `more_batches_with_gaps_than_round_trips_do_not_stop_a_slot` sends twice as many. Both scenarios now pass 400 seeds.
