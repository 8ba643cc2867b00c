# A fast reader's span ended early

**Found by** an independent test of reads by time. Release 0.3 has it too.

**How it showed.** A job read adjoining spans with `--from` and `--until`, on a machine whose clock was 4 s ahead. Each exited with 0 and lacked its last 4 s, which no later span gave: 159 records of 237.

**Cause.** A search for an end waited only 3 s for a leader's dates to reach it. It then took the leader for slow, and used the present end.

**Fix.** That guess has gone. An end has yet to come until every leader dates its next record at or after it, and the reader reads on meanwhile.

The same test then found the guess at the other edge: a start was the present end, so a job that began on a timer got the last seconds of the span before twice. A start now waits for a leader that is up to 13 s behind it, and is otherwise refused.
The first form of that gave up after 3 s on a leader that was saving, which a busy one always is. It now gives up only if no leader's dates have moved for that long, as on full disks. Only the independent test's own script shows that.

**Tests.** `test_a_reader_whose_clock_is_fast_waits_until_its_end_has_come_at_the_nodes` and `test_a_reader_whose_clock_is_fast_is_refused_a_start_that_has_yet_to_come_at_the_nodes`.

**Cost.** `--until` exits later by as much as a leader's dates are behind the reader's clock. From version 5 and with three nodes, one slow clock adds at most 10 s.
Otherwise there is no bound: a reader cannot tell a slow cluster from its own fast clock, and either way the records that are dated in its span are in no other. Nodes of release 0.3 do not tell their dates, so the old guess stays with them.
