# A restore revived an expired key, and its new readings were called saved

**Found by** a review of bfbccf96.

**How it showed.** A van saved 1 to 100, its key expired, and it began again at 1. After a restore that lost its open partition, it sent 6 to 55 for the first time. All were `saved`, and none was stored.

**Cause.** The heir took an archived ancestor's table as it was. The sweep that forgot the key was in the lost log. Only tables that were rebuilt from records were guarded against that.

**Fix.** After a loss, a row that is old enough to have expired by the time that the heir opened is treated as after a gap. Its numbers are `unknown`, and higher ones are stored.
A row without a date is as old as its table's last record. If the stream has had an expiry and has none now, that goes for every row.

**Tests.** `a_key_that_expired_in_a_lost_log_is_not_told_that_its_new_numbers_are_saved`, and its opposite, `a_key_that_cannot_have_expired_in_a_lost_log_keeps_its_numbers`.

**Cost.** Such a van must ask `last-key-seq` and go on from there, or wait until its key expires again. To forget the row instead would store a resend twice, if the key was in use all along.

**What is left.** The age is judged by the stream's present expiry, and by the restoring machine's clock. A key that expired under a shorter one, which was raised before the loss, is not caught.
