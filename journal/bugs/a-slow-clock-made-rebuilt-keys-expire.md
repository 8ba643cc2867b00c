# A slow clock made rebuilt keys expire

**Found by** a second reader of [the rebuilding of keys](an-heir-went-on-without-keys-that-it-could-have-had.md). In a stream with `--key-expiry`, a leader's clock was an hour slow, and its object's table was then damaged. After a restore, a resend of a reading that was seconds old was stored again.

**Cause.** The rebuilding left out records whose dates were older than the expiry, and stopped at a partition whose last one was. But those dates are from one leader's clock, which is why a key table does not use them.

**Fix.** It stops only at a partition that the map says was sealed that long ago. A record that is dated before its partition opened counts as from when that was sealed.

**Test.** `a_rebuilt_key_does_not_expire_because_its_records_are_dated_before_their_partition`.

**Cost.** One more partition may be read, and such a record's key may be kept for longer.

**What that left.** A clock that is slow by less than its partition's age gives dates that could be true. To go by the seal alone would bring back every key that expired while that partition was open.
Those could be more than a node can hold, and a van that had begun again would be refused for another whole expiry.

**Another reader** found that the seals which it now trusts are dated by the median of the clocks, and ran the same case with [a fast clock at the restore](a-fast-clock-made-rebuilt-keys-expire.md), which failed.

## A clock that was only a little slow

A record that a slow leader saved just before the seal is the same, byte for byte, as one that a true leader saved long before. So the rebuilding must either forget the first or keep the second, and only to forget stores a reading twice.

**Fix.** A record counts as from its partition's seal, or from its own date if that is later. The walk back stops at a partition whose seal and last record are both older than the expiry.

**Test.** `a_rebuilt_key_does_not_expire_because_its_leaders_clock_was_a_little_slow` was expected to fail.

**A changed test.** `a_key_that_had_expired_is_not_rebuilt` demanded just what cannot be told from the bug: that a key be forgotten by its record's date alone. Its key is now in a partition that was sealed before the expiry began. Its times and outcomes are the same.

**Cost.** For each hash, the expired keys of one more partition come back for one more expiry, which takes memory. With a store, a partition rolls after ten minutes by default. Such a van cannot begin again meanwhile: its numbers are answered `unknown`.

**A second reader** agrees that the old test could not stay: a leader whose clock is slow for that one record, just before the seal, leaves the same object. Its history is back as
`a_key_that_comes_back_with_its_partition_calls_no_new_reading_saved_and_expires_again`. A van that begins again is told `unknown`, and never that its reading is a duplicate. Trying again does not keep the key, and after one more expiry the reading is stored.
