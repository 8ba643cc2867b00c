# Questions went to the wrong side of a cut for as long as it lasted

**Seen** by a second reader, in the simulator. A leader was cut off from its followers, and not from a client's node. The client could not change nodes, and asked where the partition ended, as a Kafka consumer does.
It got no answer until the cut healed, though the followers had elected another leader.

**Cause.** A node learnt that it had chosen the wrong replica or relay only from the refusal of a *write*. That of a question does not name its partition. So a node that carried no writes for the partition never learnt.

**Fix.** A replica that reaches no majority tells the node that sent it a question to try a member which it cannot reach. A node that passes a referral on to its client counts that as a refusal,
and for 3 s has [scouts](relays-were-tried-in-turn.md) go with the questions that it gives to relays.

**Tests.** `a_question_leaves_…` and `questions_get_round_a_cut_that_follows_no_zone`, in `relays.rs`.

**Cost.** One more small message for each such question. No format changes.
