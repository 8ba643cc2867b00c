# Checking files held up a restart

**Found by** running seeds 1 to 3 of `chaos.toml` at once, at the full rate, on one machine. All three failed. After every node had been killed,
writes took 17 to 19 s to resume, and one seed also took 7.9 s after a wipe. No record was lost. Alone, other seeds took 2.7 to 3.8 s.

The 27 nodes came back in the same second, and their one disk read at its limit of 1.3 GB/s for 16 s. Each node read about 0.9 GB. Only part of that
was its logs, which writes wait for. The rest was [the check of its files](healthy-with-damaged-files.md), at 256 MiB a second, which only `healthy`
waits for.

A machine with several nodes and a modest disk would do the same after a power cut.

**Fix.** The check does not begin while a group is still recovering, for up to 8 s. And while the node's syncs take over 50 ms, it goes at 16 MiB a second.

The simulator's disks have no bandwidth to share, so its scenarios show that the check gives way, and not what writes gain by it:
`a_node_recovers_before_it_checks_its_files_unless_that_takes_long` and `a_node_checks_its_files_slowly_while_its_syncs_are_slow`.
[Performance](../earlier-runs.md#faults-at-the-peak) has the runs since. The same three seeds together now take 3.9 to 5.7 s, so **one still misses** the 5 s.
