# A native record's `key_seq` header was not checked

**Found by** an independent test of gateways.

**How it showed.** In a topic with `--key-seq-header`, a copied or posted record with that header was stored at each resend. Kafka's consumers got one number twice.

**Cause.** Only the Kafka gateway read the header.

**Fix.** The leader refuses a native record whose header is not its `key_seq`. That key's later numbers fail with it.

| rejected | why |
|---|---|
| The leader takes the number | The client would not know that the record has one. If it lost the ack of a refusal, it would call the record saved |
| The client takes it | It may have the old setting for any time, and records would be dropped as repeats after numbering was switched off |

**Cost.** The leader of such a topic reads each native record's headers. A program that sets only the header is now refused.

**Test.** `test_a_native_record_is_refused_if_its_header_is_not_its_key_seq`.

## Older producers

Release 0.3's producer withdraws every record in flight of a key that is refused. So this check also fails its sound records of that key, which that release's nodes stored. These were weighed by reading:

| option | why not |
|---|---|
| Pass over the one record, and say so in the ack | If that ack is lost, the producer calls a record without a number saved |
| Store the records before it first | Those behind it still fail |
| Do not check that release's producers | Their resends are doubled for Kafka's consumers again, in silence |
| Store the record without its header | It would be called saved, and come back changed |

That release's source shows that no other answer would do. It has three ways to hear that a record is refused while its producer goes on:

- `KeysRefused` names hashes, and withdraws every record of each that it has sent. `Invalid` does that for all hashes. The leader cannot limit how many those are.
- A `Committed` ack can pass over one record, but only as a fault of its `key_seq`. If that ack is lost and the partition seals, the producer is told only how far its numbers were used. It then calls a record without a `key_seq` saved.

So either sound records are refused, and truly reported so, or a refused one can be called saved. The first is the lesser fault.
