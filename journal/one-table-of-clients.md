# One table of Kafka's client libraries, and a typed header

**The problem.** At cec5bfce a review counted 51 files that named a client library, 13 of them outside the gateway, with two enums for it. The library and eleven other hints lay in spare bits of
the producer id and the sequence. One hint took the place of the epoch, and another that of the connection. Nine kinds of request were spelt as a batch's first number, with their arguments in made-up records.
A fix for late batches needed one more field, and there was no honest place for it.

## The header

| option | verdict |
|---|---|
| More bits in the id | They were nearly used up, and each reader had to know which fields shared some |
| Claims and looks as `Request`s, as for a slot's end | Not built. They must follow reshards, see entries in flight, and be answered after a commit. That is the write path, so the client's queues and the leader's drafts would each have needed a second copy |
| **`Batch::slot`, a typed header whose task is `Append` or `Call`** | Chosen. The id and the number are plain values again. No stored format changed |

Calls still travel in `Produce` frames, a claim's keys are still encoded as records, and the answer is still the ack's offset. A slot's old ends were told as one list, and are now told one by one, highest first.
The header is encoded by postcard. By count, it adds 17 to about 30 bytes to a Kafka batch between gateway and leader, and none to a native one. Its cost in time was not measured.

## The table

A leader must judge, since only it has the rows. But its conditions on a name came to seven [habits](../crates/protocol/src/wire/slots/habits.rs), which fit in a byte.
The gateway's own conditions are further rows of [the same table](../crates/kafka/src/clients/table.rs). A row is a fact, with the libraries of which it is true. A struct for each library would have had about 150 cells, nearly all false.
This saves no lines. It makes a new library one word in some rows, and a rule's reason readable where the rule is.

Left outside the table: telling libraries apart, two facts of single versions (both in `clients/software.rs`), and the state that KafkaJS and Sarama need.
The simulator and the replica's tests spell out their own sets of habits, since they cannot depend on the gateway.

## The comparison

Commit 6f475466 has a copy of the old rules beside the new, and the next commit deletes both the copy and the comparison. For each of six libraries, 10,000 seeds sent 60 batches:
retries, other times, other cuts, reused and skipped numbers, new epochs and connections, jumps, and every hint at random. The answers, the entries' bytes and the tables' bytes were equal for all 3.6 million.

| answer | batches |
|---|--:|
| stored | 1,738,700 |
| behind | 618,475 |
| a repeat | 567,744 |
| out of order | 460,372 |
| may be stored | 148,782 |
| stale epoch | 48,792 |
| contested | 13,651 |
| stored in part | 3,484 |

A second test flipped each of the 42 cells, and required a difference. **At first it found none for `OvertakesItself`:** the old copy still called a helper that had already been changed, so the comparison had passed without testing that row.
With that mended, all 42 show. The gateway's own rows were not compared so. Each replaced one comparison with a name, and the real clients' tests cover them.

`no_other_crate_names_a_client_library` keeps the names in their crate, in comments and tests too.

## One run that failed

Of 21 earlier reproductions of producers' bugs, one failed afterwards, at a load average of about 100: in one of 20 kills, two KafkaJS tasks' first sends were called probably stored. Nothing was lost or doubled.
That check allows the error for any send but a task's first, which it expects to end in the second before the kill. It did not come again in 51 kills, nor in 52 of cec5bfce, and in those no first send was open at the kill.
With the kill moved forward so that some were, cec5bfce failed in the same way. So a stalled client is the likely cause, but the failed run did not record it.
