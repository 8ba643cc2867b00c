# One node's fault, or one flipped bit, stopped archiving for good

**Found by** a review.

| how it showed | cause | fix | test |
|---|---|---|---|
| Uploads that waited on a node without the store were never made, so nothing after them was archived. | Only a node that was down lost its attempts. | It fails those that it has not begun. | `archiving_goes_on_while_one_node_cannot_see_the_store` |
| If that node led the metadata group, no catalogue was written. | Only the leader writes them. | After six periods of failure it hands over to a voter that reports none. It then counts as failing until a probe works, so an outage of the whole store moves the leadership at most once for each voter. | the same |
| One bit of the newest catalogue stopped archiving after the next election, and salvage and restore too. | Each writer must read the one before. | Each is written twice. If both are bad, the error says what to do. | `the_newest_catalogue_is_damaged` |

Going by the catalogue before was rejected. The damaged one may be a restore's claim, and the old cluster would then take the store back.

**Cost.** One more write and one more listing for each catalogue.

## A partition that has lost every holder

Nothing after it is archived until a holder returns, or `partition force-seal` gives it up. That is refused for the first 15 s or so, and `status` did not mention it. It now does:
`the_status_says_how_to_get_archiving_past_a_partition_that_is_lost`. Once it is given up, archiving goes on and a restore has all that follows.

A restore that came first [emptied the partitions after it](a-restore-emptied-all-that-followed-a-lost-partition.md).
