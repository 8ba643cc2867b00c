# What a salvage left behind, and what it left out

**Found by** a review of bfbccf96 and by a tester.

| how it showed | cause | fix | scenario |
|---|---|---|---|
| After a salvage and a restart, `status` offered a replay of records that "are not in the log". All were, and it doubled them. | A salvage sets aside each log's tail, and a withdrawal left that. | It becomes `unchecked`, and so is held against the sealed file. | `a_salvage_that_is_withdrawn_leaves_nothing_to_replay` |
| A deleted stream's records stayed in the store. | The sweep kept every attempt that was ahead of the map, as a salvage's are. | Those go with their partition. | `a_salvage_that_is_withdrawn_does_not_outlive_its_stream` |
| A restore said that nothing was lost, and no record could be read. Each folder had a good file. | A salvage put back only objects that were not listed, and this one was damaged. | It reads back the object of each file that it holds, and replaces a bad one. | `a_salvage_mends_a_damaged_object_from_its_file` |

**Cost.** A salvage downloads as much as the folder has of archived history. After a withdrawal, `status` warns of the unchecked lines until their partition is sealed.

**What is left.** A restore does not list a damaged object of which no folder had a file. And copies of folders count towards no majority: the documents now say so, and it is a known issue.
To let an operator vouch for them, the store would have to keep a copy's demotion apart from damage.
