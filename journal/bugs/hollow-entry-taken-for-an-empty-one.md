# A damaged replica took a hollow entry for an empty one

**Found by** the random search, in 1 of 8,000 seeds, minutes after large entries began to be written once. Two replicas had
different records at the same committed index. It was the first bug that the search found which could have given a wrong answer.

**What happened.** A large entry goes to its segment, and the write-ahead log gets a *hollow* one: only its index and term,
with a reference at the end of the same write. Damage took an earlier write. Replay noticed the gap at an item that lay
*between* a hollow entry and its reference, and ignored everything for that log from there on. So it kept the entry and
dropped the reference. A hollow entry looks like the empty one that begins a term. It matched the leader's by index and
term, and was applied as nothing.

**Fix.** A reference is dropped only if its entries were. The failing seed passed with that one change. It needs three items
in one write and the loss of a particular earlier one, so storage's test `any_one_write_is_lost` loses each write in turn.
It fails on the code of before the fix.

**Afterwards.** Nothing but the reference said that an entry was hollow. Now the entry says so itself, and one that a start cannot refill
counts as damage, whatever became of its reference.
