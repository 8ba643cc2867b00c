# One rule for numbered readings

## The problem

A key's numbers had to rise by exactly one. Three trials on real processes showed what that does to real vans:

| trial | result |
|---|---|
| A new unit counted from 1 again | 500 readings were answered `saved`, and none was stored. Nothing counted them |
| One van of 100 skipped a number, through Kafka | All 999 readings sent with it were refused, and the van stayed refused |
| A backup was declared with a reading in doubt | Reading 2 was `unknown`, 3 jumped over it, and 2 was then `unknown` for good |

Each earlier fix had added a case: a flag that let a row jump once, another that said that it had, a leader's memory of the numbers before jumps, a producer's list of holes and of barred jumps, a second such list for Kafka, a flag in every batch, and a leader's memory of refusals.
They all guessed at one thing that only the van knows: whether it still has the missing reading.

## The rule

So the van says it. [A reading](../docs/numbered-readings.md) is delivered if its number is above its key's last and its predecessor is not. One that is early is refused, and any other is kept. Nothing that is acknowledged is dropped, except an exact repeat of the last value.

| not chosen | why |
|---|---|
| Checking the log before answering a resend | Four million resends would each wait for a read, perhaps of the object store |
| Remembering each key's gaps | A late reading would still be out of order |
| A side stream for strays | Two writes are not atomic, and a Kafka retry would skip the second |
| Refusing a changed value | It fails its Kafka batch for good, with other vans' readings |
| Guessing a new unit from a changed first reading | A late reading of the old unit is then doubled, and hides the new one's |
| A wait at every gap by default | It hides the backlog of a van that sends live readings first, and one corrupt number silences a van |

## Where a kept reading goes

| option | |
|---|---|
| A frame of its own that no reader is sent, with no offset in a plain stream | The first design. But pages, objects' runs, compaction, rescues and `set-aside` files all name a record by its offset, and a partition is empty if it has used none. Each would need a second kind of record |
| **A flagged record with an offset** | Chosen. No code in `storage` or `tiering` changed, so archiving, salvage and erasure carry it for nothing. The client's walk and the slot reader drop it, as they do markers |

The price is that readers are sent kept readings, and that a plain stream's offsets can skip. No promise said that they could not.

Both encodings of a record had used all eight flags. But no leader has ever stored a record with both a `key_seq` and an explicit hash, so in batches, pages and objects that pair announces one more byte.
The first build did the same in blocks, and could not read the codec's own sample, which has every field. A block needs only one bit, which is a needless zero after the key's length. Old data needs no conversion.

## Who keeps the time

The first design had the client send `none` once the wait was over. It would then need each stream's wait, and whether each key's last reading precedes a loss, which only the leader knows. And a Kafka refusal names one record, so a batch with 1,000 gaps would have waited 1,000 times.

So the client only reports: the highest lower number that it has unsaved, how long ago that failed, and how long this reading has been refused. It starts the clock of every silent reading in a refused batch. The leader compares those with its own settings.
A row keeps one of its old flags, with a new meaning: its last reading precedes a loss.

**A wrong guess:** that ten minutes' memory of failures could replace the producer's questions about key expiry. A scenario has a van save its failed reading elsewhere, rest until its key has expired, and come back. It would have been refused. Sending the failure's age keeps that case, and the questions still went.

## A reading below its key's first

Nothing says whether it was delivered. Calling it `saved` would tell an old program that a skipped reading is in the log. Calling it `unknown` fails a Kafka batch for good, even for a van that does all that it should and has only lost an ack across a new run.
So it is acknowledged if its sender names predecessors, or its stream has a wait, since both have agreed to gaps. 

## Old rows

Replicas must write equal sealed files, and one may have an older release's snapshot where another replays that release's entries. So only a new kind of entry gives a row a digest. Until its key's next reading, a resend of the last is a copy.

## A replay

A replay of lines that were set aside used to drop their numbers, and so doubled any that the van had resent. It now reads their keys' history. A line that can no longer have its number gets it as a header, by which a second replay finds it.
Retention deletes a key's lowest numbers, so a line is missing only if the log still has a lower one, or all its history. Otherwise it is refused, and not guessed at.

`consume` had marked the lines of a stream whose keys expire with the same field as those files. Telling them apart by the order of their fields would have broken under `jq -S`. Old files cannot change, so `consume` got a second field.

## Cost

The first build added 4 bytes to every row. Two scenarios of merges on slow disks then failed, since the table took a seventh longer to copy: a write waited 5.09 s, and a merge took 15 s.
So in pieces, files and wide rows the digest shares the first number's eight bytes, with that number as a 32-bit distance below the last. Only a narrow row in memory grows.
By the rows' sizes a default node holds 5.3 million keys of 12 bytes, where it held 6, and 4.5 million with wide numbers, as before.

Numbers that count from a unit's start are wide, so the update in place now covers that form too.

## Replays

Testers found three faults in the replay.

**After `--compaction off` it delivered compacted readings again,** since it asked whether compaction is on now. The map does not remember that it has ever been, as it does for a key expiry, and a client sees no generations.

| option | verdict |
|---|---|
| A flag in the map | Exact, but it changes a stored format, and says nothing of topics that were compacted before it |
| Look for holes in the offsets | It reads the whole topic, and must tell compaction's holes from markers and jumps. Not built |
| Call nothing missing in a topic | It refuses nearly every replay after a loss |
| Trust a topic only from the key's first number in the log | Chosen. A finished round drops a key's earliest records, as retention does. It wrongly refuses a line below that number in a topic that was never compacted |

**A line after a lost reading was refused for good,** since it went as a silent reading, and each `produce` is a new producer whose 30 s begin again. It now may jump.
Storing it without its number would have let the van's own resend double it. Each key's lines that are ahead are sorted first, or the highest would take the numbers from the rest.

**Replays at the same time each stored every line.** A comparison reads and then writes, and a line without its number has nothing in the log to make it once.
A producer's own numbers cannot do that, since each process is another producer. So replays join one consumer group, and only the owner of its lowest hash compares and writes.
Owning every hash would not do: two that join together each get half, and would wait for each other. The owner has a heartbeat answered between its comparison and its writes.
The group first began at the latest record, which a restored cluster refuses, so no replay worked where it is most needed. It begins at the earliest, and those that wait read in vain.
The turn is a lease and no fence, so writes that it has begun can still land after it has been replaced.

### A fence in place of turns

A replay that was paused with the turn stored its lines beside the next one's. Only the leader can stop that.

| option | verdict |
|---|---|
| A receipt made from the line | The leader forgets a receipt after 15 to 30 minutes, or 32,768 rows. It is one more timing |
| A producer id made from the line | Exact within a partition, but it takes a row of the producers' table for each line, and a pool would reroute it to a child that has no such row |
| The turn's epoch in each write, and the highest in each partition | A stored format, inherited at every reshard. The new owner must also fence every partition before it compares |
| Each line says how far the log was compared, and the leader refuses it if another producer has put any back since | Chosen |

The leader keeps two offsets and a producer's id, in memory only. It takes everything from before its own term for a put-back, so a failover or a reshard needs no code: the replay is refused, reads on from its checkpoint, and sends again.
Reading on matters. A comparison of a long history can outlast every partition, and one that began again each time would never be current.
A replay is refused only when another has stored a line, so they cannot starve each other. The consumer group went, with the right that it needed and the group that it left behind.

Turns had also kept one replay's higher number from passing another's lower one, which then was only kept as a stray. So a line that comes back as a stray, a copy or without an offset is compared again too, and is put back if it is missing. That mends the same race with a live van.
The price is that replays which run together can leave kept readings, and raise the alert for strays.

### The map did know of compaction

I had planned a flag in the map, with "perhaps" for older topics. But each committed round has always left its stream an entry in `clean_below`, which only the stream's deletion removes, and catalogues have it too.
So the answer is exact for old data, and no stored format changed. The replay asks the metadata group after its read, since a node's own map may be behind a holder's file.
Slots that were trimmed by `DeleteRecords` had been hidden by the same rule, since the floor does not move for them at once. They are now looked at by themselves.

## A place just before kept readings

A group that has read a plain stream to its end, and then stops, was told that it had expired if resends followed and retention deleted them. Before kept readings took offsets, it went on. Any mend must store something new, since the blocks have gone by the time that the reader asks.

| option | |
|---|---|
| Lulls, as topics have | A slot keeps those, and a plain stream has no slots |
| Calling the partition emptied, as compaction does | That is all or nothing, so a reader before its delivered records would skip them in silence |
| Retention sparing such a partition | Any resend would keep data past its time |
| A holder measures the sealed file, as for `retention.bytes` | Retention would have to wait for that, or race it. A file that is released first is never measured |
| A field beside the ending, in the seal and the outcome | A merge's participant tells only its coordinator, so it needs new forms of three entries and a signal. Forced seals and salvages would each need it too |
| **A partition's ending counts the kept readings that come last** | Chosen. The map's `missed_below` rises only to the first of those, and readers already pass from that to the floor. Whatever makes, copies or compares an ending carries it unchanged |

Footers and log entries hold endings with no mark of their format, so the top bit of the size announces the count. Without kept readings the bytes are as before.
A partition that has nothing else raises `missed_below` by nothing, and not to its start: a merged child starts beyond its quieter parent's end, where that parent's readers rest.

## A loss that is partly refilled

A key's next reading used to clear its row's flag of a loss, even if that was only the first of ten that were lost. The van was then refused for good.
No server can tell "11 came late, and 12 to 20 are lost" from "11 is live, and 12 to 20 are a backlog that will come", so the question is only for how long a key gets the benefit of the doubt.

| option | |
|---|---|
| Keep the flag until the key has jumped | Most keys lose nothing and never jump. Months later, a van that sent live readings first would have its backlog made strays. And a late gateway's 15 can make the one jump, which leaves 21 refused |
| Keep it for a day or a week after the loss | It needs clocks, and misses the van that comes back from a holiday with one unacknowledged reading |
| **Keep it for 255 readings** | Chosen. The count takes a byte of the first number's distance, so no row grows. Jumps do not use it up |

A replay can be longer than that, so readings that may jump are not counted. Followers cannot see that in a stored record, and the entry lists them.
A key without a row had the same fault, since its first reading that came back began an ordinary row. On hashes that have had a loss, a new key now starts with the count.

## A lost ack

A tester's runs had up to 80 readings in 27,000 that were delivered, and answered as strays. A producer that misses an ack learns from the next only that its numbers are decided. It sent each reading again, so that the key table would answer.
But by then the key may have passed a gap, or be over 256 further on. The first was seen, and the second came from reading the rule. Each such retry also stored a needless copy.

| option | |
|---|---|
| Acknowledge any retry that is behind its key | Its first try may have been a real stray, or too early. The row is the same in all three cases |
| Have the client remember its own jumps | It did, for silent senders. It knows nothing of other producers' |
| Look the reading up in the log | A read for each retry, at a failover |
| **The log notes the numbers that are not saved** | Chosen. They are few, and go once the producer's batches show that it has had its answers. Every other number is saved, so it is not sent again |

The notes are more rows of the same producer in snapshots and sealed files, so neither has a new layout, and an object answers as a leader does. A producer has at most 1,024 stretches. Beyond that the earliest are joined, and the key table answers for those as before.

## A reading that may not be first

`may_be_first=false` at first sent no time waited, so no wait took it past a gap. Always sending the time would let it be its key's first, which is the one thing that it forbids. So the client sends it only if the last refusal named the number that was expected, which shows that the key had one.
