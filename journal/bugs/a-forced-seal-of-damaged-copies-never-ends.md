# A forced seal of damaged copies never ends

**Found by** a tester. Every copy of an open partition's segment was cut short, or had the same bit wrong. `force-seal` sealed it at its intact prefix, but no node made the sealed file, so its readers and its heir waited.
The command also called the three running nodes lost.

**Cause,** from reading. A surviving log is not made into the file if it knows of a later commit. That is meant for a replica that returns, and can fetch the file. Here it is so of every holder.

**Open,** and it has no test. Left to try: let a holder whose log reads to the chosen ending, with its digest, write the file.
