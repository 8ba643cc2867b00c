# A native checkpoint expired though it had missed nothing

**Found by** a reading of the code, after the same was fixed for Kafka's consumers.

**How it showed.** A reader or an export that was stopped for a whole retention failed, though only resends, markers or aborted records had been deleted.

**Cause.** Nothing said which of a deleted partition's offsets had records.

**Fix.** Its descendants remember the last offsets that had none. [The design](../deleted-ends.md#native-readers) has the cost, the tests and the limits. It needs cluster version 5.
