# A plain kill doubled a record of a shared KafkaJS producer

**Found by** an outside tester, and reproduced on bfbccf96 in eight runs of eight, and at about half of all plain kills.
Apache Kafka 4.4.0 loses a record there, in three runs of three, and at times doubles one too.

**Cause.** KafkaJS has one counter for each slot, but one lock for each broker id. A send that waited for the dead node held a number while others went on at the new one, and took it back at any later time.
The slot then took the wrong batch for unanswered.

**Fix.** KafkaJS is shown [one leader, whose id is always 0](../../crates/kafka/src/brokers/mod.rs). So it has one request in flight, and its numbers say which batch had no answer.
A `client.id` that ends in `-wide` no longer shows it more brokers, with which it lost records. The contest stays, since a paused node's request can still land late.

**That fix had a bug, which a tester found.** KafkaJS looks its leader up for each topic of a send. If broker 0 moves in between, it sends the whole request to both nodes, under fresh numbers.
No number tells the second copy. But it comes next, through another connection, so it now fails as probably stored. An equal heartbeat to several topics fails so too, once at each move. A request with a record that lacks a key has since been covered too: `a_second_copy_without_keys_is_known_by_its_request`.

**Tests.** `test_a_request_for_two_topics_that_kafkajs_sends_to_both_its_nodes_is_stored_once`, `test_kafkajs_is_shown_one_leader_whose_id_is_the_same_for_any_node` and `test_kafkajs_lists_a_group_once`. None of 27 plain kills under 80 tasks went wrong.

**Cost.** When a machine vanishes, writes wait until each send that was queued for it has failed, a second each. KafkaJS sees one node twice among the brokers.
