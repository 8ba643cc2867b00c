# A move brings an old loss back to a stream's keys

**Found by** an independent test of the operator's tools in random order. Both are open, and release 0.3 has them too.

| how it showed | cause | test |
|---|---|---|
| Long after a loss, the folders were moved. Reading 9 then came after 5, and was saved. 6 to 8 could never be stored | Where a stream has had a loss, an heir lets each key jump once, even if its own seal lost nothing | `known_issue_a_move_lets_no_key_jump_long_after_a_loss` |
| A sealed partition was given up, and the folders were moved before the open one had rolled. Resends of readings that were saved since were `unknown`, and failed a Kafka batch's new readings with them | The gap counts against the whole table of the partition that was open then | `known_issue_a_reading_from_after_a_gap_is_known_after_a_move` |

A gateway on librdkafka lost no reading through three moves. The first takes a reading that is sent out of order.

| option, neither built | why not |
|---|---|
| From version 5, let no key jump after a move | A move [still drops](a-move-dropped-readings-after-a-loss.md) the unanswered readings of release 0.3's producers, which cannot say that their next one jumps. Those keys would be refused for good, and that is the likelier case |
| Roll the open partitions when history is given up | A roll by hand does avoid the second. It would add a reshard to a step that must work while little else does, and was found too late to test |
