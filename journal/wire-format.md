# The wire format: postcard, and by hand for what every record pays

*Written afterwards, from the history and from other entries. No two codecs were ever timed against each other.*

## The problem

Nodes, clients and disks exchange a few hundred kinds of struct and variant, nearly all of them rare. Three things are not rare: a record, its batch
and its ack. A gateway's batch for one partition is [often a single record](the-write-path.md), so all three are paid for each reading.

## What was chosen

The first commit (`7c69e06`) already had both halves.

- **Structures are [postcard](https://postcard.jamesmunns.com/wire-format),** derived with serde, on the wire and on disk alike. It has varints, no tags and no names.
  A frame is a length, a CRC-32C and one such value.
- **A record is encoded by hand, once,** and keeps those bytes from the producer's buffer to the reader's.

That commit records no comparison. The one alternative that was ruled out on record is the `raft` crate's own protobuf messages: its version of that library
[has an advisory](raft-library.md), so Raft's messages are our own types, and that parser sees no foreign bytes. Hindsight adds these:

| | for | against |
|---|---|---|
| postcard | The Rust types are the schema. [The fuzzer](hostile-requests.md#the-fuzzer) and [the golden files](versions.md#golden-files) find every variant through serde | It is positional, so a struct can never gain a field. A client in another language has no schema to compile |
| protobuf | Old builds skip new fields | A second set of types, and a tag for each field. Skipping a field is not safe in a replicated log anyway |
| all by hand, as Kafka's is | The fewest bytes | Hundreds of decoders to get right |

## What has moved out of serde, and why

| | commit | |
|---|---|---|
| Large blocks, batches and pages are sent from where they lie | `df092e8` | The encoder refers to long byte strings instead of copying them. The bytes on the wire are the same |
| An entry node copies batches, still encoded, and a leader answers them together | `ecf051b` | At 1.5 million records a second, delivery p99 went from 270 to 885 ms to 58 to 91, and network bytes for each saved byte from 12.0 to 10.5. [That run](the-write-path.md#how-batches-are-relayed-and-acknowledged) had other changes too |
| A batch's numbers are written and read by hand | `c6c5cc5` | It came with the client's prefetching, and was not timed alone |
| Acks stay encoded from the leader to the client | `0b21b1d` | The usual ack is five varints, and any other status is postcard behind a zero. The entry node only sorts them by connection |

The gain that was measured came from not decoding at all on the way, and not from a quicker decoder. The hand-written varints are postcard's own, so the two
mix in one message.

## What it cost

Until [cluster versions](versions.md), a new field anywhere meant that no older node, client or folder could be used. Now it means a new variant beside the old one.
A record's byte of flags is full: headers, times, nulls and slot offsets took the last bits (`852ce4c`).
