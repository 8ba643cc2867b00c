# A survivor kept nothing of a log with one damaged chunk

**Found by** `a_survivor_has_a_job_find_the_chunks_whose_stubs_it_has_lost`, once a change of timing had moved its chunks by a few bytes. Its zeros then reached into the end of a chunk whose index was intact.
The forced seal kept none of 150 records, and set them all aside.

**Causes.** The last resort searched the shared files only for a chunk that had lost its index too. And a survivor replays its log a megabyte at a time, and such a read fails whole. So all that came before the damage was dropped with it.

**Fix.** The last resort searches for any chunk that cannot be read, since the checksum judges what it finds. A replay that meets damage goes on entry by entry, up to it.

**Test.** That scenario, unchanged.

**Cost.** A search for more kinds of damage, where the records would otherwise be lost.
