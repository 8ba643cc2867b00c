# Cut files on two nodes lost records in silence

**Showed as** a healthy cluster with 0 of 100 saved records, whose offsets were used again, so that a resumed reader skipped new ones. C was down, and A's and B's write-ahead files were cut short.

**Cause.** A and B both knew that they were damaged. But only a loss whose extent was known kept the group from going on.

**Fix.** A node whose folder lacks an unknown number of entries says so, until its logs have caught up. It knows that from the machine's count of its writes, or else from a file that is short or
missing, or from `--restored`. If such members are a majority, the group waits for [`node give-up`](one-lost-disk-ended-a-cluster.md), which leaves a gap in the offsets.

**Tests.** `a_majority_that_has_lost_the_end_of_its_log_does_not_go_on`, and the three after it in `giving_up.rs`.

**Cost.** A cluster whose folders are all put back from backups, and a damaged group of one, now need the command.

## The first fix still lost records

Refusing in every such case would stop a cluster whose third node has everything. So a loss did not count where a sound member showed that it was in touch
after the point at which the folder ends. A second reader had that member see the first of the lost writes and miss the last, and the group went on in silence.

Having been in touch now counts for nothing. Beside its count of writes, the machine remembers [how far each log was synced](../../crates/storage/src/ends.rs). A cut does not count
if some replica's log goes as far as that. Where the machine has booted, nothing is known, and the group waits: to the third member, being killed before the last write and after it look the same.
Test: `two_logs_are_cut_and_the_third_member_saw_only_the_first_of_the_lost_writes`.

**Cost.** Two of three folders that are cut or declared old, on machines that have booted, need the command even if the third has everything. The seal is then forced, and sets aside what the third does not know to be committed.
The test of that case demanded writes without the command. It now demands none before it, writes within 5 s of it, and every record: `…_waits_for_the_operator_and_loses_nothing`.
Each sync with entries is followed by one more write to memory, of about 10 bytes for each log. The note of a loss has changed, and no release has it.

**A second reader** put the same folders back a second time, as an operator might who is trying backups, and the group went on in silence. The run that had only waited had told the machine of its own short logs,
and the folder's note of the loss went with the folder. Until a loss is made good, the machine now remembers the lost ends, or nothing where those are unknown. Test: `folders_that_are_cut_short_are_put_back_a_second_time`.
