# A start at the end halves an open transaction

**Found by** an independent test of clients. Release 0.3.0 has it too. It is open.

**How it showed.** A transaction wrote a debit, readers started at `latest`, and it wrote a credit and committed. Native and Kinesis readers got only the credit. Kafka's got both.

**Cause.** They start at each partition's end. Kafka's start at the first record of any open transaction.

**Options,** none of which was built:

- Starting where Kafka's do delivers other producers' records that were saved before the start. `latest` promises not to.
- Waiting for open transactions to end loses what is saved meanwhile, which it promises too. And they may always overlap.
- A place that also lists the open transactions keeps both promises. It changes the formats of checkpoints, of groups' commits and of Kinesis's iterators.

**Test.** `test_a_native_reader_from_the_end_gets_all_of_an_open_transaction` is expected to fail.
