# Python polls the Rust futures itself

## The problem

The package needs a blocking and an asyncio API over one Rust client, with a working Ctrl-C. A read moves the checkpoint,
so a read that is cancelled must not have taken any records.

## Options

Only the last was built.

1. **Run each call as a tokio task, and resolve an asyncio future from there**, as `pyo3-async-runtimes` does. The task can
   take a batch just as Python cancels the future. The batch is then dropped, though the checkpoint covers it. Rust threads
   also have to enter the interpreter, which may be shutting down.
2. **Run the blocking API in asyncio's thread pool.** A thread cannot be cancelled, so the same batch is lost.
3. **Let the waiting Python thread poll the future.** A blocking wait polls in slices of 50 ms and checks for signals
   between them. An asyncio task polls when a socket tells its loop to. Tokio's threads run only the connections.

With 3, a call advances only inside the code that will receive its result. A test cancels reads every millisecond while
records arrive, and gets each record once. Waking asyncio through a Unix socket leaves out Windows.

## Two smaller choices

- **An exception abandons a group member instead of leaving the group.** Leaving commits everything handed out, and the
  batch in hand may be half done. The cost is a few seconds before others take over.
- **The billing example keeps an offset in each van's row**, not a checkpoint for each worker. Checkpoints need a fence for
  each hash range to stop a replaced worker, and ranges split and join as workers come and go. An offset for each van needs
  one `WHERE` clause.

## Does the billing test bite?

We removed each guard once. Without `key_seq`, vans that drove 40 readings were billed for 54. Without the `WHERE` clause,
the woken worker billed its 15 stale readings. But that run got through the stage that kills a worker after billing, so
the stage proved nothing: the group's commit had beaten the kill. The worker there now kills itself between the two, and
without the clause that stage fails.
