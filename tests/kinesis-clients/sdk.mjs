// The JavaScript SDK on its defaults.
//   write STREAM NAME          writes "NAME-KEY ROUND" for 50 keys, in rounds, until its input ends, and prints how many
//   poll|subscribe STREAM      prints every record, from the oldest on

import { createRequire } from "node:module";
import { setTimeout as sleep } from "node:timers/promises";

// Unlike `import`, this looks in NODE_PATH.
const { Kinesis } = createRequire(import.meta.url)("@aws-sdk/client-kinesis");

const [, , mode, StreamName, name] = process.argv;
const kinesis = new Kinesis();
const print = (records) => records.forEach(({ Data }) => console.log(Buffer.from(Data).toString()));

async function write() {
  let rounds = 0;
  for (process.stdin.resume(); !process.stdin.readableEnded; rounds++) {
    const keys = Array.from({ length: 50 }, (_, key) => `${name}-${key}`);
    const Records = keys.map((key) => ({ PartitionKey: key, Data: Buffer.from(`${key} ${rounds}`) }));
    const answer = await kinesis.putRecords({ StreamName, Records });
    if (answer.FailedRecordCount) throw new Error(JSON.stringify(answer.Records));
    await sleep(50);
  }
  console.log(rounds, 0);
}

/** Reads a shard to its end, and gives its children. */
async function poll(ShardId) {
  let { ShardIterator } = await kinesis.getShardIterator({ StreamName, ShardId, ShardIteratorType: "TRIM_HORIZON" });
  for (;;) {
    const answer = await kinesis.getRecords({ ShardIterator });
    print(answer.Records);
    ShardIterator = answer.NextShardIterator;
    if (!ShardIterator) return answer.ChildShards;
    await sleep(500);
  }
}

/** The same. It hangs up every few events, as it otherwise would only after five minutes. */
async function subscribe(ShardId, ConsumerARN) {
  for (let StartingPosition = { Type: "TRIM_HORIZON" }; ; ) {
    const hangUp = new AbortController();
    const request = { ConsumerARN, ShardId, StartingPosition };
    const { EventStream } = await kinesis.subscribeToShard(request, { abortSignal: hangUp.signal });
    let events = 0;
    for await (const { SubscribeToShardEvent: event } of EventStream) {
      print(event.Records);
      if (!event.ContinuationSequenceNumber) return event.ChildShards;
      StartingPosition = { Type: "AFTER_SEQUENCE_NUMBER", SequenceNumber: event.ContinuationSequenceNumber };
      if (++events == 20) break;
    }
    hangUp.abort();
  }
}

async function read(readShard) {
  const { StreamARN } = (await kinesis.describeStreamSummary({ StreamName })).StreamDescriptionSummary;
  const { Consumer } = await kinesis.registerStreamConsumer({ StreamARN, ConsumerName: mode });
  const finished = new Set();
  const follow = async ({ ShardId }) => {
    const children = await readShard(ShardId, Consumer.ConsumerARN);
    finished.add(ShardId);
    await Promise.all(children.filter((it) => it.ParentShards.every((id) => finished.has(id))).map(follow));
  };
  const { Shards } = await kinesis.listShards({ StreamName, ShardFilter: { Type: "AT_TRIM_HORIZON" } });
  await Promise.all(Shards.map(follow));
}

await (mode == "write" ? write() : read({ poll, subscribe }[mode]));
