# A deposed leader called a batch out of order

**Found by** seed 105002930 of the gateways' search. Nothing was lost or doubled.

**How it showed.** A node had been cut off, and did not yet know that it had been replaced. Sarama's retry reached it 34 ms after the links came back. It lacked the producer's last four batches, and so answered `OUT_OF_ORDER_SEQUENCE_NUMBER`, which fails that send for good.
Most clients hear of a young hole by a code that they retry, which is why it is so rare.

**Fix.** A hole in a Kafka producer's numbers is reported only once a majority has confirmed the leader. None confirms a deposed one, so the batch goes to its successor. At first that took an entry, even an empty one, and [now it takes a round of heartbeats](#a-commit-was-too-dear). No format has changed.

**A wrong guess.** We first had the refusal wait as an ack does. But an answer that adds no entry waits only for those in flight, and this leader had none. The seed failed at the same instant.

**Test.** `a_deposed_leader_calls_no_batch_out_of_order`.

## Every other refusal

We then went through each answer that a write can get. A leader's tables can be wrong in two ways: a deposed one lacks what its successor has saved, and any has entries that may never commit.
No seed had shown any of these. Each that has a test was staged by hand.

| answer | could it be false? | now |
|---|---|---|
| `Misnumbered` | **Yes.** A deposed leader lacks the reading's predecessor. It waited as an ack does, which is the wrong guess above. The client gets `INVALID_RECORD` for a reading that is in order, or that the successor has stored | waits for the entries in flight, and for a confirmation. `a_deposed_leader_refuses_no_reading_whose_predecessor_it_lacks` |
| `Behind` | **Yes, at any leader.** It was given at once, while the batches that it went by were in flight. A gateway that has numbered the batch takes it to mean *saved*. That takes late copies of six batches, and then the leader's death | the same. `no_batch_is_called_behind_others_that_are_not_yet_saved` shows the early answer, and not the loss |
| `NotInTransaction` | **Yes, but no client saw it.** The gateway asks the coordinator, in `explain_refusals`, and has the client retry. That is still needed for a slot that has forgotten a fence | the same, so that the rule has no exception. `a_deposed_leader_calls_no_batch_outside_its_transaction` |
| a look that finds no batch | **Yes.** It is no refusal, but KafkaJS's retry is then stored in another slot as well | the same. `a_deposed_leader_does_not_say_that_a_transaction_has_no_batch`. A look at the turn still does not wait: a batch with an old turn is only contested |
| `StaleEpoch` | Not for an epoch, since whoever sent a later one has it. But it is also the answer to another *turn*, and a deposed leader has an old one | the same, without a test of its own |
| `MayBeStored` | It claims nothing, but fails the batch for good, by a copy that may never commit | the same |
| `Unclaimed`, `KeysRefused`, and `Behind` for a claim | Claims hardly ever go back, but the one that refuses may never commit | the same |
| `Contested`, and `NoRoomForProducer` in a slot | The client retries. But both say that this try stored nothing, and the successor may have an earlier copy of it | the same |
| `Lapsed` | No. It names the leader's term, and the gateway believes only a time beyond every lease that it has sent. No other leader stores a batch under this one's lease | unchanged |
| `Unconfirmed`, `Unleased`, `Busy`, `Unavailable`, and a native producer's `OutOfOrder` and `NoRoomForProducer` | They only have the same batch sent again | unchanged |
| a native reading's refusal, such as `OutOfSequence` | No. It uses up the producer's number, so it has always needed an entry | unchanged |
| a repeat's ack, and a probe's | No. They say only that something is committed, and wait until it is | unchanged |
| `Sealed`, `Moved`, `Bounced`, `Forgotten`, `StreamDeleted` | No. They come from a committed seal or the map, and neither is taken back | unchanged |
| `Invalid`, `Denied` | They go by the batch, or by the node's copy of the map, which leadership does not make fresher | unchanged |
| a coordinator's `Fenced`, `UnknownId`, `InvalidState`, `Superseded` and `NoRoom`, and a group's errors | No. Every request goes through the log, even a question, and is answered once it is applied | unchanged |
| a coordinator's refusals before the log | Most go by the request alone, or ask for it again. Two go by committed state that a deposed one may have outdated: a group's owner, and the room for a native group. They can be false only if that group, or others that filled the room, were deleted since it was deposed | unchanged, and without a test |

So the rule is now in one place, `is_final`, and no longer at each refusal.

## A commit was too dear

Our first try gave each such answer an entry, as the hole had. `more_batches_with_gaps_than_round_trips_do_not_stop_a_slot` failed at once: its gateway learns of one misnumbered batch in each round trip, gets up to two hundred a second, and a sync of 20 ms then allowed fifty.
So a draft that has no entry now asks for the confirmation that a question about the end gets, which needs no disk. Any later entry that commits does as well, so no ack waits behind it for longer than it would have.

**One worry that came to nothing.** A later batch's `OutOfOrder` can now overtake the refusal of the one before it, and has the gateway begin a new round, in which it would ignore that refusal, for ever. But a round begins only at a probe's answer, and that waits behind the refusal.
