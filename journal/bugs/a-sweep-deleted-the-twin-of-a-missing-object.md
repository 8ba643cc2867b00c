# A sweep deleted the twin of a missing object

**Found by** a second reader.

**How it showed.** An upload that had been given up landed after all. The store lost the object that had taken its place, and the sweep then deleted the first, which was the last copy.

**Cause.** The sweep took "archived" to mean that the object is there. That was true once. After a restore, which calls every object that it keeps archived, nobody may ever have seen it.

**Fix.** It reads a byte of the partition's own object before it deletes another. Test: `a_failed_uploads_object_stays_while_the_partitions_own_is_missing`.

**Cost.** One request for each failed upload that left an object. It does not look for damage.
