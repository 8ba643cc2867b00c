# A leader that lost large packets kept its leads

**Found by** an independent test of sick links, on release 0.3.0.

**How it showed.** One node's full-sized packets were dropped, as with a wrong MTU. Writes waited for up to 38 s.

**Cause.** It still answered pings on its control connections, so nobody found it lagging. Each follower closed the stalled main connection and dialled again at once, so each thought it down for a millisecond, at different moments, and refused the other's pre-vote.

**Fix.** A peer lags if its main connection closes after a silence, and that is remembered for 3 s.
The first fix counted only a close by this node. An independent test then dropped the packets on their way in, where the sick node closes first.

**Cost.** A peer that has recovered still counts as lagging for those 3 s.

**Tests.** `a_peer_whose_main_connection_is_closed_for_silence_lags_though_a_new_one_opens_at_once`, and `a_leader_loses_large_packets` on real processes.

## It was not enough

Among five nodes, with the loss in both directions, three faults of five still held writes for 6 to 12 s. A Kafka producer waited for the whole fault, even if only one link had it.

**Cause.** A lagging peer loses its leads, but it is still sent requests and acks, and a node whose peers all lag keeps its Kafka port open. Each request was lost with the next stalled connection.

**Fix.** A connection that follows a silent one is *on trial*: its peer stays down until 9 kB have crossed both ways. So the fault is handled as a cut. A node with one stalled link [tries its others at once](../sick-links.md).

**Cost.** 9 kB each way and up to 0.2 s when a link returns from a silence of over 1.5 s. 9 kB on each of a node's links when one of them is sick, at most every 3 s.
Such a node now closes its Kafka port, which at first [doubled the records](a-sick-link-doubled-kafka-records.md) of producers without an id.

**Tests.** `writes_go_round_a_leader_that_loses_large_packets`, `a_producer_that_keeps_its_node_goes_round_one_link_that_loses_large_packets`, `a_node_closes_its_kafka_port_for_as_long_as_it_loses_large_packets`, and `one_of_five_loses_large_packets_both_ways` on real processes.
