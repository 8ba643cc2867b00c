# A lost object was not uploaded again, and `status` was healthy

**Found by** a tester of [the fix before](readers-waited-for-a-holder-with-a-bad-file.md).

**How it showed.** An archived partition's object was deleted while one holder lacked its file and the other was paused. Both then had the file, and the object stayed away, for hours. A restore lacked its records.

**Cause.** The leader spared the objects that no holder could replace by a list, which was renewed only when something was to be released. And it looked for held objects only once after an election, so it neither
came back to one that it had spared, nor ever missed one that nobody read.

**Fix.** The list is gone. The leader remembers each object that it has found bad, and offers the map to forget it in every round. That is proposed only if a holder says, at that moment, that it has the file.
And every twelfth round it lists the objects that nodes still hold, unless a voter disputes its store.

**Tests.** `a_bad_object_is_uploaded_again_once_a_holder_that_has_the_file_is_back` and `an_object_that_nobody_reads_is_missed_and_uploaded_again`.

**Cost.** About one listing a minute for each thousand partitions that nodes hold.

## What is left

A tester of this fix took an object away for 30 s, whose only holder had rot that nobody had met. The new look made the map forget it, the upload failed, and to put it back no longer helped.
So for a partition with one holder that look only has `status` name the object: `a_sole_holders_object_that_is_missed_is_named_and_can_be_put_back`. The look after an election, and the reread, forget it as they always did.
Left to try: keep the old name until the new upload has worked. `known_issue_a_sole_holders_object_is_not_uploaded_again_before_an_election_or_its_release` is the test.

A second reader worked that through, and left it. The sweep takes any other object of an archived partition for a failed upload's, so it would delete the new one if the old were put back meanwhile, and a release or a page could overtake the upload.
To have the holder write the same bytes under the old name, as a salvage does, avoids both, but needs a new request. That is the one to try.
