# What AWS's own clients needed

## The problem

The Kinesis API had been tested with boto3 alone, and the README said that any client worked. An independent audit ran the
others. None that needs HTTP/2 connected. The KCL stopped for good at the first roll. The KPL split keys between shards, and
doubled 349 of 40,000 records (the audit's figure).

## The KPL split keys

We put a logging proxy between the KPL and a node. It sends a key's records in three ways: with no hash until it has listed
the shards, alone with the key's MD5 as `ExplicitHashKey`, and in aggregates under the key `a` with another key's MD5. All
three meet only if the stream hashes with MD5. On one that hashes with XXH3, 146 of 200 keys were in several shards.

- **Hash with MD5 for all Kinesis writes.** Then native writers of the same key would go elsewhere.
- **Refuse every `ExplicitHashKey` that is not the key's own.** That refuses every aggregate, and Kinesis allows it.
- **Refuse `ExplicitHashKey` on a stream that does not hash with MD5.** Chosen. The KPL then fails with our message.

A native record with both a key and a hash is refused everywhere, unless its writer sets `may_split_key`.

## The KPL doubles records

It predicts each aggregated record's shard. If the answer names another, and that is not in its list of shards, it cannot
tell whether the record lies in that shard's range, so it sends it again. A child is never in its list at first. With no
reshard, it sent nothing again in 10,000 records. With six, it sent 164 of 46,900 again, and the KCL read 128 twice. The other
36 had landed in the wrong half of a split, where the KCL drops them. With aggregation off it predicts nothing, and doubled none.

- **Answer with the parent's id.** The KPL would never list the shards again, and after a split the KCL would drop the
  misplaced records that nobody had sent again. That loses data.
- **Answer with the child's id and store nothing.** It is right only if the KPL does send them again, which we cannot know.
- **Hide rolls, by making one shard of a whole chain.** That would spare the most frequent case, and the KCL's as well. Every
  operation would have to walk the chain, and a shard's id would have to outlive its first partition. Not built.
- **Say so, and name the setting.** Chosen.

## The KCL and rolls

It takes an only child for a merge's, and throws unless two parents are named. It then checks that both or neither have
leases. Naming the parent twice passes both checks. Only `ChildShards` does so: `ListShards` needs no such thing.

## Edges

Kinesis's hashes have 128 bits and ours 64, so a key that a program aimed at the last hash of a shard landed in the next.

- **Round the other way.** Then the first key of the next shard is misplaced instead.
- **Work the edge out from the hash alone.** Kinesis multiplies a rounded width, so the edge at 1/3 is not the one at 2/6.
- **Keep what is needed in the stream.** Chosen: its first number of shards, and the low bits of each `SplitShard`. The id of
  its first partition is there too, which gives `shardId-000000000000`.

## Enhanced fan-out

- **Keep no consumers, and say that every name exists.** Enough for the KCL, and untrue for whoever lists them.
- **Keep them in the stream's settings.** Two registrations at once could lose one, and the KCL takes "not found" for the end
  of its shard.
- **A change of their own in the map.** Chosen.

A subscription is `GetRecords` in a loop, with a short subscription at a replica to know when to ask again. So it has no
reading code of its own, and `MillisBehindLatest` means the same. The price is a confirmed leader for each event, and 50 ms
between events to bound that.

## What was seen

`scripts/test-kinesis-clients` runs them all at once, over plain HTTP/2 and TLS, through two splits, two merges and two rolls.
The script changes four of the KCL's timers that concern only DynamoDB, so that a busy machine costs it no lease. It
also passed with `KCL_DEFAULTS=1`, in 148 s instead of 121. Flink has not been run.
