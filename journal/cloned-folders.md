# Cloned folders: look for the original, and let every member fence it

## The problem

An outside review copied a node's folder and started the copy at another address, beside the original. Both voted under one id.
With the original and B on one side, and the copy and C on the other, two records were each acknowledged at offset 1, in 5 runs of 5.

[The defences against old disks](old-disks.md) nearly held. The copy was demoted, heard every member and caught up. But they assumed
that the boot which wrote the missing data was *dead*, so each lost boot demoted a disk only once. After that, each copy was trusted
by whichever peers it happened to reach. The simulator never had two processes with one id, so a million seeds could not see it.

## Options

None but the last was built.

| | why not |
|---|---|
| A copied or moved folder becomes a new node | It may hold the last copy of a record, and restoring every node from backups would lose everything. |
| A node needs a lease on its id from the metadata group | Writes must go on without that group, and the group's own voters can be cloned. |
| A node refuses to start at a new address without a flag | A cloned machine advertises the *old* address. And flags end up in unit files for good. |
| Peers ban a boot once another has replaced it | Boot ids have no order. A dead boot's hello, read late by a paused peer, would ban the living one. |
| **Demote on every takeover, and stop whichever copy finds the other** | |

## Safety: taking a peer back costs a full inquiry

A peer talks to one boot of a node at a time, and shows each caller the last watermark that it heard. Now a watermark that the disk lacks
*always* demotes the groups shared with that peer. A demoted replica must hear every member. So by the time it votes again it has taken every member
from its rival, and the rival cannot take one back without being demoted in turn. Five details close the gaps:

- A new address counts as a sign of a copy, since a cloned volume shows no other.
- A member answers a doubted replica only once that replica's boot is on its disk. Otherwise a power cut would make it forget the takeover.
- An answer to an earlier inquiry is void, since its sender may have gone over to the rival since.
- The answer to a dial is refused if another boot has called meanwhile, since the dial showed a stale watermark.
- A group that is planned after a boot has registered starts with no inquiry. So a foreign boot in the *map* demotes too, and a peer that shows a
  foreign watermark casts doubt on every group that its own map already has.

The first two, and the rule itself, each have a [scenario](../docs/internals/counterexamples.md#two-copies-of-one-folder) that commits two histories without them.
The other three come from reasoning about the argument above, and no scenario reaches them.

## Ending it: dial the other copy

That alone would have two copies demote each other for ever. So [a node looks for its double](../crates/node/src/recovery/identity.rs): at a start at the address
that the folder last ran at and at its own, and later wherever a peer has seen a foreign boot. It is silent meanwhile, and exits if its own id answers.
The one that looks is the one that stops, so trying out a backup does not disturb the running node.

An honest start pays one round trip to itself. Where a node cannot reach its own advertised address, it pays the 1.5 s of a dial.

## What went wrong

The first version dropped an inquiry that came before the boot was saved, and let it be asked again 100 ms later. Every new voter is doubted, so
each joined that much later, and a scenario about a quickly replaced voter no longer failed without its rule. The question is now held until the sync ends.

## What is left

A group of one has no member to do the fencing. And a block-level copy that keeps its address, cut off from the original with only one member in reach,
cannot be told from an honest restart while a node is dead. [Operations](../docs/recovery.md#moving-or-cloning-a-node) says both.
