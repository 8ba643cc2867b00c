# An emptied store was not filled again

**Found by** a tester of bfbccf96.

**Showed as** 1,516 of 2,540 partitions that were called archived and had no object, in a healthy cluster. Its store had been emptied and claimed again, as the documents say. A restore then lacked over half of the records.

**Cause.** The leader looked for the objects of the partitions that nodes hold only in the round that began the new chain, and one look finds at most 1,024 missing.

**Fix.** After a chain begins, it looks in every round until one look finds nothing missing. That does not wait for the voters to agree on the store, as other doubts do, since one may be down.
A new leader doubts all that is archived anyway, once they do agree.

**Test.** `an_emptied_store_gets_back_more_objects_than_one_look_finds_missing`.

**Cost.** A few more listings after a claim.
