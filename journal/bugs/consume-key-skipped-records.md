# `consume --key` skipped records in two ways

**Found by** a tester. Neither needs a fault, and both exited with 0.

| how it showed | cause | fix |
|---|---|---|
| On a topic, one key's checkpoint was taken by another key's reader, the whole topic's and `group reset`, which all skipped | That reader looks at every hash, so its token covered them all | The token ends with the key's hash. Only `consume` with that key takes it |
| Records that came through Kinesis with an `ExplicitHashKey` were left out, by the dashboard too | Only the key's own hash was read | In a stream that hashes with MD5, every hash is, as in a topic |

**Tests.** `a_checkpoint_of_one_key_is_no_other_readers_where_every_hash_is_read`, and `test_a_key_is_read_wherever_an_explicit_hash_has_put_it`.

**Cost.** To read one key of such a stream takes as long as to read it all. The libraries and earlier builds call the longer token damaged.
A token that an earlier build printed is still taken, since nothing says whose it is.
