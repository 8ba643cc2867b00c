# Archiving: attempts, a chain of catalogues, and one sweeper

## The problem

A month of Tidewater's readings is about 650 TB. It does not fit on small machines, a node cannot leave without copying its share, and
nothing outlives the loss of the metadata majority. Sealed partitions never change, so they can go to an object store.

Moving data is easy. The danger is deleting it, and other systems' bug reports say how: a name used twice (redpanda#9651), a deletion before
the manifest that drops it (redpanda#10099), orphans that nothing lists (pulsar#9962), and an upload that hangs for ever (Aiven's plugin for
Kafka, #820). [The docs](../../docs/internals/archiving.md#how-a-partition-gets-there) have the protocol that answers those.

## Futures as the state machines

Every decision in tidelog is made without I/O. But an upload, a catalogue or a sweep is a straight run of five to a thousand requests.

| option | |
|---|---|
| A hand-written machine for each, with a state between every two requests | It is the house style, and would have buried four short procedures in enums. |
| Blocking calls on a thread, like disk jobs | The simulator runs a job all at once, so it could never crash between two requests. |
| **An `async fn` over a five-method `Bucket`** | The compiler makes the machine. The simulator polls it with no runtime, and drops it when the node dies. |

What to upload, release and page is still decided in the controller, from the map. The first random search ran the real jobs unchanged against
a store that refuses, loses answers, flips bits and completes writes ten seconds late.

## Where the starting design was wrong

**"Write `catalogue/N+1` only if it is free" is not enough once old catalogues are deleted.** A leader that was paused finds its old number
free again, takes its catalogue for the newest, and sweeps by it. The plan kept a restore's claim for ever for this reason, but ordinary
catalogues have the same hole. Now a writer lists the folder afterwards, and its catalogue counts only if it is the last. The random search
meets that case in about one run of 500 with a store, and no claim needs keeping.

**Objects need no folder for each cluster.** Attempts jump by 2⁴⁰ at a restore, so names stay unique. One flat listing then lets a restored
cluster sweep what its predecessor uploads late.

**A catalogue every minute is too seldom.** Nothing can be released, and so no node drained, until a catalogue names it. With
[pages](pages.md) the map is small, so it is written every 5 s, and one period less often for each MiB.

**A URL may mean different stores on different nodes,** such as a `file://` folder that is not shared, or a wrong endpoint. Such a node would
read its upload back with success, and the others would then delete their files. So a node uploads nothing until it has seen its own
cluster's catalogue, and no leader starts a chain.

## Smaller choices

- **Multipart uploads, or an object for each chunk.** Separate objects need no lifecycle rule, but are 38 million names a month to sweep, not
  600,000. We kept multipart. A folder's half-written files are swept like any others.
- **A node that has failed a request gets no uploads until a probe works.** That is the only backoff, and it has no timer of its own: the
  period is the catalogue's. The other durations are the deadline of a request, and [the spread of uploads](sharing-the-disk.md).
- **Draining releases a file whole,** and does not just drop that one holder. Two copies and an object would be a third kind of
  partition for repair to reason about.

## A wrong guess

A node called an object bad until a reader's request for it worked *there*. Readers go to the first of three nodes, so after the object was
put back the other two kept the cluster unhealthy for good. The first scenario for it failed, and nodes now try their bad objects again.
