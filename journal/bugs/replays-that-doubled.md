# Replays that doubled records, and a drained node that had last copies

**Found by** testers of the fixes to salvages and replays, and by reading those.

| how it showed | cause | fix | test |
|---|---|---|---|
| An operator deleted `salvaged`, as the documents allow, and started the node. `status` offered a replay of records that were in the log. | Only a withdrawal took back what a salvage had set aside. | A file of its own says that there is any, and a start acts on that. | `a_salvage_whose_marker_is_deleted_leaves_nothing_to_replay` |
| A salvage was withdrawn while the seal that follows a move was under way. `status` offered a replay of records that were in the log. | What it had set aside was taken for the forced seal's. | A seal that has chosen no ending has set nothing aside. | `a_salvage_that_is_withdrawn_during_the_seal_of_a_move_leaves_nothing_to_replay` |
| Producing a `dropped-*` file doubled numbered readings, which release 0.2 turned away as repeats. | Its lines had come to say `key_seq_may_repeat`, like those that are set aside. But nearly all were sent again, and no key has jumped over them. | They keep their numbers. | `a_dropped_record_keeps_its_number` |
| A record that an earlier build had set aside was in the file twice after the upgrade. | Lines were compared by their bytes, and the later form has one more field. | The later form takes the earlier one's place. | `a_record_is_there_once_whichever_builds_have_set_it_aside` |
| `status` called a node drained whose folder had the last copy of saved records. | Only `node drain` looked at the warning. | Both do. Its state is `keep its folder`, and `drained` is false. | `what_is_set_aside_is_replayed_though_its_keys_have_gone_on` |

**Cost.** One empty file, `tails-of-salvage`, which earlier builds leave alone.
