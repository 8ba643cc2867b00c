# `status` named an ancestor that its heir had read

**Found by** a second reader. An heir had read one ancestor, and waited for another on a stalled disk. The first one's holder went down, and `status` said to give that one up, which would have lost its records for nothing.

**Cause.** A leader reported only that its heir waited. The controller guessed for whom, by walking the ancestors itself.

**Fix.** The leader's report names the one ancestor that it waits for, and what the store lacks. The controller's walk is gone, and so is the order of reading that its guess relied on.
Of two nodes that say they lead the heir, the one with the later term is believed.

**Test:** `status_does_not_name_an_ancestor_whose_keys_an_heir_has_while_it_waits_for_a_slow_one`, which was expected to fail before.

**Cost.** One more kind of message in version 3. It holds the report too, since two messages could part, and an old wait then pass for a new one.

**A second reader** found no fault. On 60 seeds, three tests in `waiting_heirs.rs` met some where the heir's only replica was on a node that the script stops or stalls.
A fourth met two where that node had just become a voter. Those were the scripts' faults, and they now pass over such casts.

**Another reader** played those four on 60 seeds each with the new assumptions only logged. They would have passed over just the 37 runs that failed, and none of the 203 that passed.
On seeds 16, 21, 39 and 68 the heir's one replica was on a stopped or stalled node. On 49 and 66 no promise broke: the script asked for three running voters when it had stopped one. In 66's trace a lost voter is replaced just before that.
On the seeds that CI plays, the new assumptions pass over nothing, and each test runs to its end three times.
