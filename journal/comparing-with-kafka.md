# Comparing every answer with Apache Kafka's

**The problem.** Seven bugs in the Kafka gateway came from other projects' reports. Each was a request that no client in our tests sends with its defaults. More clients would only have found the next few.

| option | outcome |
|---|---|
| Assert what Kafka's documents say | Not built. The bugs came from our reading of those |
| Record Kafka's answers once | Not built. It saves 7 s of starting a broker, but each new case needs the broker anyway |
| Encode with the `kafka-protocol` crate | Not built. The gateway uses it, so a mistake in it would cancel out |
| **A live broker, and a codec driven by the schemas in Kafka's jar** | Chosen. The codec is 130 lines, and knows every version of every request |

A case is a function that talks to one system. It is played against both, at each version that tidelog advertises, and the transcripts are compared.
The list of allowed differences is [the tables in the manual](../docs/kafka-differences.md#every-answer-that-differs), so there is no second list to drift. A row that no longer occurs fails the test too.
The 27 requests take about 80 s on three busy cores.

## What it found beyond those seven

| request | what was wrong |
|---|---|
| `DeleteTopics` | Given a name and another topic's id, it deleted by the name |
| `OffsetFetch` | A forbidden topic had "no offset" |
| `ListOffsets` | A request with more entries than the topic has slots failed the good ones too. A node that had not heard of a topic's namesake answered a client that had |
| `Fetch` | A first answer had only some of its slots. One unknown slot left the others empty |
| `CreateTopics`, `IncrementalAlterConfigs` | Nonsense values were accepted, and a space was not. Of two entries for one topic, either might win. Lists could not be appended to |
| `CreatePartitions`, `OffsetDelete`, `DescribeCluster` | They never looked at the topic, the slot, or the kind of endpoint |
| `OffsetCommit` | Its limit on metadata counted bytes, where Kafka's counts characters |
| several | Empty strings for nulls, and missing ids and types |

Kafka 4.4.0 never answers a `Produce` whose records are null, so that case is left out.

## What it does not show

It has no faults, and one broker. Its clients name themselves as Java or as nothing that tidelog knows, so the rules for other libraries are left to their own tests.
A fetch that takes over half a second is asked again, up to ten times, since a node may then answer without a slow leader.
