# A file that could not be read was taken for a damaged one

An independent review ran three nodes once as root, and then as their usual user again. Each found a snapshot that it had no
permission to read, called it damaged, and deleted it. The cluster lost its map, and with it every stream, for good.

**The cause** was one error type for two things. `Unreadable` meant both "the checksum is wrong" and "the system refused", and
`.ok()` or `unwrap_or(0)` made the one into the other in a dozen places. Damage is independent from node to node, so dropping a
file and catching up is safe. A wrong owner or a low limit on descriptors is the same on every node.

**Why a million seeds missed it.** The simulated disk could fail writes and syncs, but never a read. The real one had no test of errors.

## The fix

- `Disk` reports a missing file as an empty one, and anything else as `Fatal`, which has the file's name and the reason.
- A checked read gives `Damaged` or `Fatal`. Nothing converts the second into the first, and `if_intact` hands it on with `?`.
- The two reads that block the loop cannot stop the node themselves. They leave the failure with the store, and `take_jobs` returns
  it before anything is sent.

We thought of keeping `EIO` as damage, since writing over a bad block often heals it. But a loose cable or a network volume gives `EIO` too,
on every node at once, and the bytes are intact afterwards. So the node stops. The cost is that one bad block in a sealed file needs an
operator, who moves that file away.

## Failing every call

`crates/storage/tests/failing_calls` takes a store through three starts, snapshots, a seal and a copy on the real file system. It
fails the first system call, then in a new folder the second, and so on: 1,133 runs with `EACCES`, `EIO`, `EMFILE` and `ENOSPC`, the last
after half of the write has been done. In 970 the store stopped and named the cause. In the rest it waited for room, or the call was
only a hint. Each run then goes on to the end, and must find everything that was durable, with nothing demoted.

| way to inject | why not |
|---|---|
| a switch in `RealDisk`, or a wrapper around it | The first would ship. The second does not run the code that reads the error. |
| a preloaded library | `fallocate` and `fstatfs` do not go through the C library here. |
| `strace -e inject` | It must be installed, and it cannot do half of a write. |
| **a seccomp filter that asks another thread** | Chosen. Children inherit it, so it also fails the syncs of whole nodes under load. |

It found one more fault: a failed look at the data folder was reported as "File exists". It does not drop unsynced pages after a
failed sync, as a kernel may. The model test's simulated disk does.

## A copy that did not fit

The same review gave a node with 330 MB free a file of 500 MB to copy. On ext4 a failed `fallocate` keeps what it got, so the disk
stayed full, and the controller went on waiting for that node. Now a failed call gives its room back, a copy begins only if it leaves the
reserve free, and the node reports the files that do not fit. The controller passes over it for those. In the same drill the free space
never moved, and the file went to a roomy node once there was one.
