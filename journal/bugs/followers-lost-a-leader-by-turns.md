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

## What is left

Such a node is still not shunned, so the controller goes on moving leaders to it for balance, and each has to be taken away again.
