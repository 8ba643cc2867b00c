# A lost zone was found one node at a time

**Seen.** Among 120 nodes, Kafka's writes waited up to 8.6 s when a zone was cut off, and 5.5 s when two zones were cut from each other.
This is what was left of [two](relays-went-the-dead-way.md) [earlier](reports-stopped-at-a-cut.md) fixes.

**Cause.** A node presumes that every node which it has not tried is up. Each of a lost zone's cost 0.7 s to rule out, as a broker to name, as a relay, or as the way of an ack.
The controller's word comes only after 4 s, and never if the controller itself reaches that zone.

**Fix.** A few nodes stand for their zone: [`zones.rs`](../../crates/node/src/health/zones.rs). When a peer in another zone goes down, and none there has just answered, two more are checked.
Once three have gone down since any answered, the zone is *lost*, until any of its nodes answers. Its nodes are then not named as brokers, and are the last choice as relays.
Acks for them go by way of a third zone. A node that has lost most of the cluster so closes its Kafka port at once. Elections do not go by any of this.

A node that has clients checks one node of each other zone every second, since it may have no other business there. So does any node, of a zone that it has lost.

**Tests.** `no_broker_of_a_lost_zone_is_named_for_long` and `a_cut_between_two_large_zones_holds_no_write_for_five_seconds`. On 60 seeds of the second, the longest wait is now 2.7 s.
With 120 real nodes on twelve very busy cores, every port of the cut zone closed, but one Kafka write of 2,019 still waited 5.3 s. That was not traced.

**Cost.** Those pings, and a connection for them, where another zone has more than three nodes. When three nodes of one zone die together, the zone can seem lost for a second or so,
and Kafka's clients may then change brokers for nothing.

## Cuts that follow no zone

We then made the same cuts in a cluster whose nodes name no zones, and found two waits that never ended.

- **An entry node kept sending to the one replica on its own side,** which had no leader, though other nodes reached all three. It had a peer relay only if it reached no replica at all. Five nodes are enough to show it.
  It now does so if most replicas are down and the rest have refused, and keeps that peer until it refuses too. Scenarios: `an_entry_node_goes_round_a_follower_that_is_on_its_own_side_of_a_cut` and `writes_get_round_a_cut_that_follows_no_zone`.
- **One node in eight of the smaller side kept its Kafka port open,** since half of its twelve witnesses were on that side by chance. If three to six are lost, it now asks 48. It also asks them at once, and not at its next maintenance.

The mutant that took out a probe's check of its acks' way is gone. Zones and the check at each forwarding node now cover for that rule, and no scenario that we could write failed without it.
A second reader tried too, and got no further: the hint of who leads, and any answer but an ack, also have that link checked.

**Left.** With 40 nodes cut from 40 others in no zones, about one write in a thousand still waited 5 to 9 s, since [relays were tried in turn](relays-were-tried-in-turn.md).
