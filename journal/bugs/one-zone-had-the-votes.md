# One zone had most of the votes, and then took them all

**Found by** the audit's `cut-off-zone-of-many`, seed 710. Scenarios: `votes_and_zones.rs`.

`init` named 24 nodes in three zones, and three of the five voters were in one. So were the ledgers'. Cutting that zone off
stopped reshards and the consumer group for the whole cut, and 4,839 records were delivered again. After 12 s the side that was
cut off moved all five votes into itself. Losing that zone for good would have ended the cluster.

There were three causes.

1. The founders were the first five by address. `init` did not know their zones.
2. The controller moved a vote only to cover more zones. 3, 1 and 1 covers all three, so it stayed that way.
3. A voter that was gone was replaced by the best node in reach, however bad that was.

The simulator had missed it. Its scenarios were founded by three nodes, and dealt zones out in turn, so the first by address
were always apart. Nothing checked where the votes were.

**Fix.** A node says its zone when it says who it is, and `init` picks founders far apart. The controller measures a group's
*exposure*: how many votes short of a majority the worst loss of a zone or a machine would leave it. It moves seats to lower
that. If no move helps, as with zones of 4, 1 and 1 nodes, the group makes do with three voters. Four voters in three zones
become three too, since two of four are enough to stop a group.

## When the only spares in reach would give one zone the majority

These were weighed by argument. Only the last two were built.

| | |
|---|---|
| Replace at once, as before | Best if the silent zone is dead. If it is only cut off, a passing fault has left the cluster depending on one zone. |
| Shrink the group | Four voters in two zones need three, just as five with one away do. Nothing is gained, and the silent zone cannot help when it returns. |
| Keep the seat for ever | A zone that is dead would cost slack for ever. |
| Keep it for an hour, or until the node is drained | The zone's return restores a majority even if another has been lost meanwhile. But for that hour one more death stops the group, and ends it if the zone is dead too. |
| **Keep it for a minute, or until the node is drained** | It outlasts a passing cut or a reboot. After that the group has slack again with no operator, and is spread anew when the zone returns. |

**The price.** Five voters run with four up, and can lose one more. Three run with two, and can lose none. `status` is not healthy
for that minute, and draining another voter waits. A new controller begins the minute again. During a longer cut, one zone does have a majority.

There is one exception. A group of three does not wait for a zone that has only one node. That is as likely as the death of any
node, and a second death would end the cluster. Another zone then has two of three votes until the node is back.

At first a group that had shrunk to three did not grow back to five. [An audit showed what that cost](a-passing-cut-took-voters-for-good.md).
