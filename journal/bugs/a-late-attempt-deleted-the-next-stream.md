# A late attempt at a deletion deleted the next stream of that name

**Found by** a review of bfbccf96, with boto3. The first attempt at a `DeleteStream` waited at a node that was cut off, and the SDK's retry succeeded at another. The application made the stream again.
When the cut healed, the first attempt deleted that too.

**Cause.** Each attempt drew its own nonce, and the change had only the stream's name.

**Fix.** From version 3 a deletion names its stream's id, through every API, and so does a change of consumers or edges. The Kinesis API derives each nonce from the call's id, so all attempts are one change.
If a node refuses a deletion by itself, it has the metadata group remember that refusal too. The other changes, one by one:

| change | a late copy |
|---|---|
| native create, and `CreateStream` | has the nonce of the one that was answered |
| native delete, and Kafka's `DeleteTopics` | names the id. Kafka's calls have no id, so a node also refuses one that has lain in a socket through a pause of 15 s |
| settings, retention and tags | names the id and the settings that it read, and has the call's nonce. Its next round no longer moves on to another stream |
| split, merge, roll and forced seal | names partitions, whose ids are of one stream |
| `UpdateShardCount` | stops if the stream's id changes. **It has no nonce,** so an attempt whose caller's hang-up never arrives can undo a later count. No record is harmed |
| a deletion by a client of release 0.2, or below version 3 | still has only the name, and its nonce |

**Tests.** `test_kinesis_late_calls.py`, and `a_late_change_leaves_the_next_stream_of_that_name_alone`.

**Cost.** A deletion asks the metadata group twice. Version 3 has two new requests.
