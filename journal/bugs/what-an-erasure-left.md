# What an erasure left

**Found by** a review of bfbccf96 (the first), and a tester of [the erasing](deleted-records-stayed-on-every-disk.md).

| how it showed | cause | fix | test |
|---|---|---|---|
| After a failover, a deleted stream's last records stayed in `dropped-*`. | A line does not say which stream it is of. | It says which partition. Each erasure lists those, and takes out the lines of any that the map has let go of, as it would their logs. Those of a history that was left stay. | `a_deletion_takes_a_deposed_leaders_tail_out_of_its_dropped_files`, `a_deleted_streams_dropped_tail_goes_and_anothers_stays_through_any_crash` |
| A node that had lost power, or whose folder had gone back, kept a few in its write-ahead log. | It erased when the stream left its map, and spared the logs until later. | It erases again when it lets such a log go. | `a_node_that_has_spared_a_deleted_streams_log_erases_once_it_lets_that_go` |
| From reading: after a full disk, no erasure ended until a restart. | A new write-ahead file that there was no room to list was never taken up, so the log never finished with it. | It is taken up with the next. | `a_file_that_there_was_no_room_to_list_is_taken_up_with_the_next` |

**Cost.** Each erasure reads the `dropped-*` files, and may write them again by way of `dropped-2`. It also takes out the lines of partitions that have expired.
A node that comes back in doubt to find a partition gone makes one erasure, though that may only have expired.

**A tester of these fixes** found two faults in the first.

- A tail that was dropped while the file was being written again was lost with the old file, since its job had meanwhile moved to another lane. The jobs now share a lock, so such a failover's next write waits for that copy:
  `a_tail_that_is_dropped_while_anothers_is_erased_stays`.
- An erasure that went on after a loss of power left the lines, if the node was still sparing its files. It is now repeated until it is not: `a_node_that_comes_back_alone_after_a_loss_of_power_erases_that_tail_once_the_others_have`.
