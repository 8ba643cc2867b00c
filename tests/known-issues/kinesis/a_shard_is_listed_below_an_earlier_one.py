"""A consumer finds new shards by ListShards after the highest id that it has seen. With `control` the reshards are made one at a time."""
from kinesis_lib import *

N = 64
cluster = Cluster(5)
admin, watcher, lines = cluster.kinesis(0), cluster.kinesis(1), []
for round in range(4 if IS_CONTROL else 25):
    name, seen, is_over = f"s{round}", set(), False
    admin.create_stream(StreamName=name, ShardCount=N)
    ids = lambda client, **more: {it["ShardId"] for it in client.list_shards(StreamName=name, **more)["Shards"]}
    seen |= ids(watcher)

    def watch():
        while not is_over:
            seen.update(ids(watcher, ExclusiveStartShardId=max(seen)))

    (thread := threading.Thread(target=watch)).start()
    if IS_CONTROL:
        for shard in open_shards(admin, name):
            edges = shard["HashKeyRange"]
            admin.split_shard(StreamName=name, ShardToSplit=shard["ShardId"], NewStartingHashKey=str((int(edges["StartingHashKey"]) + int(edges["EndingHashKey"]) + 1) // 2))
    else:
        admin.update_shard_count(StreamName=name, TargetShardCount=2 * N, ScalingType="UNIFORM_SCALING")
    put = admin.put_records(StreamName=name, Records=[{"PartitionKey": f"van-{n}", "Data": b"x"} for n in range(500)])
    need(put["FailedRecordCount"] == 0, "a put failed")
    time.sleep(1)
    is_over = True
    thread.join()
    seen.update(ids(watcher, ExclusiveStartShardId=max(seen)))
    got = sum(len(read_shard(watcher, watcher.get_shard_iterator(StreamName=name, ShardId=it, ShardIteratorType="TRIM_HORIZON")["ShardIterator"])) for it in seen)
    print(f"{name}: never listed {sorted(it[-3:] for it in ids(admin) - seen)}, read {got} of 500", flush=True)
    lines.append(got)
    admin.delete_stream(StreamName=name)
    if got < 500:
        break
verdict(min(lines) < 500, f"in {sum(it < 500 for it in lines)} of {len(lines)} rounds the consumer never found some shards. It read {lines} of 500 records")
