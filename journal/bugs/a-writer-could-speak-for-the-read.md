# Any writer of a topic could speak for the read of its old keys

**How it showed.** By reading. A credential with only `produce` could tell a slot that it had ended later than it had before a jump. A Kafka consumer that had missed nothing would then be told "out of range", and skip.
It could also give keys to either kind of producer past the usual checks, and revoke gateways' claims. No client of ours does so: it takes a hostile one.

**Cause.** Claims travel as batches, and a batch needed only the right to write. Five steps were added for the read, which a slot takes on trust: `Leave`, `Recall`, `NoteEnds`, `Reclaim` and `Revoke`.

**Fix.** [The gate](../../crates/ports/src/gate/rules.rs) lets a writer send only the three steps that a gateway does: `Ask`, `Take` and `Confirm`. Any other needs `--admin '*'`.
Only `upgrade` and `init --restore` run the read, and they need that already, as does the read's last call.

**Test.** `only_the_clusters_administrator_may_tell_a_slot_what_a_read_has_found` failed without it. It also checks that a native batch is not taken for a claim, whatever its producer's id, and that the upgrade still works.
It shows the refusal, and not the consumer's skip.

**Cost.** None in formats or speed. Without credentials anybody may send these, like any other request.

**A second reader** found nobody who is now refused wrongly, by reading only. A gateway sends just its three steps. The slot writer marks only a batch without records as a claim, and refuses such a batch from a Kafka client.
The gate and the slot read the step with the same function, which takes an unknown number for `Ask`.
