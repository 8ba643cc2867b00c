# Four faults of numbers that jump

**Found by** an independent test of copies. All came with [the mark that lets a number jump](a-copy-refuses-a-key-that-has-jumped.md), so no release had them.

| how it showed | cause | fix | test |
|---|---|---|---|
| Reading 3 timed out, 5 and 6 were saved, and 3 could never be stored | The refusal of 4 closed the hole, and with it the bar on jumps | The bar stays until an answer shows that 3 is stored | `no_jump_passes_a_reading_that_was_given_up_until_that_is_saved` |
| A POST's sound jumps got 422 at one node | An old timeout's bar was still there, though another node had saved that reading | A record whose refusal lifts its bar is sent again | `a_jump_is_sent_again_if_another_producer_has_saved_what_was_given_up` |
| After one kill, 100 of 151 stored lines were `unknown` | Their acks were lost, and a later jump had made the key table forget them | A jump waits for the answers to its key's lower numbers | `a_jump_waits_for_the_answers_to_its_keys_lower_numbers` |
| A copy that was running when compaction was turned on stopped at each gap | `consume` read the setting once | It follows it in the background | `a_running_copy_learns_that_its_topic_is_compacted` |

**Cost.** A round trip for a jump whose key has records in flight, and one small call a second from `consume --json` of a topic.
A producer, or a node that takes POSTs, refuses a key's jumps for as long as the reading that it gave up is not stored.

**Left.** A gap that is read before `consume` has heard of the setting is still refused. A holder could say that its file is compacted, but that takes a new message.
