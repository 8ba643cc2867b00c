# A damaged footer set the kept file aside

**How it showed.** A sealed file that was just what a forced seal had kept lost its last byte. All 2,000 of its records were set aside, and again each time that was asked, as it is at each start. The documented replay would have stored them all again.

**Cause.** [An earlier fix](a-part-of-a-file-passed-for-all-of-it.md) took a file without a footer for one with another ending. And a sealed file's lines are added to what is there.

**Fix.** The digest of the file's blocks is worked out from its chunks, and nothing is set aside if it is the kept ending's. Lines that the file already ends with are not kept twice.

**Tests.** `the_kept_file_is_not_set_aside_for_a_damaged_footer` and `a_sealed_file_is_set_aside_once_however_often_that_is_asked` failed before. The first draft passed over damaged chunks, so a longer file
could have had the kept digest: `a_file_is_not_taken_for_the_kept_one_because_all_that_follows_that_is_damaged` guards against that.

**Cost.** One more reading of such a file.

If records are damaged too there is no digest. That was [fixed later](damage-set-kept-records-aside.md).

**A second reader** broke the rule against keeping lines twice, [with a crash, with later damage and with a full disk](a-crash-doubled-what-was-set-aside.md). It has been replaced.
