# Cutting a rebuilding short gave up too many keys

**Found by** a second reader of [the rebuilding of keys](an-heir-went-on-without-keys-that-it-could-have-had.md). An operator ended the reading of one object whose table was damaged. Resends from all the earlier history were then stored again, though the parent's table was whole.

**Cause.** The heir stopped at that ancestor, as it should in a store of release 0.2, where no earlier object has a table either.

**Fix.** Past any later ancestor it goes on to the parents.

**Test.** `an_heir_takes_the_table_before_a_damaged_one_though_the_rebuilding_is_cut_short`.

**Cost.** It reads one more table before it takes writes.

**Another reader** found no fault, by reading only. The command counts as a loss, so a key whose number in the parent's table is too low may jump.
