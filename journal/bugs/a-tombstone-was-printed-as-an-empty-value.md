# A tombstone was printed and copied as an empty value

**Found by** an independent test of stores.

**How it showed.** `consume --json` printed Kafka's null value just as an empty one, so in a copy a deleted key had a value again.

**Cause.** A line had no field for it, and a native producer could not write one.

**Fix.** The line has `"null_value": true`, in dumps and set-aside files too, and `produce` and `Write` take that. `value` stays an empty string, where `null` would break programs that read it.

**Test.** `test_a_copy_keeps_a_tombstone_apart_from_an_empty_value`.

**Cost.** Release 0.3's `produce` refuses such a line. A null key is still copied as an empty one.

## Python

An independent test of clients found that Python could still not tell the two apart. A ninth field would break programs that unpack a `Record`, and `None` those that use its value.
So a null is an empty `bytes` of a subclass, which `null_value` and `send` recognise. It costs one check for each empty value. The test is `test_a_null_value_is_told_from_an_empty_one_and_copied_as_it_is`.
