# What a last review found

The reviewer had written none of this code. No fault test had shown any of it.

**The benchmark's rule for repeats** ([duplicates-that-were-not.md](duplicates-that-were-not.md)) was looser than the old
one in one case. Suppose that a member gives a range up without committing it, and dies over a minute later. The old rule
called the successor's repeats duplicates. The new one excused them, as they were still uncommitted. But a commit must
cover all that the member had before it. So now a confirmed record also ends the excuses of all earlier ones. A member that
has nothing more confirmed before it dies is still excused.

**The checks of forced seals** ([forced-seals-were-checked-too-little.md](forced-seals-were-checked-too-little.md)) are
each at least as strict as before. The scenario had stopped demanding that a new producer's first write is saved. It
demands that again.

**[The beat](../the-beat.md) and its couriers,** the threads that write to sockets for a node's loop. We found no way for
bytes to be lost, doubled or reordered on an open connection.

- The loop decided how long to sleep before it sent what was held. If that send failed just as the beat went off, nobody
  was told of the close until something else woke the loop. It now sends first.
- Not fixed: a connection that the node closes while a courier has its bytes gets no goodbye. That was never promised.

We added a test with 160 clients, and broke the code on purpose in four ways. It caught only the lost bytes. Two
reorderings passed, because a courier has the bytes so briefly, so a second test plays the courier itself. No test catches the
fourth: leaving out the loop's own write when a courier could send only half.

**A write at the front of a leader's queue, while that was moving,** was given a deadline where the queue keeps times of
arrival. Two changes had crossed. It could wait for 2 s, and not 1 s.
