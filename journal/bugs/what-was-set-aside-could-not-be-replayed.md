# What was set aside could not be replayed

**Found by** a review of bfbccf96, which followed docs/force-seal.md.

**How it showed.** `produce --json < set-aside-1` exited with 0. Every line with a `key_seq` was `unknown`, and was not stored. Most of librdkafka's were refused.
`status` then advised moving the file away, which was the last copy of saved records.

**Cause.** The lines were written as for any copy. But their keys had jumped since, and the key table turns away a number below a jump.
A line named no slot, so it was placed as a native record, which the topic refuses for a key that Kafka's producers have put elsewhere.
And `produce --json` reports each line, and leaves the verdict to its caller.

**Fix.** A line that is set aside says `key_seq_may_repeat`, so its number is not judged. To try the number first would be worse: it could use up the key's one jump, and lock the van out.
A record that was not placed by its key has its `hash`, and goes back there. The documents and the messages give the command without `--json`, which fails unless every line is saved.

**Test.** `what_is_set_aside_is_replayed_though_its_keys_have_gone_on`.

**Cost.** A replayed record has no `key_seq`, so one that its van has sent again meanwhile is there twice. `dump` prints what it did before.
The lines of earlier builds lack both fields, and their replay now fails aloud. Adding `"key_seq_may_repeat":true` to each mends the numbered ones.
