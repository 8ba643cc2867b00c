# A restart could make one replica's sealed file differ

**Found by** reading the code, and confirmed by the unit test `a_replica_that_restarts_stamps_rows_as_the_others_do`.

Each row of the key table is stamped with a second that never goes back. The table's clock was not in its snapshot: it
was worked out again as the latest stamp of any row. But an expiry moves the clock on without leaving a row. A replica
that restarted after one had an earlier clock than its peers. If the next leader's wall clock was behind, it stamped
new rows differently.

The table goes into the sealed file, and files are mended block by block on the promise that they are identical. The
replica could also have forgotten a key sooner than the others, and then stored a resend if it came to lead.

**Fix.** The snapshot holds the clock.
