# What the generator costs

## The problem

`real-peak.toml` with `values = "json"` saved 2.3 to 2.7 million readings a second of 3, on 32 cores. To fit beside the nodes, the generator and the client library may take 9 cores:
3 µs for a record that is made, cut, sent and acknowledged, and then read, printed and checked three times. **They took 6.7 µs, and the changes below are unlikely to reach 3.**

## The profile

This is f153ae9a on a quiet 32-core AMD EPYC without AVX-512, built without link-time optimisation. Each column is one run of `perf record -e cpu-clock`, in cores. No record was wrong.

| | 1.8 million a second, all saved | 3 million offered, 2.2 saved |
|---|--:|--:|
| nodes | 11.1 | 12.4 |
| **producers** | **6.6** | **9.5** |
| the kernel | 1.2 | 0.7 |
| the benchmark: making values, drawing keys, counting | 1.4 | about 1.9 |
| cutting and packing | 0.9 | 0.8 |
| `memmove` | 0.4 | 1.1 |
| sessions, queues, acks, and all else | 2.7 | about 5 |
| **readers** | **5.4** | **4.8** |
| the kernel | 1.1 | 0.9 |
| printing rows | 1.3 | 1.4 |
| opening parcels | 0.6 | 0.6 |
| the benchmark's checks | 0.9 | 0.9 |
| what each page costs, and all else | 1.5 | 1.0 |

**A pool that fell behind got slower,** from 3.7 to 4.3 µs a record, although it sent fewer frames. Its eleven workers were then nearly full. We had suspected the readers, which print each row three times, and they were the smaller half.

## The roofline

These are estimates from that profile, in cores at 3 million a second. *Least* keeps today's design: a session for each producer and partition, and a page for each reader in each interval.

| | then | least | |
|---|--:|--:|---|
| frames and pages | 4.7 | 2.5 | 70,000 to 100,000 pages a second, at 11 µs each in the kernel alone |
| making and checking values | 3.8 | 2.5 | the benchmark's own |
| cutting once and printing three times | 3.7 | 2 | 18 numbers, at 35 instructions or more each time |
| opening parcels | 1 | 0.7 | |
| a session for nearly every record | 4 | 1.8 | a queue takes seven cache lines, and has left the cache when its ack comes |
| in all | 17 | 9.5 | |

So 9 cores is just under the floor, and needs fewer pages or fewer sessions.

## What was kept

Every core of the machine was busy, and its host withheld a third of its time. Whole runs there varied by more than these gains, so several changes have only the cost that they removed, from the profile above.

| change | by itself |
|---|---|
| Short decimals are cut in a loop of their own, from one word | 291 to 206 ns a reading, as medians of both builds in one program. 2,820 instructions became 2,360 |
| Rows are printed with no table, and from a padded copy | 207 to 187 ns, in the same way. 2,120 instructions became 1,710 |
| A busy pool sends three frames in an interval, and not eight | counted in its test. The price is below |
| Values are cut as they are submitted, so a pool keeps 70 bytes and not 280 | not timed alone. No send waits for the cutter now |
| A backlog's sessions and leaders are in hash tables | not timed alone. They took 0.7 cores in the backlog, and some of its `memmove` |
| The generator makes no readings for a full pool | not timed alone |
| A pending record fits 128 bytes, and small functions can be inlined in the user's crate | not timed alone |
| The checker reads eight digits at a time | not timed alone. Its function took 0.26 cores |

**Fewer frames cost some wait.** In `waits.rs`, with round trips of 1 to 5 ms, three fixed sends raised the delivery p99 from 36.8 to 38.2 ms, and four to 37.8. Those pools are light, and saved only 3% of all packets, so light pools send as before.
A busy pool probably pays the same 1.4 ms, and no test there has one.

## Printing: what failed

Each is a median beside the old printer in one program, as a share of its time.

| | instructions | time |
|---|--:|--:|
| the old one, with a table of 10,000 groups of four digits | 2,120 | 1 |
| whole texts of all numbers below 10,000, in 240 KB | 1,340 | 0.86 to 1 |
| **multiplications, and no table** | 1,710 | 0.87 to 0.91 |
| that, compiled for BMI2 | 1,670 | 0.87 to 0.91 |
| three passes, with all digits made by vectors | 2,380 | 1.03 to 1.14 |

**We had taken printing to be bound by instructions.** With tables, nearly half of its samples waited for them, even with nothing else in the loop. Without, each field is one long chain of multiplications.
Vectors across eight rows were not built. By a count they need 30 instructions a field, against about 75, and a new interface for every caller.

## One scrap sent 63 blocks through zstd

Readers of plain JSON spent 2 to 9% of their time in zstd. A leader judged rows on one block in 64, and a block of one record is smaller without a table. So a scrap between full blocks chose the form of the next 63.
Blocks of each size are now judged apart, by several comparisons, and large ones from the second block on.

Each cell is the bytes against plain values with zstd, before and after, for 60,000 records from fifty producers. The blocks were real, and a model of each rule chose among their three forms.
The *real sample* is from enviroCar and its contributors (Open Database License), and is repeated six times. The other values are synthetic.

| records in a block | 3 | 1 to 5 | 20 | 130, with scraps | 1,000 |
|---|---|---|---|---|---|
| the benchmark's JSON | −1, −1% | +2, 0% | −7, −7% | −5, −7% | −8, −8% |
| real sample | −8, −8% | −5, −6% | −13, −13% | −7, −7% | +9, −15% |
| optional fields | +4, +1% | +7, 0% | −4, −5% | −6, −6% | −8, −8% |
| CSV | 0, 0% | −8, −12% | 0, 0% | −7, −15% | +7, −16% |
| a binary header | +1, 0% | +1, +1% | −5, −3% | −11, −22% | +6, −23% |
| a log | +2, 0% | +2, +1% | +1, 0% | 0, 0% | 0, 0% |

None now takes over 1% more. With scraps, the share of the benchmark's records that met zstd fell from 24% to none. The real logs, films and quakes of [the first study](shapes-and-rows.md#no-values-should-take-more-than-before) were not run again.

## Values with a binary header

`values = "readings"` had no shape, so nodes used zstd where they had had the stencil codec. The cutter now takes up to 64 bytes before a JSON object as numbers.
These are three alternating runs of three nodes at 50,000 readings a second, in each of two sets, on four cores of the busy machine. Leaders still had the old rule for blocks.

| | nodes' time, as a share of 9d3d730a's | bytes on links | across zones |
|---|---|---|---|
| 9d3d730a | 1 | 4.8 to 4.9 | 1.05 to 1.06 |
| with zstd | 1.10 / 1.04 / 1.13 | 4.8 to 5.0 | 1.07 to 1.11 |
| **with rows,** and the pool's changes above | 1.05 / 0.94 / 0.98 | 2.8 to 2.9 | 1.04 to 1.07 |

## What is left

- A queue has 416 bytes, of which about 130 are only for trouble. Waiting for its lines is a third of the time that acks take.
- With `key_seq`, the table of unanswered readings cost 0.4 to 0.6 µs a record in a backlog.
- At the whole real peak it [still takes](what-a-number-costs.md) 14.3 cores, and 15.5 with `key_seq`, where the aim was 9. Those now carry 3 million a second, and had carried 1.9 to 2.2.

## The build was the gap

The 14 cores above are from a build without link-time optimisation. So was a later run in which the generator took 17, and fell behind. That one had `lto = "off"` and incremental compiling, to build quickly.
**Such a build inlines nothing from one codegen unit into another, even within a crate.** `digits::each`, an array's `map` and xxhash's helpers were real calls, and about a quarter of the profile.

This is a twelfth of the real peak in slow motion: three nodes, 42 pools and 166 members, at 62,000 records a second and an interval of 96 ms. The builds took turns on four cores of a Xeon, at a load average of about 40. No record was wrong.

| CPU-seconds for 620,000 records | generator | nodes |
|---|---|---|
| 5727d25c, with `lto = "off"` and incremental | 6.68 / 6.10 / 6.02 | 4.60 / 4.17 / 4.05 |
| ffb60e01, from `cargo build --release`. It has no speed work since | **3.68 / 3.50 / 3.76** | 3.23 / 3.01 / 3.37 |
| that, with the trimmed decimals below, which this load does not have | 3.63 / 3.45 / 4.16 | 3.08 / 2.94 / 3.82 |

In an earlier set, on busier cores, seven runs of nine had a delivery p99 of 0.5 to 19 s, so it is left out. One codegen unit for the generator's six crates, still without LTO, gave 4.3 in one run.

So the quick build costs the generator 1.7 times as much, and the nodes 1.3. If the earlier builds were of that kind, which their entries do not say, 14 cores are about 8.5 in the program that ships. That is an estimate, and at the floor above.
**Our wrong guess was that a build without LTO is a few percent slower everywhere, and has the same profile.**

This is one profile of the release build, in a run that was late by 0.6 s.

| | % of the generator | what could go, by estimate |
|---|--:|---|
| printing three times | 15 | 3, by the vectors that were not built |
| opening parcels | 6 | |
| cutting | 6 | |
| the kernel | 12 | only with fewer pages |
| submitting | 6 | 2, where a record takes a reference to its shape. That is a locked add, which waits for the record's stores |
| the benchmark's making and checking | about 22 | |
| sessions, acks, pages and the rest | about 33 | no function has over 2.3 |

Nothing there was changed.

## Trimmed decimals

The benchmark prints each number with fixed places, as `printf` does. The JSON of Go, JavaScript and Python leaves out trailing zeros, and those fields took the codec's general path, with a loop over the zeros.
They are now cut from two words, with no branch on their sign or their places, and printed by shortening the word that was written. Rows are the same, byte for byte.

These are shares of the old time, with both builds in one program: medians of a thousand pairs, in two runs. All values are synthetic but the real sample.

| | trimmed fields | cutting, % | printing, % |
|---|--:|---|---|
| the benchmark's fields | 0 of 18 | 101 / 102 | 100 / 99 |
| the real sample | 0 of 14 | 99 / 98 | 99 / 101 |
| a reading, as Python writes it | 3 of 13 | 89 / 89 | 95 / 96 |
| as Go or JavaScript does | 8 of 13 | 79 / 79 | 86 / 88 |
| nine numbers of nine digits | 9 of 9 | 83 / 79 | 81 / 86 |

Cutting them within the loop over plain decimals gained about 30%, and inlining them beside it 25%. Each seemed to cost the benchmark's values 6%, in single runs that were too noisy to be sure. So they are behind a call, and neither variant was committed.
