# One cut link stopped Kafka's groups and transactions

**Found by** an independent test of clients under partial cuts. Release 0.3 has it too.

**How it showed.** Of three nodes, one was cut off from the coordinators' leader alone. A third of librdkafka's consumers and transactional producers committed nothing while that lasted. After 70 s consumers had been expelled, and a producer fenced.

**Cause.** A voter that sees no leader refused calls for a coordinator, as if an election were under way. A native client then goes to another node, but the Kafka gateway cannot.

**Fix.** Such a voter sends its own clients' calls through another voter once it has long seen no leader, as it already did with the controller's. Both now use `GroupMembership::detour`.
The same test's longest wait is then 1 s.

**Test.** `a_gateways_node_is_a_voter_that_cannot_reach_the_coordinator`.

**Cost.** One more hop each way while the link is cut.
