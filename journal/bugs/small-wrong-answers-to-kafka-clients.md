# Three small wrong answers to Kafka's clients

**Found by** a review.

| answer | cause | fix | test |
|---|---|---|---|
| ListGroups showed a group never, or three times | the node that answers was chosen by the client's address, and nodes may see different ones | the address has no part in it | `test_a_group_is_listed_once_whichever_addresses_a_client_comes_from` |
| a time before 1970 was replaced | a record has no place for one | it is refused | `test_a_time_before_1970_is_refused` |
| an empty fetch gave an end of -1, or an old one | it was answered before the reader had heard | it asks the leaders first, if it has no end or has waited under 50 ms | `test_a_fetch_that_does_not_wait_is_told_the_true_end` |

**Cost.** Such a fetch takes a round trip to the leaders, and up to half a second if one is down. Its end is then still -1, which clients take for unknown.
A fetch that had waited longer trusted its subscriptions, [which was wrong](a-slot-ended-before-saved-records.md). ListOffsets is always confirmed.
