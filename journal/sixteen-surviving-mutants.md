# Sixteen more surviving mutants

A whole run of the [mutants](mutants.md) killed 831 of 847. Each of the sixteen has since been killed by itself, and the whole run has not been repeated. No rule was dead, and none was changed.

| the rule | why it survived | what kills it |
|---|---|---|
| a producer keeps its id while records are in doubt | At version 5 the late record's lease has run out. | The same scenario at version 4, where the records come out of order. The mutant also resets `unleased_below`, or the producer would only stall. |
| history: a voter forgets a log of the history that is left | A folder that lacks the run which the map knows is closed by another rule. | A voter that registers before it hears of the others' logs, and then restarts. Without the rule, the metadata group forks. |
| heirs: a slow clock does not make rebuilt keys expire | One slow clock is outvoted. | Every clock is slow. Without the rule, a reading is stored twice. |
| a slot judges a batch by the leader's entries in flight too | Its scenario is too slow for thirty seeds, and passes without the rule on one. | An existing unit test. |
| a follower tells its readers that it lags | Without the rule, its scenario only misses a mark. | An existing unit test. |
| a peer that was lately lost lags; store: the reads of a reader that has gone are cancelled | Not traced. | New unit tests. |
| a node tells its clients that it is cut off | Not traced. | A scenario that asks the node. |
| a node whose disk's rounds hold producers back says that it is overloaded | Late acks stop the merges too. | The scenario in which flooded disks ask for more nodes. |
| holes at a slot's end are passed only once the partition has been read that far; a starved node is quarantined on its own word; nothing merges while keys are refused | Thirty seeds did not end in ten minutes. | The same scenarios, on one seed. |
| the four below | Their scenarios fail with the rule, on a seed beyond those that `scripts/test` plays. | The same scenarios, on their usual three seeds. |

## Three scenarios fail on a later seed

None loses a record or gives a wrong answer. They are unchanged, and `TAKES=1 SKIP=N` plays the seed.

- **`a_name_is_not_used_again_while_the_deleted_stream_can_save_records`, seed 8: the script's error.** It asks for the name 0.14 s after the cut is mended. The replicas have yet to hear, so the refusal is right.
- **`a_producer_sends_a_burst_while_a_sync_takes_longer_than_a_request_is_held`, seed 9: a needless move.** With syncs of 2.2 s, the producer leaves a sound entry node a second after its last ack. It serves two mutants. The cause is not traced.
- **`long_turns_start_no_election_and_move_no_client`, seed 14: needless moves.** Clients dial three times, and there is no election. The cause is not traced.

## The rules of recent fixes

Twenty-three mutants are new, for fixes of losses and wrong answers since d7784109. Each was seen to be killed.
The map's late commits, a salvage's commits, a key's numbers before a jump and a restamped retry under a new credential had only tests of real processes, or of one part. Each now has a scenario or a unit test.

These fixes still have no mutant, since only tests of real processes show them: the KPL's retry, KafkaJS's held first try, a returning static member's slots, a drill's offset at the original, the history of a node that has long been cut off,
a waking node's call to the controller, emptied partitions, and the leader's use of a key's earlier numbers.
