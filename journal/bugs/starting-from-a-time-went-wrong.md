# Starting from a time skipped or repeated records

**Found by** a review and the audit, in three ways.

| how it showed | cause | fix | test |
|---|---|---|---|
| `--from ...+02:00` skipped two hours | the parser dropped a zone after a fraction | the zone is applied, and a bad one refused | `a_time_is_in_the_zone_that_it_names` |
| Python and Kinesis skipped a record that was saved just after the time | the time was rounded to the nearest millisecond, and records' times down | it is rounded down | `test_a_start_within_a_records_millisecond_does_not_skip_it`, `a_time_is_the_millisecond_that_it_falls_in` |
| a node that had missed a reshard gave records from seconds before | the search stopped at the last partition in its map | it follows each seal to the children | `a_time_is_found_in_partitions_that_the_entry_node_has_not_heard_of` |

**Cost.** One more search for each generation that the node has missed.
