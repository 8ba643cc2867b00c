# The Kinesis API is a client, with no rights of its own

## The problem

Programs written for Kinesis should work by changing their endpoint. Kinesis has the same model as we do (hash ranges,
closed parents, children), so most of it is only translation. Four things were not.

## Who checks rights

- **Check in the front end, and talk to the cluster as a node.** That is a second copy of the rules, and a mistake in it
  gives away everything. Not built.
- **Check the signature only, and then connect as the caller.** Chosen. A node can work out any credential's secret,
  which SigV4 needs anyway. The node then treats the front end like any client, revocation included.

This showed a gap in our own protocol: a write that was denied came back as `Invalid`, the same as a malformed one. It
now has an answer of its own. The price is a few connections for each active credential, of which 64 are kept.

A signature is checked by signing the request again. At first `aws-sigv4` did all of that, [until it panicked](hostile-requests.md).

## Reading without a reader

- **One of the client's readers for each `GetRecords`.** It dials, resolves the name, walks the lineage, and reads ahead
  into the children, all to be thrown away.
- **Keep readers between requests, by iterator.** A consumer behind a load balancer would leave one on every node, each
  with a full buffer.
- **One short subscription on a shared connection.** Chosen, and the only one built. An iterator is just a stream, a
  partition and an offset.

Each request first asks the leader where the partition ends. That costs a round trip to the followers. Without it, a
follower that is behind would say "nothing more, 0 ms behind", and programs stop on that. `AT_TIMESTAMP` bisects with
reads of one record, so storage needs no index by time.

Finding one shard used to mean asking the metadata group for the whole lineage. `Request::Partition` was added so that
reading asks it nothing.

## Sequence numbers

The bare offset rises for each key through reshards, but has two faults. Two shards share numbers, so one given with the
wrong shard is silently accepted. And a shard's `StartingSequenceNumber` would be its first record's, which a client that
reads *after* it would skip. So a number is the offset, a digit for "the record" or "the gap before it", and the partition.

## A saved record with no offset

When a receipt is lost, the producer learns that its record is saved, but not where. Kinesis must answer with a number.

- **Fail the record.** The SDK would send it again, and we would have made a duplicate out of a success.
- **Search for it.** That needs the right to consume, and cannot tell two equal records apart.
- **Answer with the gap at the shard's present end.** Chosen. The writer's numbers still rise, which is what they are
  mostly used for. Reading *at* that number misses the record, and the guide says so.

That was a wrong answer, and [has since been replaced](bugs/kinesis-named-the-wrong-record.md#no-number-is-guessed).

## What was seen

boto3 and the AWS CLI passed the 21 tests on their first run, which proves less than it seems: the server and the tests
had one author, and there was no real Kinesis to compare with. The CBOR test uses our own reading of the format, in which
a time is milliseconds under tag 1. So the Java SDK (2.29.52), which speaks CBOR by default, was run by hand over TLS with
SigV4. It made a stream, wrote, split, read to the children, and read back from a record's own timestamp.

Throughput through this API has not been measured.
