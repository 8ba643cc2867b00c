# A lighter loop

## The problem

On [twelve machines](twelve-machines.md) one node's loop must carry 250,000 records a second, and 375,000 after losing a zone. It gave out at 125,000 to 220,000, while most of its machine was idle.
On one machine the nodes saved 184,000 records a CPU-second, and the aim is 300,000. A profile without call graphs had shown sockets as a sixth of the loop, and [we took the rest for bookkeeping of batches](values-for-the-benchmark.md#the-base).
So the plan was to halve the loop by making batches lighter. **That cannot do it: batches are under a third of the loop.**

## The profile

This is 196ec1c2 in slow motion: six nodes, with 60 partitions, 125 pools and 500 readers, at 120,000 records a second and an interval of 100 ms. An entry then has 200 records, as at the real peak, and all of it fits five cores.
The machine was very busy, and caches were colder than at full speed. Work that goes by the clock counts six times too much. Two other runs, which fell behind, gave drafting 4.4 and 5.2.

| % of all the nodes' time | on the loop | on other threads |
|---|--:|--:|
| intake, and noting what is owed | 3.2 | |
| making and opening bundles | 2.0 | under 0.4 |
| drafting entries | 5.4 | |
| packing blocks | 1.0 | 0.8 |
| applying entries on three replicas | 2.5 | |
| acks at the entry node | 2.2 | |
| **so for each batch and record** | **16.3** | |
| Raft, the log, and peers' envelopes | about 12 | 7 |
| readers' parcels | 5.8 | 1.5 |
| reading sockets | 4.7 | |
| sending, and waking those who send | 6.3 | 14.4 |
| sleeping and being woken | 5.8 | about 3 |
| consumer groups, the controller and other work by the clock | about 9 | |
| the rest | about 10 | 3 |
| in all | 70 | 30 |

The loop ran about 5 of its 70 points in tasks that it had made for workers. It joins them soon, and a second worker was woken only for 768 KiB.

## The roofline

These machines count no instructions or cycles, so instructions are Callgrind's. Three nodes saved 66,566 records at 4,000 a second, in batches of about one, and the builds had no link-time optimisation.
Requests had only about seven batches, so their own costs count more than at the peak. Each column is one run. *Least* is reasoned: what the stage must read and write, with fields at fixed places.

| instructions a record | f153ae9a | d7de475c | least |
|---|--:|--:|--:|
| intake | 866 | 797 | 120 |
| noting what is owed | 320 | 223 | 20 |
| making bundles | 551 | 500 | 30 |
| opening them, with the routing of small ones | 1,794 | 1,107 | 30 |
| drafting | 2,433 | 2,142 | 300 |
| decoding and applying producers' numbers, on three replicas | 544 | 549 | 60 |
| acks at the entry node | 757 | 643 | 100 |
| in all | 7,265 | 5,961 | 660 |

A record also misses the cache about four times in producers' tables. Such a miss took 270 ns on the busy machine, or 15 ns where many overlap. A send of up to 16 KiB on loopback took 5 µs, and a read as much.
So these stages are nine times their floor. But **with them at the floor, the loop would still have three quarters of its work,** and the nodes four fifths.

## What we built

| change | why |
|---|---|
| **A batch's numbering stays encoded,** and the walks of records and acks are compiled once more for the usual kind | Among the hottest instructions of intake, drafting and `Owed` were wide copies of a batch that had just been written field by field: 15% of each function. A slot's header made every batch large |
| A producer's row is found once, and acks are encoded on the stack | Each row was searched for twice, and an ack was pushed a byte at a time |
| **A backlog's acks are joined** for each entry node | A backlog divides requests by connection, and each part was answered by itself. The entry node then searched all that it was owed for each, which was 2 to 3% of an overloaded node. So overload made records dearer |
| **Eager sharing.** While a loop is over half busy and does not wait for a core, workers are woken for any task, one of them spins between tasks, and sends to peers outlast the turn | [Workers had been tuned](what-the-real-peak-costs.md#each-change) on a machine with no idle core. A node with a machine of its own has the opposite shortage |
| A secured node checks a frame's right to its stream once | It looked up the credential and the stream's name twice for each batch. No benchmark runs secured, so this was **not timed** |

A send that a worker has not begun is run by the loop before it sleeps or flushes again. So a starved worker delays one by a turn at most, and a connection never has two under way.

## Timings

c9730ca4 and d7de475c took turns on a quiet 32-core AMD EPYC, without link-time optimisation, and with files in memory. Values were `json`, with no `key_seq` and no splits, for 2 s of warm-up and 6 s of peak. No record was wrong.
*Half* has half of the real peak's keys, producers, pools, partitions and readers, at 1.4 million records a second. So each of six nodes carries 233,000.

| | before | after | after, and never eager |
|---|---|---|---|
| **half, on six nodes:** the loops' cores | 2.96 / 2.91 / 2.84 | 2.83 / 2.53 / 2.56 | 2.61 / 2.60 / 2.57 |
| thousand records a CPU-second | 244 / 257 / 256 | 260 / 283 / 275 | 279 / 277 / 282 |
| delivery p99, ms | 40 / 40 / 40 | 40 / 40 / 39 | 40 / 40 / 39 |
| **half, on twelve:** the loops' cores | | | 4.26 / 3.48 / 3.48 |
| thousand records a CPU-second | | | 196 / 228 / 226 |
| delivery p99, ms | | | 35 / 38 / 39 |
| **the whole, on twelve:** million saved a second | 2.08 / 3.00 / 3.00 | 2.99 / 2.99 / 3.00 | |
| thousand records a CPU-second | 154 / 236 / 232 | 228 / 235 / 241 | |
| delivery p99, ms | 3,260 / 253 / 133 | 170 / 162 / 121 | |

- **Lighter batches take a tenth off the loops of six nodes,** and little that shows off twelve, whose requests are half as large. Half was the aim, and is missed.
- The whole fell behind once before, and not after. Three runs cannot show that joined acks are the cause, and they were not timed by themselves.
- **Half as many nodes carry the same load for a fifth less,** with loops 43% busy. So one node on each machine is the better plan wherever its loop can carry the rate.
- **Eager sharing is not measured, since its condition was not met.** The loops waited for a core for 21 to 24% as long as they ran, though half of the machine was idle. We had taken that wait to show a full machine, and allowed 4%.
  The kernel probably puts a woken thread on its waker's core.
- **It is d1118420, and has been removed.** On [twelve machines](twelve-machines.md#the-fifth-questions) with one node each it was on for most of a run, and they gave out at 1.1 million a second. Other such machines had given out at 1.05 and 1.5 million without it.
  Their hosts were too busy to show a small gain, and our alternating runs there did not finish. So it is unproven rather than beaten. It was a second way of sending that tests on a busy machine never took, and could drop a closed peer's last message.

## Not built

| | why |
|---|---|
| batches of fixed width, which no stage decodes | A head would grow from about 38 bytes to 66. Links are at 2.08 of the 2.2 that they may take, so bundles would still have to transcode them |
| bundles that carry the entry node's bytes as they are | It needs a table of sources that all of an interval's requests share, and records without hashes. It can save 2% of the nodes' time, and eager workers take that off the loop |
| a block's records copied from their batch, and never decoded | Drafting is 1,200 instructions in a straight line, which decode a record of fourteen fields twice and encode it again. This is the largest single gain left, at about 4% of the loop. It needs a second form of `Draft::push`, and numbered readings need their verdicts too |
| reading sockets and TLS on other threads | About 7% of the loop without TLS. The read budget, the fair line and the deputy all take the loop to be the reader |
| one cell for 24 nodes | Not timed. It matters only with two nodes on each machine |

## Wrong guesses

- **That the compiler would keep a record in registers** once its walk was inlined and its rare flags were known. Drafting lost only an eighth of its instructions. With so many live fields it spills most of them, and checks each varint's bounds all the same.
- **That a scaled-down peak would do on a shared machine.** Five runs fell behind, and then profiled a backlog. Slow motion keeps the counts in each interval, and Callgrind does not care who else is running.
