# A salvage that lost nothing failed five sends of each KafkaJS producer

**Found by** a second reader of [the doubt after a loss](a-lost-kafka-batch-was-read-twice.md), by reading. It took a topic that had once had a loss. A producer of records with old times was failed too.

**Cause.** The map noted only the time of a loss. For "this producer is older than the loss" a slot asked whether its id might have been forgotten, and for "it has stored nothing since" whether its row was before a jump.
Every restore makes both true of every producer, though it loses nothing. Other clients were saved by their records' times, which KafkaJS sets at each try.

**Fix.** With the time, the map notes the highest producer id and the offset at which writes went on. A slot compares with those, and only a loss moves them.

**Tests.** `a_salvage_that_loses_nothing_raises_no_new_doubt_of_an_older_loss` fails without it. It has a producer that got past the loss, a later one, and a later one that has never written.
`a_salvage_that_loses_nothing_ends_no_doubt_of_an_older_loss` passes before and after. They send KafkaJS's marks by hand, with no real KafkaJS.

**Cost.** Two more numbers in version 3's map, for each run of hashes that has had a loss.

**A second reader** found no loss that is now missed. A restore raises the highest id before it notes a loss, and a waiver notes one as before.
`a_second_loss_raises_new_doubt_of_those_that_got_past_the_first` has a loss, a salvage and another loss, with producers from before, between and after the first two.
