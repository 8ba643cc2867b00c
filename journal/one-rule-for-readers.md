# One rule for readers, and one for deleting

## The problem

Twelve of a sample of 80 bugs came where readers, retention and compaction disagreed about which offsets count. Three readers each screened transactions in their own way, and each left kept readings out at another place:

| reader | how it remembered outcomes | when it judged |
|---|---|---|
| native, groups and exports | markers that had arrived, by slot and transaction | as a page was handed out |
| Kafka's | lists of undecided and of aborted transactions, in each cursor | each time that a fetch's records were walked |
| Kinesis's | a map for one request | after the request had read its pages |

## The rule

`Screen::pass` takes records and the ledger's word. It gives those that count, and says where it has stopped and why. Each reader keeps only its own way of waiting: a leg holds its feed, a cursor keeps the later records apart, and a Kinesis request ends early.

| option for Kafka's cursor | |
|---|---|
| Keep raw pages, and share only a test of one record | Less to change. But the place reached, which is where the bugs were, would still be worked out twice |
| **Keep only given records, and the undecided ones apart** | Chosen. A fetch is then plain pages, and a cursor no longer scans them for what to pass. A transaction's records are copied twice, which was not timed |

**Slots' starts are not in it.** The first design hid records below a start from every reader. A running native or Kinesis reader would then skip records in silence, where today it gets them until their partition goes, and is told after that.
So a start only places a new reader, and puts a Kafka fetch out of range. Losses come in through the ledger, which says whose markers may be gone.

`native_kafka_and_kinesis_readers_get_the_same_records_from_every_offset` runs the real gateways. Three producers commit and abort, while a fourth resends and reshards. It then reads from every offset in all three ways, and compares with what committed.

## Deleting

[The list of deletions](what-can-delete.md) had one whose need the map did not check: a partition that has a range's only tables. The controller alone worked that out, from an older map.
`Needed` now lives in the map, and an expiry carries the two facts that only the controller has: which heirs have taken a record, and what goes only on request. The map works the need out again as it applies the entry.

The other deletions were left as they are. Each is checked when it is applied already, by what it replaces. Those on nodes and in the store depend on a disk or a catalogue, which no map can see.
