# A burst of keys took the last tenth

**Found by** an independent record of clients' requests.

**How it showed.** With `--memory 64MiB`, one stream got 2,500 new keys of 900 bytes at a time. In four runs of six its tables reached 6.5 to 7.3 MB, where the limit is 6.3 MB, and a small stream's first key was refused. With 300 at a time, one run stopped in time.

**Cause,** from reading. A node [weighs its tables](../../crates/node/src/partitions/tables.rs) as they have been applied, and only then has leaders refuse a stream's new keys. Keys that are already in a log go on into the tables. Each such burst was 2.3 MB, and the tenth 0.6 MB.

**Options.**

- Leaders count the keys that they have admitted and not yet applied. Each follower's room is shared by many leaders, so each would need a ration from every node. Not built.
- Small streams may pass the limit by what large ones have overshot. Chosen, with a bound: all streams are refused at 120%, where the worst run above had 116%. The limit never bounded a burst anyway.

**Test.** Whether a burst outruns the weighing is a matter of timing. So `a_stream_that_has_overshot_a_nodes_room_for_keys_still_leaves_a_tenth_to_others` gets to the same state by a restart with less memory. The run above was not repeated.
