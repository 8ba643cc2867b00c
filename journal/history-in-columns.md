# History in columns

**The problem.** Objects had whole records under zstd, [sorted by key](packed-history.md), and readings took 0.26 of their size. Thirty days of that were a sixth of the bill. zstd finds a van's repeated text, but not that its latitude has moved by 40.
The aim was 0.13 with five readings of a van in a chunk, for about the same processor time, and with one van no dearer to read. [The format](../docs/internals/object-format.md) cuts values into [rows](shapes-and-rows.md), which also has the data's sources.

Sizes are exact, for each byte of keys and values, and every record was read back and compared. Times are a thread's processor time, the least of two runs on a machine whose every core was busy. They varied by half, so they show only that nothing has moved far.

| values, and readings of a van | before | **now** | pack, ns | before | verify, ns | before | one key, KB a chunk | before |
|---|---|---|---|---|---|---|---|---|
| synthetic, 1 | 0.336 | **0.163** | 900 | 930 | 390 | 300 | 6.4 | 11.0 |
| synthetic, 5 | 0.257 | **0.108** | 730 | 870 | 270 | 260 | 8.3 | 9.9 |
| synthetic, 20 | 0.239 | **0.096** | 700 | 1,020 | 280 | 270 | 8.0 | 10.4 |
| cars, 5 | 0.218 | **0.094** | 950 | 1,010 | 400 | 350 | 9.9 | 10.5 |
| real sample, 20 | 0.190 | **0.078** | 900 | 1,280 | 300 | 340 | 7.6 | 7.5 |
| synthetic with a driver's name | 0.257 | **0.109** | 1,050 | 1,230 | 430 | 400 | 11.0 | 13.1 |
| cars, optional fields, 80 | 0.179 | **0.080** | 1,950 | 1,720 | 600 | 520 | 13.1 | 17.1 |
| cars, protobuf of varints, 80 | 0.570 | **0.205** | 790 | 660 | 220 | 160 | 9.8 | 14.7 |
| cars, floats of 17 digits, 80 | 0.312 | **0.281** | 1,910 | 2,160 | 580 | 440 | 23.6 | 23.9 |
| cars, like Avro, with no shape, 80 | 0.622 | **0.560** | 570 | 400 | 150 | 100 | 13.1 | 13.8 |
| HDFS's log | 0.287 | **0.262** | 1,540 | 1,040 | 370 | 250 | 4.8 | 4.9 |
| OpenSSH's log | 0.201 | **0.176** | 1,700 | 760 | 200 | 180 | 3.6 | 3.8 |
| quakes | 0.161 | **0.139** | 3,740 | 2,790 | 930 | 680 | 6.1 | 5.7 |
| random | 1.094 | **0.991** | 480 | 980 | 120 | 140 | 25.2 | 24.9 |

Packing includes unpacking the blocks, which had no rows. Most rows are from before the last changes to the frames' size, which moved the sizes of readings by 6% or less, and the real sample's bytes for one key from 4.7 KB. The logs have only 2,000 lines, so their frames are small.

## What each part gains

Each row is the built design with that one thing changed.

| | synthetic, 5 | cars, 5 | real sample | OpenSSH's log |
|---|---|---|---|---|
| **as built** | **0.108** | **0.094** | **0.078** | **0.176** |
| no rows: only keys, offsets and times in columns | 0.242 | 0.202 | 0.175 | 0.178 |
| no guess from the key's last value | 0.136 | 0.135 | 0.120 | 0.184 |
| no line through its last two | 0.109 | 0.094 | 0.079 | 0.176 |
| no guess of a field from `key_seq` or the times | 0.113 | 0.097 | 0.078 | 0.176 |
| no common divisor | 0.108 | 0.097 | 0.081 | 0.181 |
| distances only from the least, and never from the median | 0.111 | 0.101 | 0.092 | 0.176 |
| one width for a list, and not for each eight | 0.117 | 0.109 | 0.105 | 0.178 |
| guesses chosen for every frame, and not one in 16 | 0.108 | 0.094 | 0.077 | 0.176 |
| columns even where zstd on whole values is smaller | 0.108 | 0.094 | 0.078 | 0.185 |
| frames of 32 KiB of plain records, as before | 0.118 | 0.104 | 0.088 | |
| frames four times as large | 0.104 | 0.090 | 0.073 | |

Frames four times as large save 4 to 6%, and make one van three to five times as dear. The line gains only 1%, and stays because it is four lines of code.
An earlier study had tried entropy coders on the same columns: pco and zstd gave 3 to 4% at this size of frame, for half as much time again. They were not built.

A reading now takes 22 bytes. By arithmetic its key, offset and time are about four of those. Most of the rest is its sensors' noise.

## What went wrong

**Logs first took up to 15% more than before.** I had sized frames by the square root of the chunk's *rows*, so a small chunk got frames half as large, and zstd had less to match. They are sized by the plain bytes again.

**One van of a small topic took 913 KB, where its test allows 75.** An object of up to 256 KiB is fetched whole, and columns had brought objects of 10,000 records below that line. My measure of one key had looked only inside a chunk.
A reader of one key, or of a span of producers' times, now fetches one whole only if it also has no more than 5,041 offsets, which is what readings came to under zstd, or if it is under 64 KiB. So it makes about the requests that it made before: three for such an object, and not one.
A lower line for every object would have added requests for values that do not pack, and for wide readers.

**Cutting doubles the time for logs, and gains nothing.** So if no frame of a chunk has kept its columns, the next seven chunks are not cut. That was not timed.

**Deleting the old writer would have broken salvage.** It mended a lost object by making the very same one under the same name, which no build can now do for release 0.3's. And an object now depends on how values are cut, which may change in any release.
Padding a new object to the old size would have put other bytes under a name that readers may have cached. So a salvage uploads it under a new name, and its list tells the restore. That also covers another version of zstd.

## Rows from blocks

The uploader must print each row anyway, since the proof of an object is of plain values. It keeps the row if its own cutter has made that shape in this chunk, and otherwise cuts the value again.
Taking every row would have let each producer's narrower shape, or constant name, leave too few rows for a column. A row whose stated size is not what it prints is cut again too.

## Not built

A table of saved times for each chunk would save about five bits a record. With small blocks it would be far larger than the index, which every narrow reader fetches.
