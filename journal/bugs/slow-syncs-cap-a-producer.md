# With very slow syncs, one producer could not keep up

**Seen.** The process tests were run twice on two cores. All 60 passed the first time. The second time, 1,000 other nodes were
running on the machine, at a load average of up to 1,190. `records_flow_while_the_metadata_group_is_down` and
`the_parents_leader_is_killed_in_mid_split` failed: writes took 10 s and 28 s to resume. In the second one's logs, a commit
takes 0.4 to 0.8 s.

**Reproduced** by delaying every sync. Both tests pass with no delay and with 150 ms. With 450 ms they take 53 s and 38 s.

**No fault is needed.** One producer sent the tests' load, 2,500 records of 190 bytes a second, to one partition for 24 s:

| syncs | saved | longest wait |
|---|---|---|
| 150 ms | 99% | 2.0 s, falling |
| 450 ms | 69% | 6.5 s, rising |
| 700 ms | 28% | 16.9 s, rising |

At a third of that rate, with tiny records and 450 ms syncs, the longest wait was 1.4 s, and 3.7 s when the leader was killed.
So the partition does take writes again in time, and the tests' new records wait behind a backlog.

Our first guess was the producer's window, of 1 MiB for each partition: a round trip then takes about 1.4 s, and the load is
about 0.8 MiB a second by the window's count. The tests were not changed.

**Two cures that failed.** We played the same load with `tidelog bench`, on a busy machine, with `slow-disk` on all nodes.
With 450 ms syncs, a run either keeps up throughout, with waits of 1.4 s, or falls behind until waits reach 4 to 10 s.

| change | runs that kept up at 450 ms | longest wait at 700 ms |
|---|---|---|
| none | 4 of 9 | 16 s |
| a window of 4 MiB | 0 of 1 | 16 s |
| a leader's queue waits 3 s, not 1 s, before it says "busy" | 4 of 8 | 15 s |

So the window was not the whole cause.

## Three causes

Our next guess was that the producer left its home after a second without a receipt, and so missed them all. That is true, and curing it
alone changed nothing. A trace of the receipts in the simulator showed the rest. Scenario: `a_producer_keeps_up_while_every_disk_is_slow`.

1. **The leader said "busy" when it was only slow.** A large entry takes two syncs, and each may queue behind another. So the queue stood
   still for over a second, and each "busy" halved the window. The queue now gets four of the node's own syncs, if that is longer.
2. **The producer blamed its home.** A probe was answered only after the entries ahead of it. The leader now says at once that the probe is
   *pending*, which proves that the way there works.
3. **The window.** A producer with fewer than four partitions now shares 4 MiB among them. We did not raise it for all, since eight
   producers could then overfill a partition's queue of 8 MiB.

How far behind the producer is after 12 s at 0.8 MB/s, in simulated seconds, over ten seeds:

| cured | 450 ms | 700 ms |
|---|---|---|
| none | 10 to 24 | 36 to 42 |
| 1 | 9 to 12 | 21 to 22 |
| 2 | 12 to 23 | 38 to 46 |
| 3 | 3 to 21 | 40 to 50 |
| 1 and 2 | 4 to 8 | 13 to 16 |
| 1 and 3 | 2.0 to 3.6 | 5.7 to 8.0 |
| 2 and 3 | 12 to 23 | 39 to 50 |
| **all** | **2.7 to 3.6** | **2.8 to 4.9** |

That is why each cure had failed by itself. What is left is two commits: a batch waits for the one before it.
[That was cured later](gathering-cost-more-than-the-merge.md).

On real processes, on a busy machine, with three runs each, the longest wait for an acknowledgement in the second 12 s was:

| syncs | before | after |
|---|---|---|
| 450 ms | 1.4, 1.4 and 9.2 s | 1.4, 2.3 and 3.1 s |
| 700 ms | over 12 s, which was the end of the fault | 4.4 to 4.7 s |

## And a group's member delivered nothing

Those runs had a consumer group, and in most of them it delivered nothing until the disks recovered. This was the second cause again. A heartbeat
took over a second, so the member left each home before the answer came, and lost its lease. A coordinator whose commits are slow now says that a
call is pending. Scenario: `a_groups_member_reads_on_while_every_disk_is_slow`.

With 450 ms syncs, records are now delivered as soon as they are acknowledged. With 700 ms some wait 3 s more. We think that two heartbeats
can then outlast the lease of 5 s.
