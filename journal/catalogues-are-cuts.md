# A catalogue is a cut of the map and the coordinators

A transaction's outcome is kept apart from its records. A sealed partition is archived with records whose markers lie in its child, which a restore loses.
Three patches had grown round that: slots [reported such commits to the map](bugs/a-restore-did-not-list-undecided-records.md#the-map-keeps-the-commit), a catalogue [asked the shards for offsets later than its map](bugs/a-restore-kept-records-without-their-offsets.md), and a salvage [read the coordinators' logs](bugs/a-salvage-aborted-the-last-commit.md).
Independent tests tore transactions through each. A report was lost if the slot's leader changed, or if 8,192 others followed. A new metadata leader wrote offsets before the reports, so 5 to 11 jobs of 30 had offsets and no output. And a shard that was down left old offsets beside new records, in silence.

## Options

| option | |
|---|---|
| Count a partition as archived only once its transactions are decided | One open transaction would keep records out of a restore for up to 12 hours |
| Cut every slot at its first undecided record | It loses committed and archived records |
| Keep the reports, and have a new leader wait for each node's | One more wait, and a slot that is down still reports nothing |
| Take each shard's commits with its offsets, whenever it answers | A transaction is decided in one shard and has its offsets in another. If the first answers before the commit and the second after it, the job has offsets and no output |
| **Hold the four shards, and take them and the map at one instant** | Chosen. The coordinator is the one place that always knows the outcome |

The commits and the staged offsets are two more fields of what a shard already sent. So the path that gives a restored shard its groups gives it its commits too, and a slot asks for them as it does after a forced seal.
A second restore needs nothing more. The slots' reports, their message, the controller's part and the slot's look at the map are deleted. An old map's list is handed to the coordinators.

## The hold

[The cutter](../crates/tiering/src/cut/mod.rs) is a state machine of its own. Its safety is one comparison: a shard had the same index before the instant and after it, and a majority confirmed its leader after that.
It need not even be the same leader. The shard notes its index when the release comes and goes on at once, so the hold does not include that last round trip.

The first design was three steps with a hold of 100 ms. Working through its failures added two things.

| problem | what was done |
|---|---|
| While one shard is down, each try holds the other three for its whole length | A roll call comes first, and holds nobody. The leader confirms itself there too, so a deposed one holds nobody either |
| Where a round trip or a commit takes over 50 ms, no try would ever succeed | A try that fails doubles the hold, up to a second, and a success sets it to four times what it needed |

## Who waits

The plan was that a silent shard's groups wait "in topics with transactions". That is the wrong test. An exactly-once job's offsets are in its *input*, which may be a plain topic, and a group may have had its first transaction since the shard last answered.
So all that shard's Kafka groups wait. And a group in a shard that did answer can be wrong too: if its offsets are staged for a transaction of the silent shard, an archived marker may say that it committed. Those wait as well.

The doubt was first kept on offsets alone. So a group with none in a topic looked new, and `group admit` freed it to write its output twice. So did a group whose one doubted slot had been reset.
Now the group itself has a mark, if the catalogue knows its name by offsets, staged offsets or an owner. The mark lasts until the group is deleted, and holds only in topics from before the loss.
A mark for the whole shard would also cover a group that began while the shard was silent. But it could never be lifted, and a quarter of all new listeners would wait for good. Nothing tells such a group from a new one.

Any group now waits in a slot that has no commit, and not only in a topic that has none. The argument against was that librdkafka commits nothing for a slot without records, so groups that have lost nothing wait too.
But the catalogue is the same whether or not a slot's first commit came after it, and one `group admit` frees them all.

## A list that never merged

A coordinator keeps its commits as runs, so that only aborts use up its room. But it joined an id to `id + 1`, and one shard's ids are 16 apart. So it knew its last 4,096 commits, and not those since its last 4,096 aborts as the manual said.
Its own test used ids that no shard gives. Once catalogues rest on that list, one job that commits every 100 ms would have pushed a commit out in seven minutes, before its marker was archived.
It now merges, and has 16,384 runs, which is an hour at four aborts a second in one shard.

## Salvages

A partition's entry counts if a majority has had it in its own term, however old their folders are. The same now holds for a coordinator's. So copies of folders keep the last commit, where they used to keep only one that was a second old and had no offsets.
A commit whose groups' logs are missing used to be dropped, which tore it if a marker was salvaged. It is now kept, and those groups wait.

Two tests had asserted that backups and withdrawn salvages vouch for no commit, with commits that all three logs had. Those are rightly kept now. In their place a deposed leader has commits that nobody else has, and they must not count.

## What is left

A commit after the last catalogue is not in the store, which has the same bytes if the transaction aborts. An idle cluster learns of a lone commit from a shard's next report, so its catalogue can take two periods where a slot's report took one.
Offsets can still be ahead of the records that a restore keeps, since those of open partitions are lost. The restore lists them.

A shard forgets a finished commit after 16,384 later aborts. If the partition with its marker is still unarchived, a restore hides its records. The list cannot mend that by itself:

| option | why not |
|---|---|
| Keep each commit until its markers are archived | The shard would have to remember every slot of every finished transaction, for up to a partition's life. That has no bound |
| Have the map keep them | That was the design that this one replaced |
| Take a forgotten transaction for committed | Forgotten aborts look the same, and their records would be billed |
| A longer list | It only moves the bound |

A commit enters the list once all its markers are saved. So a restore that has every log as of the catalogue's instant has those markers, and needs no list. That takes [cuts that ship the logs too](shipping.md#restoring). The bound is left only for a restore that has no whole cut.
