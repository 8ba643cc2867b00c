# A static member that restarted with one more topic got nothing of it

A static member's restart keeps its generation, so that no slot moves. It kept it even when the new process subscribed to other topics.
Nobody read the added topic until something else caused a rebalance, and a dropped topic's slots stayed with a member that no longer read them. Kafka 4.4 does the same.

| option | outcome |
|---|---|
| Rebalance whenever the subscription's bytes differ | Not built. They include the slots that the member owns, which a restart forgets, so every restart would rebalance |
| Have the gateway describe the group, compare, and make the member leave | Not built. It takes three calls, and a gateway that dies between them leaves the bug |
| **Have the coordinator compare the sets of topics** | Chosen. Every version of a subscription begins with them |

An old log entry must replay as it first did, or replicas would disagree on the generation. So the rule belongs to a new action, `JoinComparingTopics`.
The test is `a_static_consumers_restart_causes_a_rebalance_just_when_its_topics_have_changed`.
