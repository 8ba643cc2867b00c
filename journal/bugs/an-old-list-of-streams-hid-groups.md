# An old list of streams hid groups

**Found by** a review of bfbccf96, which saw it once, and then by [going through every call](../every-call-native.md). Through a node that was cut off, `group list` was empty, with no warning.
`group describe` and `group delete` could be of the last stream of that name.

**Cause.** Groups are kept by their streams' ids. Names came from answers that may be one node's own, and a group whose stream was not among them was taken for a deleted stream's.

**Fix.** A stream that is later than any in the list is deleted only on the metadata group's word. Otherwise the list is asked for again. The other two commands take the id from the metadata group or an open partition.

**Test.** `an_old_list_or_description_hides_no_group`.

**Cost.** One more look-up for those two. While the metadata group is down, `group list` fails if the newest stream has just been deleted.
