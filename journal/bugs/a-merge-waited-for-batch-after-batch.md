# A merge waited for one large batch after another

**How it showed.** With the simulator's pieces of 4 KiB, a merge under writes that outran its key table took over 15 s on seeds 91617484 and 91617494.

**Cause.** [The brake](large-key-tables-held-writes-up.md) lets writes go while the child lacks less than a limit, and lowers that limit with each piece. But only pieces that got below the limit lowered it.
A producer that had been refused came back with a batch of 80 pieces' worth. Four seconds of pieces worked that off, the limit fell by 5 kB of 16, and the next such batch went in.

**Fix.** Every piece lowers the limit by half of what it has carried. So once a large batch has been worked off, the transfer is at its end. To work one off used to count as progress until the limit was at its least.
That now comes at once, so it counts until the child has had nearly all four times. A reshard that waits for something else is still given up.

**Test.** `the_pieces_that_work_off_a_large_batch_bring_a_merge_nearer_its_end` plays both seeds, as the two known issues' tests did. They now take 8.2 and 8.0 s. Of thirty seeds, one takes 12.3 s and the rest under 8.3.

**Cost.** After a large batch, writes also wait for what the limit had allowed, up to as much again. The heavy producer's longest wait was 5.6 to 7.2 s, and is 5.5 to 6.4 s. The light one's scenario still waits 0.3 s.

**Left.** That wait is the brake's own: `known_issue_a_producer_that_outruns_a_merges_pieces_waits_for_over_five_seconds`. Without the brake the merge would never end.

**A second reader** found nothing. The brake decides only when writes go and when a reshard is given up, and not which rows are sent. Twenty more seeds of the test passed.

## Ten seconds held only by luck

An unrelated change of timing made `such_a_merge_ends_within_ten_seconds_on_slower_disks_too` take 10.4 s. Over twelve seeds, the merge had taken 8.9 to 10.5 s before that change, and 7.6 to 11.4 s after.
A piece is now twice the usual size while there is a brake, and still at most four times. The same seeds take 5.0 to 6.3 s.
The producer then waits under 5 s on all ten seeds of the known issue above, so that is now a plain test.
