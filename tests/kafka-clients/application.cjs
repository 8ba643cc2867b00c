// The audit's application of KafkaJS. audit/drivers/README.md says how it is used.

const { Kafka, Partitioners, logLevel } = require("kafkajs");
const readline = require("readline");

const say = (line) => console.log(JSON.stringify(line));

// An answer tells only where each slot's batch begins. So each message notes the slot of its latest try.
function createPartitioner() {
  const choose = Partitioners.DefaultPartitioner();
  return (choice) => (choice.message.slot = choose(choice));
}

async function open({ producer: clientId, timeout_ms, is_idempotent = true }) {
  const timeout = timeout_ms ? { requestTimeout: timeout_ms } : {};
  const kafka = new Kafka({ clientId, brokers: process.argv[2].split(","), logLevel: logLevel.NOTHING, ...timeout });
  const producer = kafka.producer({ idempotent: is_idempotent, createPartitioner });
  for (;;) {
    try {
      await producer.connect();
      return producer;
    } catch (error) {
      console.error(clientId, `${error}`);
    }
  }
}

async function send(producer, records) {
  const numbered = (it) => (it.key_seq ? { partition: it.slot, headers: { key_seq: it.key_seq } } : {});
  const messages = records.map((it) => ({ ...it, ...numbered(it), value: Buffer.from(it.value, "hex") }));
  const topics = [...new Set(messages.map((it) => it.topic))];
  const topicMessages = topics.map((topic) => ({ topic, messages: messages.filter((it) => it.topic === topic) }));
  try {
    const answers = await (await producer).sendBatch({ topicMessages });
    const next = new Map(answers.map((it) => [`${it.topicName} ${it.partition}`, +it.baseOffset]));
    for (const { id, topic, slot } of messages) {
      const offset = next.get(`${topic} ${slot}`) ?? -1;
      say({ id, slot, offset });
      if (offset >= 0) next.set(`${topic} ${slot}`, offset + 1);
    }
  } catch (error) {
    messages.forEach(({ id }) => say({ id, error: `${error}` }));
  }
}

const producers = {};
say({ note: "ready" });
readline
  .createInterface({ input: process.stdin })
  .on("line", (line) => {
    const order = JSON.parse(line);
    producers[order.producer] ??= open(order);
    if (order.records) send(producers[order.producer], order.records);
  })
  .on("close", () => process.exit(0));
