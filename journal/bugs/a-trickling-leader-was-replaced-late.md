# A leader whose links trickled was replaced late

**Found by** the audit, and then [in the simulator](five-more-waits-that-had-no-test.md).

**How it showed.** A leader's links fell to 100 kbit/s in all. Writes waited 5 to 7 s on half the seeds.

**Cause.** A follower measured the queue by an echo, which stood at the end of that queue. The last follower took 5 s to find the leader slow. The leader learnt of that through another queue, and only then warned its clients.

**Fix.** A round trip that is under way counts for what is known of it: how much later each frame comes than the one before, beyond what the sender's clock explains. A peer that lags is told so on the control connection.
[What else was tried](../sick-links.md#options).

**Cost.** Two more pings a second to a peer that lags.

**Test.** `a_leader_whose_link_falls_to_a_trickle_of_small_records_is_replaced_in_time`, on 40 seeds.
