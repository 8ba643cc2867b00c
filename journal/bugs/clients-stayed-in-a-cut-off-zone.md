# Some writes waited while a zone was cut off (not fixed)

**Found by** [the power losses](../power-loss.md), on 24 machines, in both runs.

One zone was cut off from the other two, and clients could reach all three. Then the two lost power, and came back. Most writes went on
within two seconds. Some were answered only after the partition had healed, about six seconds after the restart. The promise is five, and
we do not know how long they would have waited without the healing. No record was lost.

No range went that long without saving something, so it was particular clients that waited. What follows is a guess, from reading the code.

While the two zones are off, every client ends up at home in the third. Its nodes answer, and they reach each other, so none says that it is
alone. A client gives each of them a second. They also name only the nodes that they reach, so the client's list fills with that zone.
Eight nodes in a row would then cost eight seconds. It is [the same walk as before](client-walked-through-lost-nodes.md), in a cluster three
times the size of any in the random search.

Two things to try: go to a node of another zone after a home that got nothing done, or have a node say that it hears no controller. Either
needs a scenario with a zone of several nodes first.
