# On slow disks, gathering records cost more than the merge

**Found by** the audit (`all-disks-slow`, seed 8101), on a starved machine. With 300 ms syncs on every node, a write waited 5.3 s during a merge. P4 allows 5.

**Our guess** was the merge itself: commits in three groups, and timers that give up and start again. We meant to shorten the protocol.
But the nodes' logs showed merges holding writes for only 1.5 to 1.8 s while writes waited 3 to 4 s, and none was aborted.

## Where the time went

A commit on a busy disk takes up to two syncs: the one that is running, and its own. This is the slowest write of one simulated merge.

| it waited | seconds | needed? |
|---|---|---|
| in the producer, behind two small batches | 0.90 | no |
| at the parent's leader, behind two small entries, until `Freeze` went ahead of it | 0.39 | no |
| for `Freeze` | 0.54 | yes |
| for `Seal` | 0.40 | yes |
| for `Concur`, and `Open` beside it | 0.57 | yes |
| in the producer again, behind two small batches for the child | 0.39 | no |
| at the child's leader, behind two small entries, and then for its own commit | 0.95 | only the commit |
| **in all** | **4.13** | |

So safety needs four commits for a merge, or eight syncs, and three for a split. The rest was *gathering*. A producer has two small batches in flight and a
leader two small entries, so that both grow with the load. That costs a millisecond on a good disk. On a slow one it costs a commit, four times over.

## The fix

- A leader whose syncs take 50 ms or more gathers for half a sync, and may then have eight entries in flight.
- A producer sends what it has gathered when a receipt is 250 ms late and it knows that the way works: other receipts are coming, or its probe is pending.
  It does not if a node has been strained in the last 10 s, since [batches are what an overloaded cluster pays for](starved-clusters-stall.md).

The longest wait in each of 40 or 50 simulated runs, in seconds, as the median and the worst:

| cured | merge | split |
|---|---|---|
| neither | 3.5, 4.1 | 2.2, 2.8 |
| the leader | 3.1, 3.7 | 1.9, 2.5 |
| the producer | 2.6, 3.1 | 1.7, 2.3 |
| **both** | **2.3, 2.8** | **1.7, 2.0** |
| both, and a redirect ends gathering too | 2.3, 2.8 | 1.7, 2.0 |

We dropped the last, which gained nothing. The table's leader gathers for a quarter of a sync. Half a sync was about as good, and makes fewer entries.
Scenario: `a_reshard_on_slow_disks_costs_a_write_few_syncs`, which allows 11 syncs for a merge and 9 for a split. It passes on 300 seeds.

## And the write-ahead log grew in front of a write

Six runs of the audit then had longest writes of 2.0 to 2.8 s, and we took that for the end. In forty more, it reached 4.2 s. We compared four slow runs with the times at which
files were made. In each, replicas had added a file to their write-ahead logs during the wait. That takes three syncs in a row, and two of the folder. Replicas
take the same load, so a majority grows at about the same time. The simulator charges by the job, so it could not show this.

| option | |
|---|---|
| Drop some of those syncs | Each is needed, or a crash would look like damage, or damage like a shorter log. |
| Start with larger files | It would move the growth out of the audit's 20 s, and cure nothing. Random damage in tests would mostly hit empty space. |
| Always add the file ahead of need | The file may never be used. Every node would pay that room, for a wait that few notice. |
| **Add it ahead while syncs take 50 ms or more** | A job beside the writes does it, once the current file is half full and no other is free. |

The audit's longest write, on seeds 8101 to 8116, with four runs at once on four cores of a busy machine:

| | load average | median | worst |
|---|---|---|---|
| before | 64 to 88 | 3.6 s | 4.7 s |
| gathering cured, run beside those | 64 to 88 | 2.8 s | 4.2 s |
| growth too | 100 to 125 | 2.6 s | 3.1 s |

We never saw 5.3 s again, even before the fixes. None of them acts on a disk that is fast, so we expect the day's reshard wait to be as it was. We did not measure it.

## The same cause kept a producer behind

`a_producer_keeps_up_while_every_disk_is_slow` had failed on an extra seed, with 3.64 s against 3.6. Its limit allows for a batch to wait for the one before it, but
not for gathering at the leader as well. With 450 ms syncs and every large entry placed, the producer ended this far behind:

| | seeds | median | worst |
|---|---|---|---|
| before | 100 | 2.7 s | 3.8 s |
| after | 300 | 1.5 s | 2.1 s |

Its other three variants pass on 300 seeds too, and the limits are unchanged. But its queue no longer stands still, so it stopped showing that a queue must be
given time for its syncs, and barely showed that a probe must be called pending. `a_producer_sends_a_burst_while_every_disk_is_slow` now shows both.

## Not done

- **A shorter protocol.** The partner could redirect as soon as it hears the decision, and the child could append behind its `Open`. Together they would save one commit
  of four. But each acts on state that its own log does not yet hold, and the promise is kept without them.
- A write still waits for a new file if the disk turns slow just as the current one ends.
- `a_starved_cluster_is_offered_three_times_what_it_can_take` fails on seed 19, which is not one of its own. It saves 263 records in its first second, against 300. It did
  just the same before these changes. We have not found why.
