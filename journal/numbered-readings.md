# Numbered readings through Kafka's API

## The problem

Real gateways use Kafka's clients, and only native producers had `key_seq`. In a trial, 1,000 vans moved between two franz-go gateways and resent 20 readings each.
120,000 readings became 140,000 records. Now they become 120,000.

## A repeat leaves a hole

Kafka's answer has one offset and one error for a whole batch, and a client counts its records' offsets on from there.

| option | why not |
|---|---|
| drop the repeat, and close up | The batch's later records would be told other records' offsets |
| refuse a batch that has a repeat | Resends are the usual case, and would fail other vans' readings |
| store a record that every reader must filter out | Five kinds of reader would need to know |
| **use up the offset** | Chosen. Kafka's consumers know such holes from compaction, and blocks could already hold them |

A hole uses up a native offset too, so a slot offset is still never above its native one. Searches and jumps rest on that.

### Holes at the end

Nodes send readers nothing for a hole. A later record shows it, but a consumer behind a slot's last holes would show lag for ever, and `--until-end` tools would hang.
Putting holes in pages would have changed blocks' parcels, sorted runs and objects. Every fetch already asks the leader for the slot's end, with the partition's native end of that moment.
So the [cursor](../crates/client/src/machine/slots/cursor.rs) moves to that end once its walk has passed the native one. It keeps one end until then: the latest of a busy partition is always ahead of a quiet slot's walk, which hears of progress every 250 ms.

A gap used to cost a new search and a new subscription. It now extends the cursor. A consumer that ignores the empty batch is woken for it twice a second at most.

## A key's first reading

Any number may begin a key. If a client's first batch fails and its second is stored, the retry of the first is below the key's first number, and is refused for good. Idempotent producers' sequence numbers mostly prevent that. Others have nothing.

| option | why not |
|---|---|
| one batch at a time for each connection and slot | It costs every batch a round trip, for a case that arises once in a van's life |
| refuse all of a connection's batches until the failed one is back | A retry can be cut anew, or never come. The gateway does this for three libraries, and needs their exact records for it |
| one flag for the batch, as native producers have | A known van behind a failure would keep an unrelated new van out |
| the leader remembers refused first readings | A batch can fail before it gets there, and leaders change |
| **the writer remembers each key's lowest failed number, and marks later records** | Chosen. It is [in a state machine](../crates/client/src/machine/unsaved.rs), and costs nothing until something fails |

Marks are set each time a batch is sent. One that was in flight behind the failed batch is refused as out of order anyway, and is then sent again.

## Joined batches

The writer joins batches without a producer id, from any clients. One's gap must not fail the others. Never joining numbered batches would allow five a round trip for a slot.
Taking the numbers back, as after a lapsed lease, could double the other records, since an earlier copy may still be stored once the gap is filled.
So the guilty batch is cut out, and the rest keep their first sequence number. The slot then takes at most one of the two forms.

## Smaller choices

- A gap is retried for 3 s, by connection, key and expected number. So a van that is stuck holds up its gateway's slot once, and not at each reading.
- If every record of a batch is numbered and keys never expire, the row does not guess that it "may be stored". The key table knows.
- The header is not stored when a fetch would put it back as it was. That saves about 14 bytes a record before compression.
- The setting is a tag, like the gateway's other configs. A new field would have broken the positional settings of topics that were made again.
- A numbered record outside its key's own slot is refused, since a split hands keys on by their hashes.

## Wrong guesses

The first script for first readings killed the leader, and never reached its mark: the simulator's failover took under the batches' 30 ms. It pauses the leader now.
The checker called a resent batch "stored twice", since without an id it takes new offsets. It now demands that those are holes.
I expected clients to show the refusal's message. Java does, and tells the named record from the others. franz-go and confluent-kafka gave only `INVALID_RECORD`.
`tidelog dump` took every offset for a record, and called an intact file with holes damaged.

## Searches

The random search was run with a topic and resending gateways in every seed: the three chances in `sim/src/random/topic.rs` were 1, 1 and 0.8.
Ten of its first 279 seeds panicked. In the one that was traced, nodes posed as an older build, whose flat blocks can have no holes. The workload now waits for the migration, and that panic has not come back.
A second run was cut off after four minutes, with one failure. In seed 493 at 66676842, every disk is put back from a backup, and two partitions are sealed by force where the checker allows no cause. [The checker was wrong](bugs/a-backup-of-a-folder-in-doubt.md).

## What is left

- A failed first reading is known only to the node that failed it. A client without idempotence that moves and reorders can still have it refused.
  No node can prevent that. If the first node dies before it passes reading 1 on, the others see just what they would of a van that begins at 2, which they must store. To store 1 afterwards would reorder the key.
  Only the client knows, so it would take a header like the native `may_be_first`.
  Idempotence does not help Sarama, which fails a batch and goes on in a new epoch. [The audit has seen that](a-starved-audit.md#a-vans-reading-4-in-the-place-of-0).
- Java's batch of over 3.5 MiB without an id is stored in pieces, and a gap refuses only its piece.
