# Five known issues that had no test

Each had been seen only on real processes, on a machine that was overloaded or a cluster that was very large. Two now show in the simulator, and two have scripts for real processes. None is fixed.

**A backlog from slow syncs.** With time to spare, nodes saved every backlog that we made within 2.4 s, up to 116,000 records: `a_backlog_from_slow_syncs_is_soon_saved_by_nodes_with_time_to_spare`.
Nodes that take in 10 MB a second keep up with a load of 4, but 35 s of slow syncs leave 48 MB in the producers, which takes 10.4 s: `known_issue_a_backlog_from_slow_syncs_waits_for_busy_processors`.
The audit's backlogs too drained steadily, while light writers waited under 3 s. No order of work saves it sooner. Only smaller buffers in the producers would, which moves the wait in front of `send`.

**A changing group beside a thin holder.** If sound holders need 2 s for a page, a member gives two holders a second each, and needs 2 s more at the third. One that lives 4 s gets nothing, and nor does the next:
`known_issue_members_that_come_and_go_spend_their_time_changing_slow_holders`. That fits [what the audit saw](readers-stayed-with-a-thin-holder.md), but its record cannot show that this was the cause.
The cure would be to keep the first subscription while a second is tried, which doubles what starved holders are asked for. It was not tried. [Smaller first pages](short-lived-members-got-no-page.md) have since fixed it.

**A Kafka write among 120 nodes.** We cut off a zone of 40 simulated nodes that took 0, 2 and 10 µs over each byte. No write of clients that keep their node waited over 1.8 s, and every node of the zone sent its clients away.
The simulator has no librdkafka, whose own pauses may be the rest. `tests/known-issues/kafka/a_cut_among_120_nodes_holds_librdkafka.py` has 120 real nodes on four cores.
In its one run, at 4379d870 on a busy machine, two writes of 2,018 waited over 5 s, the longer 5.2 s. It takes 3 GB and can well pass, so it runs only with `LONG=1`.

**1,000 nodes.** Among 999 simulated nodes with 1,024 partitions, and 60 gateways that keep their nodes, the longest wait after the loss of a zone was 2.5 s, on one seed. Turns take no time there, so that does not
stand for nearly full machines, and we have no such cluster. `an_entry_node_does_not_dial_the_whole_cluster_when_a_zone_is_lost` holds the likely cause.

We then made those 999 nodes busy, and wrote for 30 s after the loss, on one seed. If they took 2, 3, 4 or 4.5 µs over each byte, no write waited over 2.1 s. At 5 µs they stalled before the loss, as any starved cluster does.
**So no test shows this bug,** and it may be gone. `a_thousand_busy_nodes_get_over_a_lost_zone` is the run at 4 µs. It takes minutes, so it needs `--ignored`. Its load is light, and its nodes share no cores and have no history to copy.
1,000 real nodes need more process ids than our machine has. Only `lost-zone-at-peak.toml` on many machines can settle it.

**The soak's rise** is [mostly the allocator's](memory-rose-in-the-soaks.md#both-soaks-profiled), which the simulator does not have. `tests/known-issues/memory/rises_in_a_soak.py` plays 24 minutes of `soak.toml`, and so runs only with `LONG=1`.
In its one run, at 4379d870 on a busy machine, the largest node took 80, 85 and 94 MB in the thirds, while the disks grew by 2%. No record was wrong. So short a run cannot tell a slow warming up from the rise late in the hour. With `20` it plays all of that.

**A second reading** played the two new tests on five other seeds each. They failed in the expected words on all.

**Later:** the backlog from slow syncs was mended by [credit](../credit.md). It is saved in time on all of eight seeds, and its test is now `a_backlog_from_slow_syncs_is_soon_saved_by_busy_processors`.
