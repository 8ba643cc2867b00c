# A forced seal of damaged copies never ended

**Found by** a tester.

**How it showed.** Every copy of an open partition's segment was cut short, or had the same bit wrong. `force-seal` sealed it at its intact prefix, but no node made the sealed file, so its readers and its heir waited.
The command also called the three running nodes lost.

**Cause.** A surviving log was not made into the file if it knew of a later commit. That was meant for a replica that returns, and can fetch the file. Here it was so of every holder.
And a node that was repairing its log counted as having none.

**Fix.** That rule is gone. Any log that reads to the chosen ending, with its digest, becomes the file, once what follows has been set aside. The seal drops the later chunks without reading them.
A node that reports any remains is a survivor.

**Test.** `a_forced_seal_of_copies_that_are_damaged_alike_keeps_what_comes_before`.

**Cost.** None. A replica that returns now makes the file itself, where it used to copy it.

## Later

A tester damaged one record alike in every holder's shared file. That left the partition its leader, so a forced seal was refused, and readers waited there for good. So it was with a sealed file.
[Both can now be ended](../ending-damaged-partitions.md), and their readers get an error.
