# Full disks stopped a range for good

**How it showed.** With two of a partition's three disks full, its range took no writes, however many empty nodes there were. Nor did a shorter
retention or an object store help, since both take only what is sealed. The manual gave exactly those remedies.

| cause | fix | test |
|---|---|---|
| The controller counted a full node as unable to commit, so it planned no roll. | A roll that is due needs only a majority that is up. Its child may be on full disks if its parent is. | `new_nodes_relieve_a_cluster_whose_disks_are_all_full`, `retention_makes_room_on_full_disks` |
| A leader with room had accepted records that its followers dropped, and the seal waited behind them. | A full follower takes uncommitted records during a reshard. | `a_partition_leaves_two_full_followers` |
| A new leader with such records could not even begin its term. | The follower takes those of earlier terms too. | `a_leader_restarts_with_records_that_its_full_followers_refused` |
| Nothing rolled a full partition for the object store's sake. | That is a reason to roll. | `an_object_store_makes_room_on_full_disks` |
| Emptying shared files writes something for each partition before it frees anything. It took the whole reserve, and then not even a stream could be deleted. | A step is taken only if the round that it is part of leaves half of what is free. It is one chunk when room is short. | `rewriting_leaves_a_full_disk_its_reserve` |
| The write-ahead log then grew to twice what it carries, in large files, before it began to go round. | When room is short it begins sooner, and adds small files. | `the_write_ahead_log_goes_round_in_the_room_that_is_left` |
| A disk lost its last byte just when the write-ahead log needed another file. It could then write no checkpoint, and so never go round. This showed in a later run of the first case. | The spare file becomes that file. | `the_write_ahead_log_goes_on_whenever_the_last_byte_is_taken` |
| Found by reading: syncing a segment that there was no room to create stopped the node. | Such a file has nothing to sync. | `a_file_that_there_is_no_room_to_create_has_nothing_to_sync` |

We did not have the leader stop when its followers are full. That needs a new message, and what is in flight would still need the reserve.

**Cost.** No format changes. A start on a disk that is still full may find the spare gone. A follower that is far behind may spend up to half its reserve on catching up during a reshard. A disk with less than about
half a MiB free for each partition of its oldest shared file does not compact, and gets its room back only as whole files fall out of use.

**Left.** A disk with no free byte at all takes at most an eighth of its write-ahead log's size in such records. If more stand before the seal, it needs some room first.
