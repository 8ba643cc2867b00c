# The seal: one commit point, and no acknowledgements afterwards

[How it works](../docs/internals/resharding.md) is in the docs. This is why.

## The problem

A split or merge changes up to four Raft groups and the metadata group, any of whose leaders may die at any
moment. The parents and the children must never both take writes, and the pause must be short.

## Where the decision lives

| option | commits in the write pause | if the metadata group is down |
|---|---|---|
| in the metadata group: freeze every parent, decide there, open | 3, one of them in the metadata group | frozen ranges stay frozen |
| in the left parent's log | 2 for a split, 3 for a merge | a reshard under way finishes, and writes flow |

The second came from the starting design, whose earlier drafts had been broken on small models
([the traces](../docs/internals/counterexamples.md)). We kept it, and did not build the first.

## Who drives

The controller could drive each step. But then its round trips are inside the pause, and its election stalls
every reshard at once. So the deciding parent's leader drives, from the moment its map shows the intent.

Messages between partitions, called *signals*, go to *every* replica of the target, and only the leader listens. That is three
small messages instead of one, and removes leader discovery from the protocol altogether.

We added a `Prepare` round for the partner as well as the children. Without it, the partner could freeze before
its own map knew where the decider was, and hold writes until the map arrived.

## Dissolving: a change to the starting design

To *dissolve* a sealed parent is to end its Raft group, and keep only its file. The starting design did that once a majority
had reported a matching, synced file. That takes a report from each replica, a metadata entry, and a rule to forget such
reports when their node restarts, since its disk may have gone back.

What the rule protects is that the partition's records stay on a majority. That holds without it, if each
replica swaps its own log for its own file atomically. The catch is a replica that has every record but never
heard that the seal was committed, and whose group has gone. So the published outcome carries the Raft position
of the entry that stopped the writes. By Raft's log matching, any log with that entry has everything before it.
A replica without it keeps what it has until it has copied the file.

This removed one message type, one metadata entry for each reshard, and the state that went with them.

Groups linger for 1.5 s after the seal is published. Otherwise a follower that is milliseconds behind would copy
a whole file for want of one entry.

## `Abort` and `Thaw` are one command

The design had both. Written out, they did the same thing: refuse that reshard and all older ones from now on, and
unfreeze if frozen by one of them. They differ only in who may propose them, so the log has just `Abort`.
