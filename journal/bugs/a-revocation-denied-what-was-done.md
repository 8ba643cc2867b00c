# A revocation denied what had been done

**Found by** an independent check of the promises. Release 0.3.0 has it too.

**How it showed.** A credential was revoked under a running Kafka client. 45 of 79 records that got `TOPIC_AUTHORIZATION_FAILED` were stored, so the application's resend doubled them.
Commits of offsets and of transactions, and a new topic, were denied and made in the same way.

**Cause.** The gateway gave the denial to all that it had in hand, though some of it had been sent. A creation looked its topic up afterwards, and answered with that look's error.

**Fix.** A batch that has been sent gets `UNKNOWN_SERVER_ERROR`, and a coordinator's call gets an error that is retried. A creation succeeds without its topic's id if the look fails.

**Cost.** A batch that was under way at a revocation is in doubt even if it was not stored, and a commit is retried once before it is denied. A creation's answer may lack the topic's id. No format has changed.

**Left.** A client's own retry is denied, which says nothing of its first attempt. That is so in Kafka too.

**Tests.** `test_a_revocation_denies_no_batch_that_is_stored` and `a_change_is_called_refused_only_if_no_node_can_have_made_it`. The creation has none. Two were written, and both passed on release 0.3.0 too: a race of six connections missed the moment between the creation and its look, and with the other voters paused the call is denied before it makes anything.

## The doubt was lost again, beside a lost node

An independent test killed a node and withdrew a right at once. In 6 rounds of 12, a stored batch got `NOT_LEADER_OR_FOLLOWER`, and its retry was denied.
[A refusal is put off](a-frozen-node-held-kafka-clients.md#the-refusal-waits-and-not-the-client) under that code while librdkafka leaves a lost node. That is true of a batch that its slot has refused as a possible retry, and this one shared its error.

| option | |
|---|---|
| Put off no `UNKNOWN_SERVER_ERROR` | A frozen node causes those retries, so librdkafka would again wait a minute for it |
| Put it off with `REQUEST_TIMED_OUT` | That is true, but the retry is denied, and the application sees only the denial |
| **Give such a batch an error of its own,** `Abandoned`, which is never put off | A client that has lost its right may wait for a frozen node before it hears of the rest |

`test_a_batch_in_doubt_at_a_withdrawal_is_not_refused_to_move_its_client` failed three times of three before.
