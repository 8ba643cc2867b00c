# The limits added up to several times `--memory`

Each port, queue and cache had a limit, and some had one for each credential. Together they came to about five times `--memory`. Three credentials that pressed on all of them at once took a node
with 256 MiB to 474.

**Shares that add up were not tried.** Each would have been a fifth of its size, and most nodes use only one or two ports. And they would have counted only what each part believes that it holds, which every earlier bug here had got wrong.

**Fix.** The allocator keeps count (`server/src/heap.rs`), and the count gives one number, the node's *headroom* (`protocol/src/headroom.rs`). While the heap has under three eighths of the memory, nothing changes.
From there to five eighths every limit shrinks, down to a sixteenth: the Kafka and Kinesis rooms, their writers' buffers and readers, outboxes, subscriptions, handshakes, connections and the object store's cache. The queues of records
shrink to a quarter. So callers wait, or get the errors that they got at those limits before, and nothing stops. The node's state machines are handed the number, as they are the time.

- A room that is a semaphore cannot shrink, so each byte is charged for more.
- A Kafka request of over 2 MiB waits until the node can spare that much.
- Kinesis's rooms were only each credential's. They are now parts of the node's.
- Connections that were idle when they came can all begin to hold buffers at once. Beyond three quarters of the memory, whoever has most connections loses some, down to a sixteenth of the port's places.

**On the way.** With the heap held to 140 MiB, the process still peaked at 235 to 265, and the new test failed once in six runs. The allocator keeps what is freed for a second. A thread now has it give that back while headroom is short.
That did nothing at first, since mimalloc ignores a thread that has never allocated. The peak is now 190 to 208 MiB.

**Tests.** `a_node_that_is_flooded_through_every_port_at_once_stays_within_its_memory`, `leaders_stop_sooner_while_other_things_fill_the_memory_but_go_on`, `limits_shrink_as_the_heap_fills_but_never_to_nothing`.

**Cost.** An atomic addition for each allocation and each release, which was not timed. A node whose heap is over three eighths full is slower for everybody, whoever filled it. One that has to close Kafka
connections leaves their producers without an answer.

**A second reader** filled a node with keys and restarted it with less memory, so that its heap stayed overdrawn and no caller was to blame. **It shut callers out for good.** Every call of over 2 KiB was refused, so a consumer
of many slots could never commit, and each port kept a sixteenth of its places. A long history without a store would have done the same.

- Limits that shut out (connections, subscriptions) now go by `Headroom::for_callers`, in which tables and the map count as a third of the memory at most. Buffers, which only slow callers, still go by the whole heap.
- Large calls are held to a megabyte a second while the heap is overdrawn, whatever has filled it.

Tests: `a_node_whose_keys_fill_its_memory_shuts_nobody_out`, `large_calls_are_slowed_while_the_memory_is_overdrawn_but_go_on`, `what_a_node_must_keep_does_not_shut_callers_out`.
The cost is that a flood of connections can take a node further, by what its tables and map have beyond that third.

The flood's test failed once in eight runs on busy cores. It asked for the attackers' shard iterators after the flood had begun, and a full port rightly gave no answer that it could parse. It now asks first, and checks
that it got one. The flood and its limits are the same.

These were only read. Threads count in tallies of their own, which touch the shared total once in 32 KiB. A Kafka connection still takes its requests one at a time, so smaller rooms reorder nothing by themselves, but a batch
without a producer id that waits for a stuck partition is refused sooner. A node whose keys pass three eighths has its allocator give memory back every 10 ms for as long as it runs, which was not timed.

## One flooder took all the large calls

That megabyte a second went to whoever came first, so a caller that never stopped had it all, and a large commit waited for as long.

**Fix** ([`calls.rs`](../../crates/node/src/admission/calls.rs)). Each credential has an equal share of it, and each of its connections an equal share of that. A caller that has had its share gets only what would go unused.
Test: `a_flooder_does_not_take_all_the_large_calls_of_a_node_that_is_overdrawn`, which replaces one that was expected to fail.

**Cost.** A few bytes for each connection that makes such calls, and only while the heap is overdrawn.

**What is left.** A flooder that opens a new connection for each call looks like many honest newcomers, unless it has a credential of its own: `known_issue_without_credentials_ever_new_connections_take_all_the_large_calls`.

**The other ways past `--memory`** were looked at again, and nothing was changed. In each, what fills the memory is keys, producers or history that must not be forgotten, so staying within the limit means refusing writes or shutting callers out.
