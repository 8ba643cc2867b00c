# Narrow subscriptions froze the nodes

**Seen.** A review of bfbccf96 held 190,000 subscriptions at each node, to most of a partition's hashes and with one byte of credit. When 60,000 records came, another stream saved nothing for 20 s.

**Cause.** All the records in a subscriber's range were picked out and sorted, and then one was sent. A push was bounded only by the bytes that it sent.

**Fix.** It also ends once it has picked out a million records. The other subscribers catch up by reads, in turn.

**Tests.** `one_push_sorts_only_so_many_records_for_readers_with_little_credit`.

**Cost.** None for readers that take what is picked out: about that many records fill a push anyway.
