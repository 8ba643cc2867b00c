# A second reading of the tests that changed with the data path

A fault test may be replaced only by one as strict. This is a reading, by a model that wrote none of them, of the changes to existing tests, checks and mutants since 63fe131b,
when blocks came to be packed and placing went.

## Tests that had been pinned to flat blocks

Nothing was wrong with packed blocks, but one pin hid a bug.

| test | found | now |
|---|---|---|
| `a_lost_start_costs_no_write_ahead_file…` | **Weakened.** [The bug](bugs/a-nameless-file-passed-after-a-gap.md#the-nodes-own-file-was-still-disowned-in-one-case) shows on flat blocks too, at a length that the test skipped | fixed; every length, on both kinds |
| `a_flipped_bit_takes_no_more_memory…` | **Weakened.** It passes on packed blocks as it is | both kinds |
| `an_old_builds_write_ahead_file_after_a_small_gap…`, and the known issue `…if_its_numbers_fit` | As strict. They need two folders' write numbers to meet, which depends on the entries' sizes. On packed blocks the stranger is simply disowned. Release 0.2 wrote only flat ones | pinned, with the reason |
| `chunks_are_written_out_for_narrow_readers…` | Its subject is gone. `no_reader_has_a_chunk_written_out` checks the same records, and `narrow_reads.rs` bounds a crowd's cost. A lone narrow reader's is a known issue | |

## Tests that compression weakened, though nobody touched them

Repeated letters now take no room on a disk or a link. The simulator's padding is sound: it is random at even lengths, which its floods and full disks use, and the random search draws both kinds.

| test | what it had lost | now |
|---|---|---|
| `subscriptions_that_share_a_connection_and_never_read…`, `a_node_that_is_flooded_through_every_port…`, `the_promises_hold_over_tls` | a reader was sent a small frame in place of each large value | random text |
| the audit's `full-disks-and-…` | spaces filled no quota | as many stored bytes as before |
| the audit's bulk load | half of its bytes, as hex | base64, and a third more of it where a scenario waits for a size. Its rate on disk is three quarters of what it was |
| the audit's side streams, which are ballast for repairs, forks and reads from disk | nearly all their bytes | base64, so three quarters |
| `an-overwritten-object`, and the test on a real S3 | objects too large to be fetched at once, or uploaded in one part | as large as before |
| `busy_disks_hold_kafka_producers` | its heavy Kafka producer | random bytes |

Tests of a request's size, and of memory that holds records unpacked, still use one letter. It costs them as much as ever.

## Other changes

| change | verdict |
|---|---|
| `out_of_line.rs`, `unreadable.rs`, `failing_calls` and the model no longer reach placed chunks | **Weakened,** since a start still reads an earlier build's. `earlier_build.rs` now damages one, and makes one unreadable. The checkpoints that replace them are tested as hard |
| `a_small_node_places_large_entries…` was deleted | **Weakened:** it also checked the size of a small node's log. That half is back |
| `slowness.rs` lost its placed variants | The limits are as strict. But a burst's commit took two syncs, so it now meets syncs of 1,400 ms too. With 2,200 ms, which no test had, the producer leaves its entry node. That is not traced |
| the simulator's health check ignores "the loss of zone…" | As strict. The warning is new, and unavoidable with under three zones. Replicas or voters that share a zone needlessly are still problems |
| `damage-to-every-log` | As strict. It garbles 600 bytes in each frame that has the records, which is beyond parity, and its checks are the same |
| `delayed-syncs-large`, `faked-syncs-large` | As strict. Large values are now first durable in the write-ahead log, and the faked syncs must still be caught |
| the audit's searches and comparison of files; `erasing.rs` | As strict or stricter: they unpack frames, and the comparison checks the digest. `erasing` and `lost_log` now run on flat blocks too |
| `one_shared_file_of_another_cluster…` | Looser, with cause. It allows only the node's own replaced tail, uncommitted, in a demoted log. No stranger's entry passes |
| `a_lost_stubs_records…` compares no old object of packed blocks | As strict: none can exist, and the run on flat blocks compares them |
| `a_sole_holders_object_that_is_missed…` flips a record's byte, not any byte | As strict. A flip in a table no longer loses anything |
| `a_new_controller_carries_on_without_a_jolt` | As strict: still no reshard, on three seeds, once none is due anyway |
| `a_resend_from_before_the_migration…`, `a_repair_that_runs_behind_a_seal…`, the set-up of three tests of stubs, `shared_files_go_when…` | As strict. Each reaches its old state another way. The last waits five ticks, for which dead files are kept |
| two known issues got slower syncs (a backlog on busy processors; a merge's pieces) | Harder loads, to keep showing what is left of each. The passing tests beside them are unchanged |
| the benchmark's bytes across zones | No fault test. Its upper limit is tighter, and its lower one follows the gain |
| refusals of `group.protocol=consumer`; staging buffers | Their subjects are gone, and what replaces each has tests |
| write jobs, the firehose, decoders, objects, Kafka's simulated members, crashes in a migration | Stricter, or with more cases |
| eight mutants quote new code | Each removes the same rule, for the same test. They were read, and not run |
