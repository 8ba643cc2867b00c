# Five more known issues that had no test

Four now have one, and none of those is fixed.

**Syncs of 300 ms.** The audit's producers were not stopped by the cluster, but by the audit, after 120 s. In the simulator its 96 backlogs of 4 MB were saved in 63 and 81 s. But one producer had nothing saved for 35 s, and another for 60.
Probably whoever is refused backs off, while those that are served go on, but we did not trace it. `known_issue_some_of_a_crowd_of_producers_get_no_turn_on_slow_syncs` has a fifth of that load.

**64 kbit/s with 5% loss.** In three runs at 4e9716c8, a backlog saved 2,490, 2,435 and 130 records in 90 s, where a paced producer saved about 2,500. The cause of the third is not known.
`tests/known-issues/stalls/a_backlog_crosses_a_lossy_link_slowly.py` takes two minutes, and so runs only with `LONG=1`.
Three later runs did not show it: the backlog saved 2,471 to 2,570 records. Both producers dialled 29 to 45 times in each, so dialling alone is not the cause.

**Records of 20 kB in a fleet's flood.** They are [too large to be spared](a-light-write-was-refused-for-its-company.md#a-second-reading): `known_issue_a_light_producers_large_records_wait_out_a_fleets_flood`.

**A leader whose link falls to 100 kbit/s.** With 1 kB/s on each of its connections, writes waited over 5 s on six seeds of twelve, and up to 7.1 s. In the two that we traced, some peers found it slow within 2 s, and the last one only after 4.4 and 5.5 s.
That one's connection carried little, so its queue was slow to grow, and deposing takes a majority. A real link has one queue for all, so the audit's single wait of 5.7 s may have had another cause.
The test is `known_issue_a_leader_whose_link_falls_to_a_trickle_of_small_records_is_replaced_late`. It has [since been fixed](a-trickling-leader-was-replaced-late.md).

**1,000 nodes and a lost zone** is the one that has none. It was seen only in release 0.2, its likely cause is fixed, and [no test has shown it since](five-waits-that-had-no-test.md).
`a_thousand_busy_nodes_get_over_a_lost_zone` was run again with these changes, and passed.
The run on many machines has still not been repeated, and [the page on scale](../../docs/internals/scale.md) keeps its 22 s.
