# The cluster called itself healthy with damaged files, and records were lost

**Found by** the audit (`damage-to-two`, `damage-to-one`). It cut a stopped node's files, started it, waited for
`healthy`, and then damaged the other two nodes. Five sealed partitions were gone for good. The first node had logged
them as damaged, and had then done nothing for exactly 20 s.

The report read it as two faults: known damage was left out of `healthy`, and a failed mend waited 20 s. Neither was
so. No mend had been tried. The same damage had cut the write-ahead log, so the node's map had gone back to before
those partitions were born. Asked who else holds the file, the map said "no such partition", and the node *forgot* the
damage. 20 s is the pause between two rounds of scrubbing, and the next round found it again.

The simulator had missed it because it gave files 60 s to become equal, and never asked whether they were equal at
the moment when the cluster first said `healthy`.

## What changed

- Damage to a file that the map does not know yet stays on the list, and is mended when the map gets there.
- A node that starts is not healthy until it has read the files that may have been touched, and until its map is
  newer than its start. Before, that was only a race that a small node usually won. Until then no other holder may
  drop its copy on this node's word either.
- A map that has gone back no longer deletes a sealed file that a later map gave to this node. This was found by
  reading, and has no scenario.

## Which files may have been touched

| option | why not, or why |
|---|---|
| all | a rolling restart would take an hour for each terabyte |
| a list of sizes and times, in the write-ahead log | it grows with history, and has to be restated again and again |
| those changed since the last write to the log | damage that touches the log too moves that time |
| **a stamp in each file's own time of modification** | chosen: no list, and one `stat` for each file, after the start |

Only the last was built. The stamp cannot show rot beneath the file system, so a start also reads the newest 512 MiB,
which on a small node is everything. Open segments are always read: stamping them would cost a call for every append.
So the wait for `healthy` grows with the open partitions' size, at 256 MiB a second, and not with history.

Scenarios: `a_file_is_damaged_along_with_the_map_that_names_it`,
`healthy_waits_for_a_restarted_node_to_read_its_files`.
