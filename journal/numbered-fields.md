# Numbered fields: a list at the end of each struct

**The problem.** Postcard is positional, so a stored struct could never gain a field. Each release found another way round that:

- The map had four sections, each named after the release that added it.
- Partition 0 among the given-up objects meant that more fields followed, and so did three high bits of a stamp.
- A count of 254 replicas meant that more settings followed, and a Kafka group's maker of 2³² − 1 that its rights did.
- A shard's snapshot had five optional parts, and took any decoding error for its end. One slip would have dropped every transaction in silence.

Six changes were each about to need another such trick.

## Options

Measured on 10,000 structs of 20 fields that stand for the map's sealed partitions, which are most of a large map. Each time is the best of 60, on a busy machine.

| encoding | bytes each | encode, ms | decode, ms |
|---|--:|--:|--:|
| postcard, as before | 103 | 1.7 | 2.9 |
| **postcard, then a list of numbered fields** | **104** | **1.7** | **3.8** |
| the same, with all 20 fields in the list | 144 | 3.5 | 5.4 |
| prost 0.14 | 131 | 2.5 | 4.4 |
| minicbor 2.3, as maps | 151 | 5.1 | 4.9 |

None is slow enough to matter, so the choice went by what else had to be written.

| option | verdict |
|---|---|
| prost | It has no generic maps, sets, durations or enums with data. Some 150 types would each need a twin and two conversions, and the map would be copied to be saved |
| minicbor | It derives on the real types, but all of them need it beside serde, which the wire keeps. Every old type needs a frozen twin. The golden files and the fuzzer find types through serde, and would see none of it |
| A numbered envelope around the top-level values only | A field in a group, a partition's entry or a credential would still need a side table |
| **A list at the end of each struct** | Chosen. One derive macro and 200 lines. Old data is the same struct without its list, so almost nothing needs a frozen twin |

That the old forms still decode was shown by the golden files: traced without the lists, every line of versions 1 to 5 stayed as it was.

The map's four sections are now plain fields, and only their readers are left, in modules named `legacy`. A crate of that name was not made: the old sections hold today's types, so it would have had to copy them all, or be imported in a circle.

## Telling old data from new

A nested struct cannot look ahead through serde, so it cannot mark itself. The whole entry or snapshot is marked instead, by a varint that no encoder writes, and a thread-local carries that to the structs within.
A wrapping `Deserializer` would do without the thread-local, in several hundred lines of forwarding.

**The trap** is a struct that is also stored without a mark, in a note or a partition's log. Deriving `Numbered` for it would make old folders unreadable. The golden check refuses that.
Two more places hash or measure encodings, and replay must get the same numbers: a stream's settings keep their old bytes in a digest while no numbered field is set, and a Kafka group's requests stay positional.

## An unknown field

| option | verdict |
|---|---|
| Refuse it | Every old client would fail on a stream's settings once a new one was set, so adding a field would still need a stop |
| Keep its bytes, as protobuf does | Every struct needs a hidden field. And a node that keeps a field without obeying it is just as wrong |
| **Skip it** | Chosen. A field is left out while it has its default, and is set only from the cluster version that brings it. So only clients meet unknown ones |

A known field's value is decoded in place, and not from a slice of its length. A slice was the first idea, but would have escaped the step counter that bounds what a hostile frame can allocate.
A check that numbers rise was written and removed: it protected nothing, and would have made the fuzzer's settings nearly all malformed.

## Drafts

Version 6 may change until it is released, and converting each state of it to the next would be work for data that nobody keeps. So a folder, an object and a greeting carry a draft number, and any other is refused.
In the manifest it is the last two bytes before the checksum, where a build finds it whatever else has moved. In an object it took the upper half of the format version, which was always zero.
Clients are refused too, since the wire may change between drafts.
