# The fenced billing recipe stopped for good after a quiet spell

**Found by** a tester of the clients. Two workers of `fleet_total.py` had counted every reading. After a quiet spell as long as the retention, none could start: `CheckpointExpired`, over a reading that the other had counted.

**Cause.** The recipe stored a place only with a batch, so it stayed behind other workers' readings in the same partition.

**Fix.** The example and the guides also store it when a read times out and the place has moved, under the same fence.

**Test.** `test_a_place_does_not_stay_behind_another_workers_readings`. **Cost.** One more transaction after each burst.
