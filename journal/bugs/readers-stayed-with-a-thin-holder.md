# Readers stayed with a holder whose pages trickled

**Seen** by the audit, in `deep-lineage`. One node sent 1 Mbit/s, shared by 2,000 readers. A group whose members were replaced every 4 s got nothing of some hashes for 28 s.
It was stuck at the end of a sealed partition that had two sound holders too. The first member to last 4.8 s got past. Two plain readers took 2 to 4 s there.

**Cause.** A reader took any frame that was slow to arrive for a sign that its own link was narrow. That excused the holder for as long as bytes came, and for 3 s more, at a tail too.
A member that is replaced leaves nothing to the next, so the group never got on. In the simulator a reader waits for the whole page, however long that takes.
The record does not say which holder each member chose. So it is not known why seven in a row were held, when chance would hold one in three.

**Fix.** A reader that has been owed a page for a second closes that connection, if another holder has nothing against it. All its feeds there move.
If that twice does not help, the thin link is its own, and it stays where it is until a try has helped or its link has been free for 30 s.

**Tests.** `crates/sim/tests/scenarios/thin_holders.rs`: a reader of history, a group and a tail each fail without it.

**Cost.** A reader whose own link needs over a second for a page loses about 2 s, once. At a tail it is about 7 s, since it also loses the page that is on its way when it goes back to the leader.

**What failed.** Doubling the wait at each try, without a limit, cost a reader on a link of 10 kB/s 38 s. Closing the connection in the middle of a turn hid that from the reader, which spun.

**Left.** The controller went on placing partitions on the thin node. Its peers found it slow only now and then, so it was not quarantined. That cost no write over 5 s.

**Rerun.** With the fix, that seed passes on four cores of its own, in 62 s. But so does the program without it, in 55 s, so only the simulator shows that the fix helps.
It failed once with the fix, on four cores that it shared with another scenario and with the simulator's tests: the 2,000 readers had not finished in 90 s. No group was held.

**Still open.** The two programs were then run at once, on the same four cores. In both the 2,000 readers ran out of time, and in both a group was held: for 16 s without the fix, and 17 s with it.
With it, one member after another waited at the end of a partition that had been sealed just after the link became thin, and one said that none of the three holders was serving it. So the sound holders may have failed them too, both here and at first.
The simulator has since shown [one way in which that happens](five-waits-that-had-no-test.md).

**A second reader** tried to keep a reader hopping for ever, with small pages that clear its count of vain tries while a large one never arrives. It could not be done:
`a_large_record_crosses_a_readers_own_thin_link_beside_small_ones`.
