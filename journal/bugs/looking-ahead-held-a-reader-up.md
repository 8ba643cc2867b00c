# A reader of the object store waited behind its own look-ahead

**Found by** the simulator, about once in 100,000 seeds. A restored cluster took over 30 s to serve a topic of 70,000 records from a healthy store.
No answer was wrong. Scenario: `a_reader_does_not_wait_behind_its_own_look_ahead`.

A reader subscribes to as many as eight partitions beyond the ones that it is reading, with a little credit each. For each, the node fetches a run,
sends what the credit allows, and keeps the rest for a second in case the reader comes back. It will not, until it has finished the parents. When those runs
filled the cache, the parent's next run waited for room. Only time could end that wait, and it began again with each partition that came into view.

- **Keep every run for less than a second.** A slow reader would then fetch 16 MiB for each step, whenever the cache is contended. Not built.
- **Let a run that is needed now push out those that were fetched ahead.** The runs in the way had been begun, so that is not enough. Not built.
- **Have the client unsubscribe** from a partition ahead once its window is full. It would also change how live readers cross a seal. Not built.
- **Take a subscriber for idle** if it has used its first credit and gives no more for 100 ms. Its runs may then make way, as they do when it leaves. Chosen.
  A wrong guess costs one more fetch, once for each subscription, and only when the cache is short of room.

That is a new timer. A subscription does not say whether it is looking ahead, and making it say so would be a new wire format.

## The simulator's Kafka producer could not begin a new epoch

The other failures of that search were the simulator's own. A slot had forgotten a producer, and took it up again from a resent batch. The producer's next batch
then left a gap for ever, and Kafka's clients answer that with a new epoch, once nothing is in flight. Ours looked only when its oldest batch was answered, and by then it had
always sent another again. It now holds its retries until the rest are answered. The check, and the grounds on which an epoch may begin, are as they were.
