# The client APIs lost, doubled, skipped and reordered records

**Found by** an outside review, with small Python programs that followed our own documents. The log was right each time.
The harm was done between the client's state machines and the application, where a million seeds and the audit never looked:
the simulator counted a record as processed once it was handed out, and the audit drove only the command line.

| what it did | why | now |
|---|---|---|
| A member with manual commits never committed, and its successors got 502 of 1,000 records, or none | Reaching the end, and asking again after `Lost`, both committed | 1,000. Only `commit()` commits |
| The exactly-once recipe counted 1,423 of 1,000 after one pause | An expulsion, heard in the background, emptied `checkpoints()` under the batch in hand | 1,000 |
| 20 Ctrl-Cs skipped 19 records | Rust took the batch, and Python raised before returning it | none skipped |
| Flushes put 35 of 20,000 records of one key out of order | `send` waited at the flush's lock before taking its place in line | none |
| A second `close()` returned at once, with 15 of 10,000 stored | The first had dropped the producer when it timed out | 10,000 |

Looking for their siblings found more, all by reading:

- `leave()` committed too, and so did getting back hashes that had just been lost. A later `commit()` could cover hashes whose records
  the application had thrown away.
- Of overlapping places given to `start_from`, the last counted. A table with a row for each range that was ever owned has stale rows, so
  the recipe doubled records with no pause at all: a join, a leave and a restart were enough.
- A read to the end could stop before the records between a sink's own place and the group's commit.
- A second `leave()` after a time-out reported success. So did `flush()` and `close()` for records that had been refused.

## What was chosen

**What the application has been told is kept apart from what the member has heard** (`member/progress.rs`), and only the application's
calls change it. We had meant to make each batch carry its checkpoint and fence. That would have left `checkpoints()` wrong for every
program that exists, and once that is right the batch has nothing to add.

**A manual member that loses hashes lets them go uncommitted**, and their next owner reads them again. Holding them until a commit would
repeat nothing, but one application that commits rarely would then stall every join. Such a member stops a read to the end at the end of its
own share, since two of them would otherwise wait for each other's commit.

**Python is offered a batch, and takes it by an assignment.** Checking for signals before taking would only narrow the gap: the interpreter looks
after every call. Putting the batch back in an `except` can itself be interrupted. But it does not look after an assignment or a return, so a native
setter just before `return` leaves no gap. In Rust this is `peek` and `advance`.

**A flush takes a place in the senders' line**, notes which records are before it, and steps out. It reports the failures that no delivery has
shown. Raising for every failure would break programs that handle each delivery. Failing for ever after one would make a producer useless
after one oversized record.

## Closing the class

The simulator's members now have an application with an output that outlives it. It holds records for a while before it writes them, commits
by hand or not, discards what it loses or not, and may follow the exactly-once recipe. No member may start after a record that nobody has written, and
an exact output may hold none twice.

| | scenarios in `groups.rs` that fail | of 2,000 random seeds |
|---|---|---|
| the member as it was | 4 of 6 | 11: two lose a record, and nine count one twice |
| now | none | none |

The Python side is in `test_interruptions.py`, which raises from signals at random points inside the package.

## A live reader fell behind

The same review saw `consume` fall 4 to 16 s behind with no fault. A partition sends a page for each commit, often of one record, and the reader
handed out one page at a time. Whatever an application paid for each batch, it paid for each record, so being behind did not make it any more efficient.
Now a batch is all the pages that are waiting from one partition. They are not copied.

| 9,600 records a second over 24 partitions, and 0.4 ms added to each write | printed a second | lag after 18 s |
|---|---|---|
| before | 1,750 to 2,600 | 15.1 s, and growing |
| after | 9,600 to 10,300 | 0.1 s |

That is one run of each, on a busy machine.
