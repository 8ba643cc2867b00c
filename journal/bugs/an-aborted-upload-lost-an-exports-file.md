# An aborted upload lost an export's file

**Found by** an independent check of the promises. No release had it: it came with [the fix of a doubled file](an-export-doubled-a-file-that-a-loader-had-taken.md).

**How it showed.** The bucket's unfinished uploads were aborted while an export was placing a file. It said "Exported", and the lake had 10 of 1,010 records.

**Cause.** A run took its own vanished upload for one that it had completed, and deleted the staged file.

**Fix.** That exception is deleted. It looks for the file as any later run would, and otherwise stops and asks.

**Cost.** It also asks if a completion's answer is lost, and a loader takes the file before the retry.

**Test.** `test_it_asks_if_an_upload_may_have_been_aborted`.
