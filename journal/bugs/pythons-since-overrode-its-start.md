# Python's `since` overrode `start` without a word

**Found by** an independent test of the library.

**How it showed.** `reader(start=ten, since=nine)` began at nine, and so did `start="latest"`.

**Cause.** Both become one time in the reader's filter.

**Fix.** That raises `ValueError`. A checkpoint still goes with `since`, and so does `"latest"` by record time, where both count.

**Cost.** A program that gave both must drop its `start`, which had no effect.

**Test.** `test_since_does_not_override_a_start`.
