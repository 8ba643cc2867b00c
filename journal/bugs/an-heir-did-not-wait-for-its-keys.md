# An heir did not wait for its keys

**Found by** a second reader. A partition was sealed by force while its parent's holders were only away. They came back, and a resent `key_seq` that was in the log was stored again.

**Cause.** [An heir](numbers-were-forgotten-at-a-restore-or-a-forced-seal.md) went on without a table whose holders had been silent for 2 s, or had not given it for a minute. Neither shows that the records are gone, and the operator
had accepted no loss of them. The rows of Kafka's producers and the lists of claimed keys are in the same table.

**Fix.** Both limits are gone. The heir waits until a holder gives the table, or an operator gives that ancestor up. `status` names the ancestor and the command. If the ancestor's object is bad, the heir now goes back to any holder that is up.

**Tests:** `an_heir_waits_for_holders_that_are_away_and_knows_a_resend` and `an_heir_takes_writes_once_an_ancestor_without_holders_is_given_up`.

**A test that changed.** The second replaces `an_heir_takes_writes_though_no_ancestors_holder_is_left`, which demanded the fault. It has the same losses, and demands the advice, and the same write within 5 s of taking it.

**Cost.** Such a range takes no writes until a holder returns or the operator acts, once for each lost ancestor in a row. Its readers waited at those already. If every holder is up and lacks the file, one must be stopped before it can be given up.

**Rejected.** Answering `unknown` for keys that the table might hold. That is every key, so no numbered record could be stored.

**What is left.** With a bad object and no holder up, the heir still goes on, since no command gives up a partition that has an object. If the object is put back, a resend is stored twice:
`known_issue_an_heir_that_went_on_past_a_missing_object_stores_a_resend_again`.
