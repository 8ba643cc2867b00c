# A Kafka offset from another restore was taken across the jump

**Found by** a reading of the code, and shown on real nodes.

**How it showed.** A consumer that stores its own offsets read on after Monday's backup had been restored. Tuesday's was then restored instead. The consumer went on with no error, and never got Tuesday's records.

**Cause.** Any offset inside a jump was taken for that of a consumer which had read lost records.

**Fix.** Lost records lead only a little way into a jump. An offset that is 2³¹ or more beyond its start comes from a jump that this cluster has not made, and gets `POLICY_VIOLATION`, which moves no client.
After a table has been given up, one jump can stand for two with records between them. So the reader first looks for a record shortly before the offset, and goes on if there is one.

**Test.** `test_a_place_in_an_earlier_restore_skips_no_record_of_a_later_one`.

**A false alarm.** That fix stopped a consumer that ran through two restores from one store, and the audit's `life-after-two-restores` failed. The first restore's partition was lost whole, so no table had its jump.
But the map still lists that partition. The reader now also goes on if one of the slot's sealed partitions starts shortly before the offset: `test_a_consumer_goes_on_when_the_same_backup_is_restored_again`.

**Kinesis** served the other restore's shard as one that had gone, and led past Tuesday's. A shard whose id is over 2³² beyond every lower one that is kept now gets `InvalidArgumentException`.
"Not found" would have the KCL [begin its successors at their end](the-kcl-skipped-what-followed-a-shard-that-had-gone.md). The same two tests show it with boto3. It was not tried with the KCL.

**Cost.** A listing of the topic's sealed partitions, for an offset that is in question.

## What is left

- A backup that is started less than nine minutes after the slot's last jump goes on within 2³¹ of it. For Kinesis that is eighteen.
- Two restores from separate copies of one backup still stop a consumer that has missed nothing. The second cluster has no trace of the first, and a jump goes by the clock, so Monday's backup and Tuesday's give the same offsets.
  A jump could carry a digest of what it kept in some bits of its target. But offsets rise by only 2²² a second, and the consumer's own progress takes the low bits. Restores that are minutes apart would leave a few, and each collision would be a silent skip. It was not built.
