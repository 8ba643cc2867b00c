# A start at the end halves an open transaction

**Found by** an independent test of clients. Release 0.3.0 has it too. It is a limit: no place avoids it, and Apache Kafka halves transactions too.

**How it showed.** A transaction wrote a debit, readers started at `latest`, and it wrote a credit and committed. Native and Kinesis readers got only the credit. Kafka's got both.

**Cause.** They start at each partition's end. Kafka's start at the first record of any open transaction.

**Options,** none of which was built:

- Starting where Kafka's do delivers other producers' records that were saved before the start. `latest` promises not to.
- Waiting for open transactions to end loses what is saved meanwhile, which it promises too. And they may always overlap.
- A place that also lists the open transactions keeps both promises. It changes the formats of checkpoints, of groups' commits and of Kinesis's iterators.

**No choice of place can fix it.** A checkpoint, a commit and a sequence number each stand for all of a key's records from some offset on.
Let one key have the transaction's `debit`, another producer's `earlier`, the start, the transaction's `credit`, and then `later`. The right answer is `debit, credit, later`. On real nodes, each place was tried:

| place | gives | fault |
|---|---|---|
| before `debit` | `debit, earlier, credit, later` | a record that was saved and acknowledged before the start |
| before `earlier` | `earlier, credit, later` | that, and half of the transaction |
| before `credit`, as now | `credit, later` | half of the transaction |
| before `later` | `later` | it lacks a record that was saved after the start |

A reader could leave `earlier` out while it runs, but would get it on resuming from the place after `debit`. So only the third option is left for native readers. It is a redesign, and release 0.3's members would ignore its list.
It cannot work for the KCL, which stores only the sequence number that `debit` has for every reader.

**What Kafka does.** Its `read_committed` consumer starts at the last stable offset, which is the first record of the oldest open transaction. That looks like a fix, and only moves the cut.
One slot was given a payer's `debit`, the record `slow` of another transaction, the payer's `credit`, and a plain `earlier`. The payer committed, a consumer started at the end, and `slow` committed.
On Apache Kafka 4.4.0 librdkafka got `slow, credit, earlier`: half of the payer's transaction, and a record that was acknowledged before the start. tidelog's Kafka port gives the same.

**Nor does going further back help.** A place halves no transaction only if none spans it. With two producers whose transactions always overlap, the only such place is the start of the log.

So native readers keep the rule that they have promised: all that is saved after the start, and nothing before. Kafka's rule would weaken that, and leave transactions halved.

**Tests.** `test_a_native_reader_from_the_end_gets_all_of_an_open_transaction` is expected to fail. `test_a_committed_reader_from_the_end_can_begin_inside_a_transaction` runs against both systems.
