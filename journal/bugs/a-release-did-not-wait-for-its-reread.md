# A release did not wait for its reread

**How it showed.** Twenty archived objects were damaged, and the store was slow. Some were released all the same, and were then the only copies.

**Cause.** The metadata leader spent at most half its time on rereading, so that disks would not fill, and otherwise checked only sizes and footers.
That put going on before losing nothing.

**Fix.** Every release waits for its reread. Four jobs run at once where one did, and `status` warns once a release is two minutes late.
Tests: `releases_wait_for_a_leader_that_cannot_keep_up_with_rereading` and `an_object_that_rots_before_its_release_is_uploaded_again`.

**One object held up the rest.** A job ended at its first large object that got no answer, and the next job began with the same one. Such an object now rests
for a period, and is then tried last and alone. After three failures `status` names it. A drained holder's files are then copied, and a filling disk is offered one more release for each.
Test: `an_object_whose_reads_always_fail_holds_up_no_other_release`.

**Cost.** A cluster cannot, for long, write faster than one node reads from the store: its disks would fill, and refuse writes. That was not measured.

**Rejected.** Uploading an unreadable object again would take it out of the catalogue, though the fault may be the leader's alone. Having holders do the rereading
would lift the limit. But a holder may see another store than the one that has the catalogues, which is how files were once lost.

**A second reader** read this, and found no way to a release without a reread. The first test's retention and wait had been raised by 20 s. It passes without that, so they are as they first were.
