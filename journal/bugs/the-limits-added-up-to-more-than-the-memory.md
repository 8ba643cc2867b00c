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
