# Shapes and rows: a codec for one value

**The problem.** zstd and the stencil codec pack a frame, so each hop unpacked and packed again, and a reader of a few keys got plain bytes. A codec for one value alone can be packed once and sliced.
A study of libraries had found none that came near cutting a value into its text and its numbers: 0.175 bytes a byte, against 0.24 to 0.47 for OnPair, FSST, and zstd or lz4 with a dictionary, whose tables also go stale.
Its prototype gained nothing on values with a name in each, took 1,600 ns when a producer alternated among shapes, and made logs larger. [The format](../docs/internals/value-format.md) is what came of mending those.

**The data.** *Cars* are real readings from enviroCar and its contributors (Open Database License), printed in several ways, and the *real sample* is 10,000 of them from 500 vans. *Synthetic* readings are the benchmark's kind.
Logs are from Loghub (Zhu and others, ISSRE 2023). Quakes, films and flights are from vega-datasets. None is in this repository. Sizes are exact, and every value was printed and compared.
Times are the least of nine runs on an AMD EPYC whose every core was busy, and varied by a third.

## Against the prototype

| values | row, for each byte | prototype | cut, ns | prototype | print, ns | prototype |
|---|---|---|---|---|---|---|
| synthetic | 0.175 | 0.175 | 165 | 247 | 196 | 327 |
| real sample | 0.168 | 0.168 | 233 | 243 | 250 | 278 |
| cars, optional fields, zeros trimmed | 0.140 | 0.148 | 566 | 1,578 | 416 | 506 |
| cars, floats of 17 digits | 0.327 | 0.340 | 446 | 410 | 416 | 518 |
| cars, protobuf of varints | 0.552 | 0.552 | 94 | 143 | 98 | 73 |
| synthetic, with a driver's name | 0.200 | no rows | 177 | | 219 | |
| flights, with two airports | 0.148 | no rows | 166 | | 219 | |
| quakes, nested with text | 0.269 | no rows | 903 | | 273 | |
| random | no rows | no rows | 4 | 13 | | |

A reading's size without printing takes 67 ns. **The roofline,** by a rough count of 45 instructions for each of 14 fields, is about 60 ns on a core of its own. These times are three times that, on a core that another thread shares. No idle core was to be had, so how much of that is the code's is not known.

## Decisions

**A field has a range of styles, and only widens.** The prototype had two forms of each shape: tight, with every field's places fixed, and loose, with two bits in each number. One trimmed zero made the whole shape loose.
Now a field goes from fixed places to trimmed ones, and only then to loose. A trimmed field is scaled to its most places, so it costs no bits of style, and history needs no column for them. That gave the 5% on optional fields.
Producers still agree without talking, since the order of their values does not change where they end. They differ until each has seen its widest value.

**A quoted string is text in the shape until it differs.** Always making it a field would charge every row for `"type":"Feature"`. The price is a shape for each producer whose string is constant, which [objects cut again](history-in-columns.md#rows-from-blocks).

**One odd value must not widen a shape for ever.** A single reading under the wrong key would have turned the key into 13 bytes of text in every later row. So a value that misses after 256 have fitted goes plain, and all is learnt again after a million.

**Alternating shapes are found by their members' names.** A trie of steps would avoid all second tries, but widening one field would have to rebuild it, so it was not built. A sum of the three bytes before each `":` has no branch, and picks the candidates. It ignores order, so JSON whose members come in any order still gets no rows.

**A row is only numbers and bytes.** Hexadecimal ids are numbers of up to 16 digits, so columns can take their differences without knowing the kinds of field.

## No values should take more than before

Whole blocks, with framing, against the build before rows. Each cell is the change for blocks of 20, 130 and 1,000 records, from one producer.

| values | before | with every row used | as built |
|---|---|---|---|
| synthetic | 0.40/0.36/0.36 | −17/−19/−19% | −17/−18/−19% |
| with a driver's name | 0.41/0.37/0.37 | −17/−18/−18% | −16/−17/−17% |
| real sample | 0.38/0.29/0.27 | −14/−2/−15% | −14/−2/−5% |
| cars, optional fields | 0.32/0.29/0.29 | −11/−25/−28% | −12/−25/−28% |
| cars, CSV | 0.58/0.52/0.52 | +2/+6/+7% | +1/0/+3% |
| cars, protobuf of floats | 0.89/0.81/0.82 | +6/+9/+7% | 0/+1/+4% |
| cars, members in any order | 0.23/0.22/0.22 | +19/+4/+2% | 0/0/+1% |
| quakes | 0.18/0.16/0.16 | +11/−18/−22% | +1/−18/−22% |
| HDFS's log | 0.33/0.24/0.24 | +6/−10/−19% | +2/−7/+1% |
| OpenSSH's log | 0.26/0.14/0.16 | +20/+3/−9% | 0/0/0% |
| random | 1.05/1.04/1.05 | 0 | 0 |

In the middle column rows were compressed whenever that saved an eighth of them. Nodes have since stopped that for most rows, for its processor time.

| who judges | what it gave |
|---|---|
| A rule on the rate of misses, as in the prototype | Not built. OpenSSH's log has rows for four lines in five, and still loses |
| Each cutter, by zstd on 64 values both ways | Right for one producer, but for small blocks. With 50 producers or 5,000, some values took up to 18% more, and with three records in a block 41% |
| The same, also as blocks of 20 | It mended films and not quakes. That was a table of two long shapes, which a block did not compress |
| **The leader, on one block in 64, and each cutter only if rows lose by a fifth** | Chosen |

**My wrong guess** was that a producer could judge. It sees its own few vans again and again, so zstd looks far better to it than to a partition: fifty producers of the real sample sent rows for only a third of their values.
And a block of rows and plain values mixed pays for both. The leader has three forms to choose from, since plain values cost it the most processor time: rows as they are, rows compressed, and plain. Readings in blocks of up to 130 kept the first in every block.

**The aim of at most 3% more was missed in three cases,** until [blocks of each size were judged apart](what-the-generator-costs.md#one-scrap-sent-63-blocks-through-zstd).

- A leader's first 63 blocks are not judged. In runs of only 130 blocks of 1,000 records, that cost up to 4%, and 13% for HDFS's log from fifty producers.
- One block stands for 64. Blocks of one or three records with optional fields took 5% more, films 10% and quakes 6%.
- Blocks of 20 with optional fields from fifty producers took 10% more. The cause was not looked for.

The leader's comparison was not timed. By arithmetic it is under 30 ns a record.

## Safety

Each field takes only text that it would print again, so a row is exact by construction. A cutter still prints each shape's first four rows and one in 256, and sends the value plain if one differs.
Property tests cut text that is nearly a field, and values that the printer made from random rows and that were then damaged. They found nothing. `printed.golden` has what each of the 115 codes prints for nine rows.
