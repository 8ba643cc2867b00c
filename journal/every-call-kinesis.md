# Every call of the Kinesis API

Three questions were put to each, by reading. **Bold** answers were wrong until then. `tests/http/test_kinesis_late_calls.py` plays late copies of the changes, and a node that starts alone with a deleted stream in its map.
`test_kinesis_retries.py` plays those of puts. A *late copy* is another attempt at the same call, with its `amz-sdk-invocation-id`.

A node that has not joined a cluster answers every call with `ServiceUnavailable`, which SDKs retry. Below, *fails* means that error.

| call | a copy comes a minute late | its node is cut off, or has just started | its stream was made again meanwhile |
|---|---|---|---|
| `CreateStream` | gets the first answer, and makes nothing | fails | the same as a late copy. The name is kept until most old replicas have heard |
| `DeleteStream` | gets the first answer, or refusal | fails | the change names the stream's id |
| `SplitShard`, `MergeShards` | gets the first answer. **So it does if there was no stream** | fails | the change names partitions, whose ids are never used again |
| `UpdateShardCount` | **changes nothing once an attempt has finished or been refused** | fails | **each turn names the stream's id** |
| retention, and changes of tags | gets the first answer. **So it does if that was a refusal** | fails | the change names the stream's id, and the settings that it was made from |
| `RegisterStreamConsumer`, `DeregisterStreamConsumer` | gets the first answer, or refusal | fails | the change names the stream's id |
| `PutRecord`, `PutRecords` | gets the first place, or `InternalFailure` if the receipt may have gone, **as after a forced seal or a restore** | needs the shard's majority | the records go to one stream, which the answer is about. A copy is stored in the new one, which lacks them |
| `GetShardIterator`, `SubscribeToShard` | changes nothing | needs the shard's leader, confirmed. "Not found" needs the metadata group. **A child that is not published is found through its parent** | the shard is checked against the stream's id. An old sequence number is refused |
| `GetRecords` | changes nothing | the same | an iterator names a partition, and so has expired |
| `ListShards`, `DescribeStream` | changes nothing | fails, unless an open shard of the stream answers the node. **No list has a hole among its ids** | a page's token has the time of creation, and is refused. `ExclusiveStartShardId` has nothing to tell by |
| `DescribeStreamSummary` | changes nothing | fails, unless an open shard answers | is of the stream that there is |
| `ListStreams`, lists of tags and consumers, `DescribeStreamConsumer` | changes nothing | fails | is of the stream that there is. A consumer's ARN has its time |

**"A node left the cluster just as this was asked"** reached SDKs as `ResourceNotFoundException`. It is now `ServiceUnavailable`.

What no rule here covers:
- A call whose every attempt went unanswered may still be made later, as any change in doubt may.
- The metadata group remembers 8,192 changes. A copy that comes after more is a new call.
- While the metadata group is down, a node that an open shard answers lists from its own map, which may lack the last change.
- A `SplitShard` sets its edge first. So even a refused one can move an edge of a closed shard, by under 2⁶⁴ keys.

## Costs

A request is charged for its body. These took far more than that.

| what | now |
|---|---|
| Aggregates, of up to 262,144 records | [counted first, and sent in parts](bugs/kinesis-writes-outlived-their-room.md) |
| 8 MiB of empty records, which decoded to four times that before they were counted | decoding stops after 500 |
| An error that repeated up to 8 MiB of its request, and waited for its reader uncharged | a message has 2 KiB. `test_an_error_does_not_repeat_a_large_request` |
| `ListStreams`, and a read of a shard that the map does not know. Each holds a whole list, and was charged 1 MiB | a caller has one at a time |

Two are still charged too little, by a bounded factor. A description is charged 1 MiB, and holds all of its stream's partitions that are not in pages.
An answer to `GetRecords` is charged 2 MiB, and in JSON can take three times that if its keys are all control characters.
