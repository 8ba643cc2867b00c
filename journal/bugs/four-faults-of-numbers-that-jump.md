# Four faults of numbers that jump

**Found by** an independent test of copies. All came with [the mark that lets a number jump](a-copy-refuses-a-key-that-has-jumped.md), so no release had them.

| how it showed | cause | fix | test |
|---|---|---|---|
| Reading 3 timed out, 5 and 6 were saved, and 3 could never be stored | The refusal of 4 closed the hole, and with it the bar on jumps | Each number that was given up bars jumps until it is stored or sent again | `no_jump_passes_a_reading_that_was_given_up_until_that_is_saved` |
| A POST's sound jumps got 422 at one node | An old timeout's bar was still there, though another node had saved that reading | A record whose refusal lifts its bar is sent again | `a_jump_is_sent_again_if_another_producer_has_saved_what_was_given_up` |
| After one kill, 100 of 151 stored lines were `unknown` | Their acks were lost, and a later jump had made the key table forget them | Each replica [remembers](../../crates/replica/src/keys/rule.rs) for two minutes what keys had before they jumped | `test_stored_lines_are_called_saved_though_their_key_has_jumped_since` |
| A copy that was running when compaction was turned on stopped at each gap | `consume` read the setting once | It follows it in the background | `a_running_copy_learns_that_its_topic_is_compacted` |

**Tried.** A second independent test broke four first attempts.

| attempt | what failed |
|---|---|
| Keep only the lowest number that was given up | That one is often stored after all, and a jump then passed the others |
| Keep the bar until that reading is stored | The source had compacted it away, and a node refused the key's POSTs for good. A caller that sends a refused jump again is now let through |
| Lift the bar when the reading is submitted again | A jump that was queued ahead of it passed it. A later one could also pass a barred record in flight |
| A jump waits for the answers to its key's lower numbers | One van's 5,000 jumps took 20 s, and held other callers' lines. That is worse than a needless `unknown`, so it was undone |

**Cost.** One small call a second from `consume --json` of a topic, and over twice the memory for each key that has failed. A jump takes about 120 bytes at each replica for a while, up to 16 MB, from what the receipts leave of their room.

**Left.** A gap that is read before `consume` has heard of the setting is still refused. A holder could say that its file is compacted, but that takes a new message.

Neither a child nor a snapshot has the earlier numbers, since that takes a new format. So a reshard before the copy has asked again still gives `unknown`.
