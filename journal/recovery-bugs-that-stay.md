# Recovery bugs whose proposed fixes were turned down

Each was weighed by reading the code and the script that shows it. [Others were built](#attempts).

| bug | proposal | why not |
|---|---|---|
| [Compaction deletes a backup's objects](bugs/compaction-deleted-a-backups-objects.md) | Keep a replaced object for some minutes | It would pass the script, and save no real backup. To cover a day, a topic that is compacted every five minutes would keep 288 copies of itself |
| | Take the later generation at `--take-over-store` | Keys lose their values unasked, though a bucket with versions still has them |
| [The first node's old disk](bugs/the-first-nodes-old-disk-forked-the-metadata.md) | Add no second voter until the first node's seeds name another | A cluster that grows as the manual says would keep one voter, and lose its map with one disk |
| Nodes that reach only each other honour a revoked credential | Refuse clients after 30 s without a majority of voters | Such nodes get the same inputs when most voters are dead, and writes must then go on |
| [Damage holds up an erasure](bugs/deleted-records-stayed-on-every-disk.md#what-is-left) | Write what is left of the chunk in place of its stub | A chunk's table needs the checksums of the damaged entries too. Without one, `dump` and `force-seal` would no longer find the intact entries, and a made-up one would mislead a repair. It needs a new format |

## Attempts

| bug | what was built | result |
|---|---|---|
| The first node's old disk | A sole voter that is in doubt, and has nobody to call, waits | The old disk no longer goes on alone. But a cluster of one node takes no write after a loss of power: three scenarios of `first_node.rs` fail |
| An unheard revocation | A node refuses clients after 30 s in which it has lost most of its peers | Three of five real nodes were killed. A partition with two replicas left took no write after 45 s, as it does without the rule |
| Damage holds up an erasure | Go past the stub, and keep only the shared files that it names | Deleted records stay in one shared file, and not three. The stored references are one range, so they cannot keep that file. After a restart it was deleted, with 180 intact records |
| | Write the chunk's intact entries in place of its stub | The erasure ends, `dump` finds as many records as before, and a read still fails at the damage. But what is left of the damaged entries goes, and replicas can mend an entry from such remains. A shared file that is only missing for a while could not be put back either. A node cannot tell that no repair will come, so this is left to `force-seal` |

## Two that no fix can close

Each is a pair of runs in which a node has the same disk, settings and inputs, and the promises ask for opposite things.

| bug | it must serve when | it must refuse when |
|---|---|---|
| The first node's old disk | a cluster of one node has lost power, which needs no operator | a snapshot of that moment is started after the cluster has grown, and the others are silent. Nothing that growth writes is in the snapshot, and it may hold the old `--seeds` too |
| An unheard revocation | most voters are dead, and its partition has a majority | those voters are only cut off, and have revoked a credential. To wait for every node before answering the revocation would end no access either |

## A script that can no longer set itself up

The script that showed holders deleting absorbed partitions' files moves every clock six minutes on, so that a least lag of 330 s ends, and partitions are old enough to be absorbed. A jump of the clocks must not end that lag, which was another bug. So no build can pass both. With a real wait of 335 s in place of the jump it passes, with all 500 keys served.
`holders_that_were_backed_up_before_a_round_keep_the_partitions_that_it_has_absorbed` keeps the case.
