# One fast clock dated a new history

**Found by** an independent test of backups with wrong clocks. Release 0.3 has it too.

**How it showed.** The folders were moved, and the node that then led the metadata group had booted a day fast. Its clock was put right. A later backup was gone back to twice, and both times offsets jumped to the same place: 25,904 named two records. A Kafka consumer skipped most of 30,000 records, with no error.

**Cause.** A branch was dated by its leader's clock alone, since no controller is in office to outvote it. Until that date has come, each later jump is a fixed step above it.

**Fix.** From version 5 the leader first [asks the other voters](../../crates/node/src/wall_clock/poll.rs), and takes the median if its own clock is far from that.

| option, not built | why not |
|---|---|
| Let the step grow with the clock while that is behind the last branch | It would have to shrink again as the clock caught up, so some two jumps would still meet |

**Test.** `one_fast_clock_does_not_lengthen_the_jump_of_a_move`.

**Cost.** One round trip before each branch, of at most 250 ms.

**The same in a catalogue.** That test then found two restores with the same offsets, since neither is dated before its catalogue, and the lost cluster's leader had been a day fast. A catalogue now has the date that the leader gives records, which costs nothing. Test: `a_leaders_fast_clock_dates_no_catalogue`.

**Limits.** Of two clocks the later is taken. A restore, and a branch below version 5, still go by one clock.
