# A burst of heartbeats drew the same entries dozens of times

**Found by** the random search, once, on a link of 510 kB/s. Scenario:
`a_lagging_follower_answers_many_heartbeats_at_once_over_a_slow_link`.

While a leader is finding out where a follower's log ends, it has one append in flight, which can be 256 KiB. The library takes each
answer to a heartbeat as a sign that this was lost. We send a heartbeat every 50 ms, and a follower that had been paused answered them
all at once. The link then carried copies of one append for over five seconds, and every group's votes waited behind them.

**First try.** Dropping equal messages from one batch. The failing seed passed, but a scenario showed that the answers can arrive over
many turns.

**Fix.** Such a follower's answers reach the library once in 50 ms at most.

**That was not enough.** One seed in 140,000 (5003551) failed in the same way, on a link of 507 kB/s that reordered frames. Each
reordering drew a rejection and so a new probe, and answers a tick apart each drew another. A probe of 248 kB took half a second to cross, so
five copies of one, behind those of earlier probes, kept the follower that the majority needed from catching up for over five seconds.

**Second fix.** A probe now carries one entry, and the rest follow its ack. That costs a lagging follower one more round trip. An empty
probe would not do: the library stops probing only when an ack is for a new entry. The limit of one repeat in 50 ms stays, since one entry can be
large. Scenario: `a_lagging_follower_answers_a_heartbeat_every_tick_over_a_slow_link`.
