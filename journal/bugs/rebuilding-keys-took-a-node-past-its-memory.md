# Rebuilding keys took a node past its memory

**Found by** a second reader of [the rebuilding of keys](an-heir-went-on-without-keys-that-it-could-have-had.md). A real node of release 0.2 wrote 48 partitions of 12 MB. A node with `--memory 128MiB` restored them, and reached 479 MB.

**Cause.** After a restore every partition is an heir. Each fetched a chunk of up to 16 MB at once, outside any budget.

**Fix.** Those reads [take turns](../../crates/tiering/src/recovery/keys.rs), within a quarter of the store's cache and at most four chunks. One may always run. The same node then reaches 84 MB, and knows all of 19,200 resends.

**Tests.** `a_hundred_heirs_do_not_each_fetch_a_chunk_at_once` and `each_has_its_turn_however_little_room_there_is`.

**Cost.** Writes began after 1.1 s instead of 0.4 s, with the store in memory. A large history takes longer in step, and less so with more `--memory`.

**Another reader** found no fault, by reading only. A read gives up its turn whether it works or fails. One that hangs keeps it until it times out.
