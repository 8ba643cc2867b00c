# Requests that come after their clients have given them up

A client times out, closes its socket, asks again elsewhere and goes on. Its kernel still has the first request, and delivers it when the cut ends.
The hang-up follows only once that has been acknowledged. A proxy can hold both for any time. Kafka's requests have no id, so the late one is the same bytes as a new one.

The rule is that **a request which may be late changes nothing newer than itself.** The node needs a moment at which the client was provably still waiting.

## Two proofs

| proof | holds against | costs a live client |
|---|---|---|
| **Its socket takes a byte.** The node sends the first byte of the answer, which is always zero, and waits until the send queue is empty. A closed socket answers with a reset | any cut, pause or crash, if the client has closed its socket. librdkafka's administrator keeps it open after a call's own timeout | a round trip. Linux delays the ack of one small segment by 40 ms, but not of two, so a request of up to 512 bytes gets two zeros |
| **It has been answered since.** A request's date is its connection's last answer before it was read. A refusal gives the retry a later date | proxies too | a refusal |

Transactions are dated by tickets, which the coordinator compares. Topics are dated by the index of the node's map, and each node notes in memory when it saw a stream made, deleted, trimmed or given a retention. No format has changed.

## What clients do with a refusal

This is from their sources: Java 4.4, librdkafka 2.16, franz-go 1.22, Sarama 1.62, KafkaJS 2.2, kafka-python 3.0 and aiokafka 0.15.

| refusal | retried by | given to the caller by |
|---|---|---|
| `DeleteTopics`, `NOT_CONTROLLER` | Java, franz-go (by the first topic's code, so all are refused together), Sarama, KafkaJS, kafka-python (once) | librdkafka, aiokafka |
| `DeleteRecords`, `NOT_LEADER_OR_FOLLOWER` | Java, franz-go, Sarama, kafka-python | librdkafka, aiokafka. KafkaJS was not followed to the end |
| configs, `NOT_CONTROLLER` | Java, KafkaJS | all others |
| `DeleteGroups`, `OffsetDelete`, `COORDINATOR_LOAD_IN_PROGRESS` | Java, franz-go, Sarama | all others |
| transactions, `COORDINATOR_LOAD_IN_PROGRESS` | all, and before the producer's next step. Sarama dials again to retry `InitProducerId` | KafkaJS, for `EndTxn`, `AddOffsetsToTxn` and offsets. It [is not given it](bugs/kafkajs-was-refused-after-a-pause.md) |

So the plain rule, to refuse whatever is newer than the connection's date, cannot be had for administrators. librdkafka makes a topic on one connection and deletes it on another that has rested, and never retries.
They are refused only where the same call has been carried out since, which is what a client that went on leaves behind.

## Every call

The tests are in `test_late_requests.py`. *Held* means by a proxy, with its hang-up.
KafkaJS's `OffsetCommit` and its administrator's calls [take no proof](bugs/the-start-of-an-answer-crashed-kafkajs.md), so for them a cut is as *held*.

| call | after a cut | held |
|---|---|---|
| `DeleteTopics` | dropped | refused if the name was deleted since, or for a client that retries, made since. On a connection without any answer, if the topic has ever been made again |
| `DeleteRecords` to the end | dropped | refused if that slot was trimmed since. **Otherwise it takes what has been saved meanwhile** |
| `DeleteRecords` to an offset | dropped | it deletes what it meant to. A namesake's offsets are higher |
| configs | dropped | refused if it shortens the retention to one that was set since, if its client is librdkafka or Java. The others spread such calls and never retry, or cannot be told from those that do. **Any other is carried out** |
| `CreateTopics` | dropped | **it can bring back a deleted topic, empty** |
| `DeleteGroups`, `OffsetDelete` | dropped | refused if this node has carried out the same call since. **Otherwise they delete what has been committed meanwhile,** unless the group has members |
| `InitProducerId`, `AddPartitionsToTxn`, `AddOffsetsToTxn`, `EndTxn` | refused | refused |
| `TxnOffsetCommit` | refused | refused |
| KafkaJS's `EndTxn` and `AddOffsetsToTxn` | carried out while its socket is open. Its producer never goes on after an unanswered end | the same |
| those of an older Sarama with a `client.id` of its own | dropped | refused, **unless no addition has come on its connection** |
| `OffsetCommit` (`test_late_commits.py`) | dropped | refused, if another connection has committed since its own last did. **Not if it is its connection's first, or librdkafka's without a member.** That of a librdkafka member is refused only if it lowers an offset, **and not if it comes after an earlier one's refusal** |
| `Produce` | [its own rules](../docs/internals/kafka-internals.md) | the same |
| `JoinGroup`, `SyncGroup`, heartbeats, `LeaveGroup` | they name a member, and at worst cost a rebalance. [The simulator](gateways-in-the-simulator.md) later showed the exception: a static member's first join | the same |

A held request behind another that is released earlier takes that one's answer for its date. Transactions go only by their own answers, so that touches only topics.

## The other APIs

All attempts at one native or Kinesis change have one nonce, so a late one does nothing once another has been answered. What is left is a call that was never answered, and was then made afresh.
`test_late_commands.py` holds those back. The rest of this table is from reading, or from the tests in [the Kinesis table](every-call-kinesis.md).

| call | held, after it was made afresh |
|---|---|
| `stream delete` | it names the stream's id, and does nothing |
| `stream configure` | it names the settings that it read, and from version 5 [their revision](bugs/a-late-command-undid-later-work.md) |
| `group reset`, `group delete` | from version 5 they have a date, and do nothing if the group has changed since |
| reshards, forced seals, `group skip` | they name a partition or a record |
| `stream create`, drains | they are carried out. The first can bring back an empty stream |
| a `POST`, Kinesis's puts | a line with a `key_seq` is dropped as a repeat. Any other record is stored, perhaps in a namesake |
| Kinesis's changes and deletions | they are refused if they are signed before the stream was made or last changed |
| Kinesis's `CreateStream` | **it can bring back an empty stream** |

At first only `DeleteStream` was judged, since the map dated only a stream's making. A held `DecreaseStreamRetentionPeriod` then undid a later increase. The map now dates each change that someone asked for.

| how to date a change | result |
|---|---|
| The gateway writes the date, in a step of its own | Not built. A native `stream configure` would leave none |
| The controller logs a second entry beside each change | Not built. Every change would take two |
| One date for each setting | Not built. A refusal costs a live client only one retry, so one date is enough |
| Each change carries the controller's time, and a reshard has its seal's | Chosen. Autoscaling is left out, or slow clocks would be refused for nobody's change |

A refusal used to be remembered by its stream and its lag. Two different calls that are held together have the same lag, so the second would have passed for a retry of the first. It is now remembered by its operation too.

## What was not built

- **A longer wait for the hang-up, or an immediate ack.** Either only narrows the window.
- **Refusing every destructive call once.** librdkafka's administrators could then delete nothing at the first try.
- **Refusing to trim or shorten a topic that was made again since.** It was built. One librdkafka client that made a topic again and then trimmed it was refused, since a slot's leader has a connection of its own.
- **Dating by clocks.** The gateway and the coordinator have different ones.
- **A ticket for each connection as it opens.** Its shard is not known until the request comes, and a proxy may dial late.
