# One congestion window

## The problem

Five mechanisms in a pool decided how much could be in flight, and each had come from one stall:

| mechanism | came from |
|---|---|
| a window of bytes for the pool | [producers putting their whole buffers in the nodes](overload.md) |
| a window of bytes for each producer and partition, halved by "busy", and larger with few partitions | the first version, and [slow syncs](bugs/slow-syncs-cap-a-producer.md) |
| a window of *queues* for the pool, cut by late acks from an overloaded node | [starved clusters](bugs/starved-clusters-stall.md) |
| at most two small batches in flight from each queue | the first version |
| two exceptions to that, unless a node had been overloaded in the last 10 s | [slow merges](bugs/gathering-cost-more-than-the-merge.md) |

Nobody could say from the code what a pool would do under a given load. It also had two kinds of timer, a heap and a sweep.

## What we chose

One window of bytes for the pool, in [`flow.rs`](../crates/client/src/machine/pool/flow.rs). A record already weighs 128 bytes more than
its size, so a window of bytes counts small batches well enough, and the window of queues went. Bytes that meet congestion shrink the window
and all others grow it, much as in DCTCP. "Busy" and a late ack from an overloaded node are now the same signal.

The rule of two small batches was there to make batches grow with the load. A full window does that too: what does not fit waits in the
pool. So it went, and both its exceptions with it. Timeouts use the sweep that deadlines had.

Every scenario of the simulator passed with its limits unchanged, at the first try. The four that these mechanisms were built for are
`a_starved_cluster_is_offered_three_times_what_it_can_take`, `a_producer_keeps_up_while_every_disk_is_slow`,
`a_producer_sends_a_burst_while_every_disk_is_slow` and `a_reshard_on_slow_disks_costs_a_write_few_syncs`.

## What could not be merged

The circuit breaker for each partition stays. A window cannot do its job: one dead partition would fill the window, or close it, for the
other 255. A queue behind an open breaker does not count against the window.

## A wrong guess

We folded a queue's two flags, "has been told busy" and "found no leader", into one for its last refusal. A partition that said each in turn
was then probed over 50 times in ten seconds, because every change of entry node shortened its backoff. Both flags are back.
