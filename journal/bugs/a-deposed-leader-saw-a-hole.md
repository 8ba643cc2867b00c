# A deposed leader called a batch out of order

**Found by** seed 105002930 of the gateways' search. Nothing was lost or doubled.

**How it showed.** A node had been cut off, and did not yet know that it had been replaced. Sarama's retry reached it 34 ms after the links came back. It lacked the producer's last four batches, and so answered `OUT_OF_ORDER_SEQUENCE_NUMBER`, which fails that send for good.
Most clients hear of a young hole by a code that they retry, which is why it is so rare.

**Fix.** A hole in a Kafka producer's numbers is reported only once an entry has committed, even an empty one. A deposed leader commits none, so the batch goes to its successor. It costs one commit for each entry that finds a hole. No format has changed.

**A wrong guess.** We first had the refusal wait as an ack does. But an answer that adds no entry waits only for those in flight, and this leader had none. The seed failed at the same instant.

**Transactions.** A deposed leader can likewise say that a batch's slot is not in its transaction. A second reader found that covered: the gateway then asks the coordinator, in `explain_refusals`, and has the client retry.

**Test.** `a_deposed_leader_calls_no_batch_out_of_order`.
