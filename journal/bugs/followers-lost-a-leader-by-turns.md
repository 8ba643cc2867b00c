# Followers lost a leader by turns

**Found by** the audit's `one-thin-link`, seed 9001, on `1a2f674`, which was to have been the release. A write waited 5.15 s. No record was wrong. The commit before had passed
that scenario on the same seed.

One node's link was cut to 100 kbit/s. It committed next to nothing, but now and then a frame got through. So each follower lost it for a while and then had it back: one at 0.7 s
after the fault and again at 1.9 s, the other at 1.5 s and 2.9 s. Whichever stood for election was turned away by the other, which could hear the leader just then. The lead
changed at 4.5 s, when both happened to lose it at once. The node was never [judged slow](../slow-nodes.md) either. We think that too few timings got through.

| option | |
|---|---|
| Count a link that flaps as slow | It would also keep new work away. But any one follower may depose a slow leader, and links flap on a starved machine, where we promise no elections. Not built. |
| **A follower does not stand up for a leader that it has itself lost in the last 3 s** | It still takes a majority that has lost the leader, though not at the same instant. Kept. |

The scenario `followers_lose_their_leader_by_turns_and_it_commits_nothing` fails without it. On real processes we ran `one-thin-link` with both builds side by side,
on seeds 9001 to 9016:

| | failed | the three longest writes | median of each run's longest |
|---|---|---|---|
| `1a2f674` | 1 | 5.6, 4.2, 3.1 s | 2.7 s |
| `cf47504` | none | 4.2, 3.5, 3.4 s | 2.6 s |

That is too few runs to show a gain. The trace is explained and the scenario is cured, but the usual case is no quicker, and 4.2 s leaves little slack.

## It was not enough

At `eb94829` a write waited 6.4 s, and more runs had waits of 10 s, which is the whole fault. We had taken it for a matter of elections. The nodes' logs showed three causes.

- **A thin link is not silent.** At 1,000 kbit/s frames kept coming, each older than the last, and any frame was a sign of life. The leader was never lost at all.
- **Only the controller could call a node slow**, and the thin node was often the controller. Once it took 2.4 s to accuse itself, could not commit that, and its successor began again.
- **Clients stayed with it**, since acks trickled in, and it warns them only once the map says that it is slow.

So the rule above is gone, and the failure detector has the idea instead. A peer *lags* for 3 s after it was lost by silence, or after a round trip as long as that silence and four times the
median. A peer that lags is slow. There is no new timer or threshold: these are the times and the factor that the detector had.

Any one follower could depose a slow leader, which is why we had not dared this. **Deposing now takes a pre-vote**, and a follower does not stand up for a leader that it finds slow. So it takes a majority,
whoever gave the verdict, and one way of starting an election has gone. Each heartbeat also says whether its receiver lags. A node that hears that from most of its peers warns its clients.

| option | |
|---|---|
| Count a peer as down while its answers are old | No change to elections. But a partition that needs that peer for its majority would stop, where now it is slow. Not built. |
| Followers alone decide | Three of 18 runs still had waits of 4.3 to 4.6 s. In two, clients stayed with the thin node. |
| **And the node warns its clients** | Kept. |
| And it hands over what it leads, and is handed nothing (`7d2e7af`) | No clear gain. Removed. |

The longest write in each run of `one-thin-link`, on seeds 8001 to 8040, with the three builds taking turns. Eight ran at a time on eight cores, at a load average of about 40.

| | over 5 s | median | the three longest |
|---|---|---|---|
| before | 5 of 40 | 2.8 s | 10.0, 10.0, 9.9 s |
| **lag** | **none** | **2.1 s** | **2.9, 2.8, 2.8 s** |
| lag, and handing over | none | 2.0 s | 4.0, 3.1, 2.8 s |

The build that was kept, after the last changes below, had 2.1 s and at worst 3.3 on 40 fresh seeds. On seeds 7001 to 7030, on a busy 32-core machine, 5 of 30 failed before and none after, with 3.3 s at worst.

**Two wrong guesses.** We first let a follower depose only if it was not slow itself, so a follower that was still in quarantine from an earlier fault left a lagging leader in place. We then
ranked lag with a stalled disk. The random search soon had two followers that had just lost each other, and so left a stalled leader in place for 3 s. There are three ranks: quarantined, lagging and stalled.

## What is left

A wait of 2 s is about the floor of this design: the queue has to grow to 0.7 s, and the answer that shows it takes as long. A client learns of it over the same thin link, so if its own
connection has a long queue it is late to leave. A link whose round trips stay under 0.7 s is left to the controller, as before.
