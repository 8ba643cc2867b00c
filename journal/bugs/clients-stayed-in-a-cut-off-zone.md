# Clients stayed in a zone that was cut off

**Found by** [the power losses](../power-loss.md), on 24 machines, in both runs. Scenario:
`every_client_has_been_driven_into_a_zone_that_is_cut_off`.

One zone was cut off from the other two, and clients could reach all three. Then the two lost power, and came back. Most writes went on
within two seconds. Some were answered only after the partition had healed, about six seconds after the restart. The promise is five, and
we do not know how long they would have waited without the healing. No record was lost.

No range went that long without saving something, so it was particular clients that waited.

While the two zones are off, every client ends up at home in the third. Its nodes answer, and they reach each other, so none says that it is
alone. A client gives each of them a second. They also name only the nodes that they reach, so the client's list fills with that zone.
Eight nodes in a row would then cost eight seconds. It is [the same walk as before](client-walked-through-lost-nodes.md), in a cluster three
times the size of any in the random search.

The simulator showed the same, with waits of up to 7 s. A client now [tries another zone first](../finding-a-home.md), and the longest wait there
is 2.6 s, with zones of 8 nodes or of 20.
