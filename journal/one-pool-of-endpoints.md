# One pool of endpoints, with one score

## The problem

A client had five kinds of connection: its entry node, dials that it had passed over, leaders that it dialled directly, connections across a
cut, and a reader's holders. Each had its own list, its own handling of a close, and its own memory of failures. So a reader that had just
found a node paused could choose it as its next entry node. Their timeouts were 26 constants, and none knew anything of the network.

An independent audit showed what that costs. Over a link of 20 Mbit/s, a reader got 4,708 of 200,000 records in 90 s. Only a *whole* frame
was a sign of life. A page of 256 KB that shares that link with fifteen others takes 1.6 s, and a node had 0.65 s. So the reader hung up
on every holder in the middle of a page, and asked the next for the same page.

## Merged

[`endpoints`](../crates/client/src/machine/endpoints/mod.rs) now has every connection, the Kinesis API's too.

- **One pool** pings, times out and closes them all. A close, a goodbye, nonsense and silence take one path.
- **One score** for each node: good, suspect or quarantined. The choice of an entry node, of a holder and of a detour all read it. It replaced the
  limit on how often a detour is dialled, since a dead node that every partition names is now dialled once.
- **Time** follows from the timeouts that the nodes use. Each wait is longer by the connection's round trip, measured from its dial and its pings.

## The slow link

Any bytes are now a sign of life. That is not enough by itself, for two reasons. A holder is also left for being slow with one subscription,
whose page may be queued behind another's. And connections starve each other at a narrow link, for as long as TCP backs off.

So a frame that takes over 50 ms to arrive marks its connection as congested. That time is not held against its holder, and for 3 s every
other connection gets 3 s longer. We did not excuse the others without limit: a reader that fills its link for good would never notice a dead
holder. Smaller pages were the other option. They only move the speed at which it fails, and cost every fast reader.

The same test, with 24 nodes and 24 partitions, now reads all 200,000 records in 19 s. The link carried 45 MB, which takes it 18 s. At 5 and at
2 Mbit/s a reader keeps its link full too.

## Deleted

Dialling leaders directly. By earlier measurements it carried up to two thirds more on 6 to 24 machines with one busy pool each, and was
[far worse with more pools](connections.md#the-choice). A fleet has more.

## What could not be

- **One connection to a node for all purposes.** A member's heartbeat would wait behind megabytes of pages, and it would lose its hashes.
- **The order in which entry nodes are tried** is still a list of its own. A score says which nodes are bad. After a zone is lost, what matters
  is that [each try is unlike the last](finding-a-home.md).
- **Four lengths of patience** with an entry node that answers and gets nothing done. Each fixed a stall, and they are now in
  [one function](../crates/client/src/machine/endpoints/patience.rs).
- **It is hardly smaller.** We expected the merge to remove a third. But the copies were of the plumbing, and most of the lines were policy.
  With the slow link and the round trips, which are new, it has about as many lines as before.
