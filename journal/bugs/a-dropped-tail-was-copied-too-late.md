# A dropped tail was copied too late, or not at all

**Found by** a review of bfbccf96, among the known issues.

**How it showed.** The copy in `dropped-0` may be the last of a saved record, after [a fork that nobody notices](a-forked-node-overwrote-the-only-copy.md#the-same-after-the-last-commit-that-the-node-knew-of).
A crash just after the tail was replaced left no copy. Nor did a write of the copy that was refused for lack of room.

**Cause.** The copy was a job of its own for which nothing waited, and it had one try.

**Fix.** It runs in the write-ahead log's lane, where no seal or repair is ahead of it, and the next write waits for it. One that is refused is undone, and tried again once there is room.

**Tests.** `a_crash_just_after_a_tail_is_dropped_leaves_the_tail_or_its_copy`, which was expected to fail, and `a_copy_that_is_refused_is_made_once_there_is_room`.

**Cost.** A node that drops a tail holds all its acks for one more write and two syncs. That is mostly a deposed leader, which no majority needs. Every scenario still meets its limits.

**Left.** On a full disk the tail goes first, since a node that waited for room could never follow its leader and make any.
