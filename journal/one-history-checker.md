# One history checker

## The problem

The simulator, the process tests and the benchmark each had their own idea of a true history. "A record lies inside its partition" was
written three times. "Saved once", "in order" and "the open partitions tile the hash space" were each written twice. They had drifted, so each
checked something that another did not.

## What we chose

[`tidelog-check`](../crates/check/src/lib.rs) knows only the protocol's types, and sees only what a client could. It began as the
simulator's checker, which was the strictest. The process tests now turn the command line's output into its events.

| check | simulator | process tests | benchmark |
|---|---|---|---|
| one place for a write and one write for a place; a refused write is nowhere | shared | shared | its own |
| a saved write is delivered | shared, **stricter** | shared | its own |
| each key's order agrees with its producers' | shared | shared | its own |
| a record lies inside its partition | shared | shared | shared |
| open partitions tile the hash space, and children follow their parents | shared | shared | shared, **new** |
| every offset below a seal holds a record, and a child starts where its parents end | shared, **new** | shared | not checked |

The simulator's check for lost records had taken an ack that named an offset as proof that the record was there, and left the rest to the
check on each reader. The shared one wants a delivery. Each check has a test that makes it fail, and the [mutants](mutants.md) were all
still killed after the move.

## What could not be shared

- **The benchmark's check of loss, repeats and order.** A history keeps an entry for every write, in one process. The benchmark sends
  millions of records a second from many processes, so it [keeps runs of sequence numbers](checking-every-record.md), in memory that follows the number of keys.
  The others cannot use that in turn: it needs each producer's records for a key to be numbered without gaps, and theirs have deadlines, refusals and resent copies.
- **What only the simulator sees:** replicas agreeing at each index, one leader in a term, who was running, and the true time. Its excuses for
  retention and key expiry rest on the same knowledge, so they are passed in to the shared checks.
- **Checkpoints.** The simulator holds a reader's every checkpoint against its output. The process tests see only printed tokens, and compare
  a consumer that kept crashing with one that did not. That is one line.
- **The audit**, by choice. It is evidence only as long as it shares no code with what it checks.
