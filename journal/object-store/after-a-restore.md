# After a restore: who is real, who closes, and who waits

Five faults had one shape. The cluster met two cases that look alike, and took the likelier. Each fix either writes the missing fact down, or waits for an operator who knows it.

## Real or a drill

**Problem.** A restore [guessed](../bugs/clients-deserted-their-cluster-for-a-drill.md) from the store's URL, the founders' addresses, and whether salvaged folders were copies. Three rounds of testers each found another way to a wrong guess, and then clients saved into a drill.

| option | result |
|---|---|
| More signs | A copy has the store's bytes, and can have its URL. No sign is left |
| Real unless `--drill` is given | A forgotten flag now closes the real cluster |
| **The operator must say** | Every script that restores fails once, loudly, with nothing changed |

The last had been rejected because scripts would fail during a disaster. The variable `TIDELOG_RESTORE_AS` mends a script without an edit.

- The URLs are still compared, but only to refuse. A restore's claim takes the store, so a drill on the real one would stop its archiving. A drill's own URL may be used again.
- `--take-over-store` used to make a drill real, and was also what a drill needed after a boot. Now a drill stays one. It may have test records, and a restore takes seconds.
- `real` replaces every forebear, and not only the parent. Otherwise trying a replica as a drill, and then restoring it for good, would leave the original's clients waiting.

**Left.** A drill at another name of the real store, such as a link to its folder, still takes that store. It closes nobody.

## The old cluster closes

**Problem.** Measured on real processes: a minute after its `status` said that it was replaced, the old cluster still said "saved". One of six new clients that had both clusters' addresses wrote there.

| how a node could know | result |
|---|---|
| The map's `replaced_by` | It needs a metadata group, whose loss is a usual reason for a restore. It is also set for a clone, a drill and an unrelated cluster's store |
| Every node reads the newest catalogue | A listing and a whole map, from every node |
| A lease from the store | A dead store stops all writes |
| **A fence under the old cluster's name** | One `HEAD` a second from each node, about $1 a month at S3's prices from memory. Only a real restore writes one |

The fence follows the claim, and the restore is not answered until it is there. So a restored cluster never serves without it, and a restore that was cut short writes it when it is repeated.

Nodes tell each other what they know, as the pair of the claim's number and whether an operator has reopened. The greatest wins. That one rule closes a node that cannot use the store, reopens one that was down, and lets a later restore close the cluster again.

**Clients.** Hanging up was not enough. A client takes the first cluster that names itself for its own, and leaves it only when none of its nodes does so any more. A closed node must still name its cluster to an operator. So it also says that it is closed, and a client that may choose its node counts it as down. Only `status` goes back to it, if no other node has let it in.

**A node that starts.** A lost region's nodes come back with producers waiting for them, and can elect a leader before the store answers. So a node holds its own clients' writes until its first look has ended, for at most a second. Holding its votes too would have slowed the other nodes' writes while the store hangs.

A closed node's Raft groups go on. A held node drops appends, but here that would only leave the folders' logs further apart for a salvage.

## What a backup names

[Keeping replaced objects for a set time](../bugs/compaction-deleted-a-backups-objects.md) had been rejected, since a topic with a round every five minutes would have 288 copies a day. But a backup has the files of every partition that nodes hold, and by default they now hold all of a compacted topic. So only the object of a partition that was *released* when its round committed is kept.

The map lists those under the partition that has their records now. So an absorbed partition's object stays, and retention and `stream delete` erase it with no rule of their own. The controller expires them by the steady time, with an entry of the map. The sweep could have compared the times itself, but nothing would then shorten the list.

S3 says in its answer to each write whether the bucket keeps versions, so the warning needs no new request or right. A folder gets none, since it may have snapshots.

## Whose file is it

A file that has lost its footer had no byte that depends on its cluster, unless its opening entry had a parent's digest. The plan was to name the cluster in that entry. But a stream's first partitions have none: they are open from birth, and they are the very case.

So until a record is committed, a leader puts `Sign` in front of each append's command. It changes no state, so no snapshot has changed. A restored cluster accepts its forebears' names.

At first it was an entry of its own. That took one of a new partition's few places in flight, so its second batch waited for the first. `a_batch_is_not_refused_for_a_copy_that_never_commits` noticed, by no longer reaching its race.

**Left.** An older file has no signature, and a clone has the same one. In both cases this cluster could have written the same bytes.

## Groups without commits

A Kafka consumer whose group is [newer than the catalogue](../bugs/a-restore-made-a-young-group-skip.md) asks just what a new one asks. Telling it offset 0 would replay all history to listeners, and an attempt that went by members' commits mended two libraries of five. So it waits, and so do the listeners, until an operator has reset the groups that matter and admits the rest.

| choice | why |
|---|---|
| Only a fetch that names slots waits | `kafka-consumer-groups` lists all of a group's offsets, and must work meanwhile |
| By topic, not by slot | librdkafka commits nothing for a quiet slot, so many old groups would wait |
| The coordinator's node decides | It takes office only with the map of the loss. A gateway's map may be older, and asking the controller would make every new group need it |
| `UNSTABLE_OFFSET_COMMIT` where the client knows it | Clients already ask again for as long as a transaction is open |
| Admission is in the map, by stream | Native members ask the same question of the map, so one command frees both. A loss clears it, and a move does not |

Offsets that a restore has put in doubt use the same wait. The mark is on the offset, so it travels through catalogues, and ends with the commit that replaces it. Admission does not end it.
