# A burst of heartbeats drew the same entries dozens of times

**Found by** the random search, once, on a link of 510 kB/s. Scenario:
`a_lagging_follower_answers_many_heartbeats_at_once_over_a_slow_link`.

While a leader is finding out where a follower's log ends, it has one append in flight, which can be 256 KiB. The library takes each
answer to a heartbeat as a sign that this was lost. We send a heartbeat every 50 ms, and a follower that had been paused answered them
all at once. The link then carried copies of one append for over five seconds, and every group's votes waited behind them.

**First try.** Dropping equal messages from one batch. The failing seed passed, but a scenario showed that the answers can arrive over
many turns.

**Fix.** Such a follower's answers reach the library once in 50 ms at most.
