# A huge key expiry forgot keys at once

**Found by** a review. With `key_expiry=sys.maxsize` in Python, a resent reading was stored twice.

**Cause.** The sweep cast the expiry's milliseconds with `as u64`. Those of 2⁶³ seconds wrap to zero.

**Fix.** A `Duration` is taken from a `Timestamp` by an operator that saturates, as adding one already did. The other such casts are of
measured times, or of constants.

**Test.** `keys_that_expire_after_more_milliseconds_than_can_be_counted_are_kept`. The fix costs nothing.
