# A start at a time to come gave earlier records

**Found by** a tester, as a lead. `consume --from` with a time in the future began at the present end, and so printed all that was saved before that time.
A local time that is typed without its zone is often in the future, and `group reset` then skipped to the end without a word.

**Cause.** A place is a set of offsets, and that time has none yet.

**Fix.** A time up to 3 s ahead of the caller's clock is waited for. A later one is refused.

**Test.** `a_start_at_a_time_to_come_gives_no_earlier_record`.

**Cost.** `checkpoint_at`, and Python's `start`, no longer take such a time to mean the end. Say `latest`.

A group that exists has no use for its member's start. `consume --group` knew that, and Python's `join` did not. Both now use `Admin::start_of_group`: `test_a_time_to_come_is_refused_only_for_a_new_group`.
