# A copy refuses a key that has jumped over a loss

**Found by** a tester. After a restore or a forced seal, a key may jump once over what was lost. A copy has had no loss, so it refuses that key's later records, and `produce` fails.

**Open.** `known_issue_a_copy_refuses_a_key_that_has_jumped_over_a_loss`.

To leave `key_seq` out for every stream that has had a loss would be worse. A running copy would then store twice, in silence, each record that it had read before the loss and that was sent again.
That was tried, for just the records beyond a jump. A copy of ten readings that was run twice then had twenty, where it has ten today, and exited with 0.
So the refusal stays: it loses nothing, and says why. What is left to try is to mark the record that jumps, in the log and in a write.
