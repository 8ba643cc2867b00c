# Autoscaling: steer the count by the total, choose partitions by their share

## The problem
The count must stay within a factor of two of rate / `partition_rate` through a fifteenfold ramp of one minute, and
must not flap when a partition carries 8 records a second. These pull apart. At the foot of the ramp the load doubles
in 4.3 s, so the estimate may lag by little more than 3 s. But 3 s at 8 records a second is 24 records, give or take 5.

## What we built
The two needs rest on different evidence, so they are estimated apart.

- **How many** follows the stream's total. It is a sum over all partitions, so it is quick and steady at once.
- **Which** follows each partition's share of the total. A ramp does not change shares, so each can be averaged over
  200 records, however long that takes.
- The count has a dead band of 20% for starting or turning round, and none for carrying on the same way ("momentum").
- Every threshold must be passed by three standard deviations of Poisson noise.

## What we compared
All in the closed-loop model (`cargo test -p tidelog-control --test closed_loop`): the real controller and map, with
modelled nodes and Poisson traffic. One seed each. Each row is the chosen design with one thing changed.

*Day* is 20,000 to 300,000 records a second and back, at 1,200 a partition. Its errors are the worst ratio at any
half second. About 466 reshards would follow it exactly. *Noise* counts reshards in nine steady loads of ten minutes
each, at 8 a partition.

| design | worst error up | down | peak / night count | day's reshards | noise |
|---|---|---|---|---|---|
| **chosen** | 1.53 | 1.38 | 248 / 17 | 463 | 1 |
| thresholds on each partition (split over 1.4, merge pairs under 1.1), 1 s average | 1.65 | 1.92 | 255 / 21 | 949 | 6,371 |
| the same, 10 s average | 2.74 | 4.38 | 250 / 23 | 937 | 274 |
| no momentum | 1.53 | 2.52 | 214 / 20 | 392 | 3 |
| no allowance for noise | 1.49 | 1.36 | 251 / 17 | 469 | 8 |
| children inherit no estimates | 1.53 | 1.39 | 248 / 16 | 504 | 1 |
| split at the middle of the range, not the median | 1.53 | 1.38 | 256 / 17 | 479 | 0 |

Neither window made plain thresholds both follow and keep still. We did not tune their thresholds further.

One run of the same day on nine real nodes, at a tenth of the rate with 5,000 producers and 24 readers, agreed with the
model. The phases ended at 16, 251, 256, 22 and 17 partitions, after 241 splits and 240 merges, with no errors.

## Wrong guesses
- We expected the median to matter much more. When 30% of the load moved onto 0.01% of the hash space, both kinds of
  split had coped 10 s later: the median in 61 reshards, the middle in 78. With an even load the middle is the
  better cut, since a sample of 128 hashes misses the true median by about 4%. We kept the median because the middle
  needs one more round for each halving of the hot range's width.
- We expected the cap on a hot key's weight to be what stops endless splitting. With one key at 90% of the load,
  removing it gave 4 partitions instead of 3. What stops the splitting is the rule that each child must get at least
  0.3 of a partition's worth. The cap stays, so that the count which the stream steers for is one that it can reach.
- The model showed that rebalancing, not autoscaling, was what moved after a three-second stall. See
  [placement-and-repair.md](placement-and-repair.md).

## What it does not do
It does not predict. A load that is mostly one key gets fewer partitions than rate / `partition_rate`, on purpose.

## A stall is not a fall

In a run with faults the count went from 128 to 31 and back within 15 s. Writes had stalled, so the saved rate fell, and
then the backlog came all at once. The patience before shrinking did not help on a falling ramp, where the count is
already moving and follows at once. In the closed-loop test, a stall of 2 to 5 s and its backlog cost up to 512 reshards.

A sudden fall by a quarter is now taken for a debt, which the burst pays off. We first kept the autoscaler running on the
last good total. That still cost 62 reshards, because leaders report at different moments and so the shares swing wildly.
Now it decides nothing until the stall is over, or has lasted 6 s. The test's four cases cost 4 to 31 reshards. A real sudden
fall is followed 6 s later than before.

## A burst should find the partitions of the last one

Merging after 4 s suits a day that is played in three minutes. In a real one, a burst every two minutes had the stream split and merge back
each time. So the wait is now a setting, `--merge-delay`, of 10 minutes by default. Workloads that do not name it keep 4 s.

Lengthening the 4 s alone would not do. A count that is already falling follows at once, and two cold neighbours merge whatever the count.
Forbidding merges for a while after any split would never let a large stream shrink, since something in it is always splitting. Neither was built. Instead the count
never goes below the most that was wanted within the delay, as Kubernetes scales down. And a pair is cold only if neither has been warm within it.
At 4 s, both rules change nothing.

| ten bursts of 30 s, two minutes apart, in the closed-loop model | reshards at 4 s | at 10 minutes |
|---|---|---|
| from 20 partitions' worth to 60 | 792 | 0 |
| to 24, with 30% on a narrow range | 110 | 0 |

The price is that a fall is followed 10 minutes late. We guessed that a three-hour evening from 60 to 4 would still stay within a factor of two. It does not at its
very end, where ten minutes are most of what is left of the load.
