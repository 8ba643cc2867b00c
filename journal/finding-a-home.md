# Finding a home when a zone is lost

## The problem

A client talks to one node, its home, and gives it a second to get something done. It then went to the next node on its list. A node
names only those that it reaches, so in a zone that was cut off the list filled with that zone.
[Some writes waited for over five seconds](bugs/clients-stayed-in-a-cut-off-zone.md).

## Options

- **Ask several nodes at once.** Every stalled client of a large fleet would dial several times as often. Not tried.
- **A node says that it hears no controller.** At 1,000 nodes it takes 6 s to be sure of that. And when the metadata group is down, every
  node says it, while records flow. Not tried.
- **Make each try unlike the last.** Chosen. It costs no extra dial.

A node now gives each name with its zone, and adds a few that it cannot reach. The client goes to the zone that it tried longest ago. Zones may
have no names, so every second try is also a node that the last home could not reach. That node is either dead, which costs 0.45 s, or on
the other side of the cut.

At first that did too little where zones had no names: 5.4 s. A home gave its names when it was dialled, before it had found out who was out of reach.
Now the client asks again as it leaves.

The longest wait of any gateway, in simulated seconds. A third of the nodes are cut off from the rest, and clients reach all. The range is over
ten seeds before, and twenty after.

| | before | after |
|---|---|---|
| a zone of 8 | 2.7 to 5.1 | 1.5 to 2.7 |
| a zone of 20 | 2.6 to 8.0 | 1.5 to 2.7 |
| a zone of 8, after the other two have been off | 3.2 to 7.0 | 1.4 to 2.3 |
| a zone of 20, the same | 2.8 to 5.9 | 1.5 to 2.6 |
| 12 nodes of 36, with no zones named | 2.6 to 8.2 | 2.4 to 3.4 |

Both zone scenarios were also played once with larger zones. With 100 nodes they took 1.7 and 2.1 s, and with 333 they took 1.5 and 1.6 s.

Later a form of the second option was added after all. A node says that it is [cut off from most voters](bugs/what-the-fourth-search-found.md), which
it knows within a second or so. The try after such a node is one that it could not reach, and otherwise only every third is.

A client that has never had an answer knows only its seeds, and tries them at random.

## A new home does not know who is dead

In a large cluster a home has no link to most nodes, and takes 700 ms to give up on one. A producer's probe went to any replica not yet given
up on, so one in nine went to the dead one twice running. That made 0.9 s, which is about when a client moves. A pool with many partitions always
had such a lane, and its next home knew no more than the last.

We thought of putting the dead in the map. But the controller needs 6 s to notice at that size. The home already knows that a node is *overdue*
by the time of the first probe, so a probe now goes to a replica that is not. With 20 of 60 nodes dead, the longest wait through a new home fell
from 0.9 s to 0.3 s.

A pool also gives its home two seconds, not one, while other partitions' records are being saved through it. It cannot stay for good, since a home
on the wrong side of a cut may reach some partitions.
