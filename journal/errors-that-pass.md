# Errors that mean "try again"

**The problem.** A third of a second of S3's 503 `SlowDown` ended `export --follow`, and so did one 400 `RequestTimeout`. Other S3 sinks have public reports of the same fault, and a script with a proxy before an S3 server repeated it.
Every store was opened with two retries. An export repeated a request only after silence. A node's jobs begin again, which hid the fault there, but `init` and `salvage` do not.
On the data folder only an `open` that met `ENFILE` was repeated. An interrupted `fallocate`, `statx` or `rename` stopped the node.

## S3

| option | result |
|---|---|
| Raise the library's count of retries | Not enough. It goes by the status, so it never repeats a 400 `RequestTimeout`, a 409 `OperationAborted`, or one name's failure in a bulk deletion. After a broken connection it repeats only some methods |
| Classify errors above the library, and repeat the whole call | Not built. The status is in a private type, so this would parse messages. An upload's parts are read once, and sent by the library's own tasks |
| A layer beneath the library that reads each answer's code, and turns a passing one into 503 | Chosen: [`retrying.rs`](../crates/bucket/src/retrying.rs). The library still does the waiting, for every request, parts included |

How long depends on who asks. A node repeats for 20 s, since it must report a failing store and its jobs begin again anyway. A salvage repeats for ten minutes, within the 15 for which a signature holds. An export signs afresh every 8 s, says what it waits for, and gives up after an hour.
An address that has never answered fails at once. Otherwise a mistyped endpoint would look like a hang.

**A first try that landed.** A repeated conditional write finds its own object, and gets 412. Reading the callers showed that each allows for that, so at first nothing was done.
That guess was wrong. In a test where every write's answer was lost, a cluster took each of its own catalogues for a rival's, began again, and archived nothing in 200 s. It was safe, and made no progress.
Now a write whose name is taken compares the object with its own bytes, as an export's always did.

The repeated last step of an upload in parts gets `NoSuchUpload`, which was reported as a missing object. Now the object's size is asked for, and it is read back as always.

## Disks

[`patiently`](../crates/storage/src/disk/retrying.rs) now repeats after `EINTR`, `EAGAIN`, `EBUSY`, `ENOMEM` and `ENOBUFS` too, and wraps every step of the data folder but the syncs. Writes name their offsets, so a whole step is safe to repeat.

- **A failed sync is never repeated.** The kernel may have dropped the pages, and the next sync would succeed. The standard library repeats one that a signal has interrupted, as PostgreSQL does, and that has reported nothing about the pages.
- `ETIMEDOUT` is left out. On a soft NFS mount a write can report an earlier one's loss with it.
- The first draft would have nested its waits, for 200 times ten seconds. An error that has used up its tries now loses its number.

## Tests

`test_each_write_outlasts_a_fault_that_passes` fails the first three tries of every write, before or after it has landed, for an export and for a cluster's whole life.
`a_signal_interrupts_a_call` and `the_file_system_says_to_try_again` fail each system call of a store's life in turn. `a_sync_that_says_to_try_again_has_failed_all_the_same` guards the exception.

## What is left

Where a store is a folder, its reads and conditional writes are the library's, whose errors do not always say whether a sync has failed. An export repeats those only after `EINTR`. A node's job begins again, and a command fails and can be run again.
