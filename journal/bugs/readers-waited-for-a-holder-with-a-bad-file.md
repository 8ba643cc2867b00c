# Readers waited for a holder with a bad file, though the store had the object

**Found by** a tester, with one replica and a flipped bit.

**How it showed.** A sealed partition was archived, and its only holder was up, but its file was damaged or gone. No reader got past it, `status` stayed unhealthy, and `force-seal` was refused.

**Cause.** A node serves an archived partition from the store only if every holder is out of reach. A holder is repaired only from another. So nothing changed until `--local-retention` had passed.

**Fix.** The controller releases an archived partition at once if every holder that is up says that it lacks the file. Like any release, that rereads the whole object first, so a damaged file is not deleted for a damaged object.
At first a bad object was then dropped from the map, to be uploaded again by nobody, and `an_heir_reads_an_object_that_is_put_back_if_the_holder_lacks_its_file` failed. Now it stays, and can be put back.
A tester found that the next metadata leader, which looks for every held object, still dropped it. That look now spares it too: `an_object_that_no_holder_could_replace_is_served_once_it_is_put_back_after_an_election`.

**Test.** `readers_get_from_the_store_what_its_only_holder_has_lost`, which was the expected failure.

**Cost.** None to a healthy cluster. Readers wait for the report and the reread.

That fix [kept a lost object from being uploaded again](a-lost-object-was-not-uploaded-again.md).
