# One failed read discarded an object

Seed 71100049 of `18317e08` ended with "the cut is never replayed". Nothing was lost, and the store was never claimed.

We first suspected that day's changes: receipts for shares, restores that take turns, and leads that move by load. It was none of them.
Our next guess was that the running old cluster swept each cut away. But each refusal that we traced said "the store has failed".

## The cause

That seed's store fails one request in ten, and goes on so during the restore. A new object is read back before it counts, and one of over
256 KiB is read a chunk at a time. Each chunk was asked for once, and one failure discarded the object. With 80 chunks, 2 tries in 10,000 pass.

A replay tries each log six times, and then fails. The old cluster had the same trouble: it wrote one partition's object 75 times in 200 s.
Its unarchived logs therefore kept their tails, and after six minutes most restores failed within seconds. We suppose that those failed in listing the tails, and did not trace them.

It needs a topic's large log, a bad store and a disaster in one seed. A real store's client repeats a request for 20 s before it fails, so it is rarer there.

## The fix

Each chunk is now asked for up to three times, as a tail's pieces are. Of the same tries, 92 in 100 now get through their chunks.
The footer is still asked for once, so a store that is down is found as soon as before.

| option | why not |
|---|---|
| The simulator mends the store before a restore | It would hide this, and real stores have bad days |
| More tries of each log | The chance of one falls with every chunk |
| Repeat every read of an object | Readers have their own repeats, and would hear of an outage three times as late |

A listing of many pages is still repeated only as a whole, and so is the read-back of a key table. [A replay now repeats each request](a-replay-began-again-without-end.md).
