# A start held two writes of each write-ahead file

**Found by** `readers_of_many_small_archived_objects_stay_within_the_memory`, which once peaked at 136 MiB of 128 on a busy machine.

**How it showed.** In about one run of three, the node that is restarted there had taken over 100 MiB before it served anybody, where the others took 55. Those had 13 shared files left from the burst before.

**Cause.** The first guess was the replay, of entries whose logs are later removed. But that was 10 MB at most. To tell a stranger's file, a start looks at the first and last write of each,
and it kept them all, with their records, to ask only whose they were. A burst leaves many files, with writes of megabytes.

**Fix.** It keeps only [what each says of its owner](../../crates/storage/src/wal/scan/strangers.rs).

**Test.** `a_start_holds_no_write_for_each_file_that_a_burst_has_left`. With 202 files a start took 163 MiB, and now takes under 4.

**Cost.** None.

## Hundreds of threads

The same test then still reached 122 MiB once in 30 runs on busy cores, while it read. For 64 fetches from a folder, the node had up to 512 threads, since a pool adds one whenever none has got as far as being idle. Each took about 65 KiB.
The pool now has 128 at most, and the test counts them. A folder whose reads hang for good uses them up sooner.
