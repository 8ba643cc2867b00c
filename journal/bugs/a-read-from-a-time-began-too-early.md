# A read from a time began too early, after a merge

**Found by** a tester of 207af5da. The code is older.

**How it showed.** One node of three was cut off from the others while two partitions were merged. One `consume --from TIME` in five then gave 1,000 records from before that time, and succeeded.
`group reset --from TIME` makes the same search. Nothing was skipped.

**Cause.** The search halves a range of offsets by the first record that comes from its middle on. The node that had not heard of the merge had each parent's hashes read the child by themselves.
So the first record to come was not the first of all, and if it was late enough, the other parent's earlier ones were never looked at.

**Fix.** A record that is late enough now only bounds the search, which goes on until all its hashes have got that far. Kafka's searches are for one slot, which is never in two parents.

**Test.** `a_time_is_found_in_a_merged_partition_that_only_some_nodes_have_heard_of`, which fails without the fix.

**Cost.** None, unless a node is behind.
