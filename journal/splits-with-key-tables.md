# Splits that carry key tables

## The problem

`numbered-ramp.toml` splits about 140 partitions in ten seconds, and each hands a key table of up to 3 MB to its children. Its reshard wait was 82, 62 and 55 ms, and the aim is 50.

We timed the parts of every turn of over 4 ms, on idle 32-core virtual machines. To save time the night was cut to 22 s, which makes the first tables about a fifth smaller. No run lost, doubled or reordered a record.

## Three causes

1. **The interval was too short.** A node there has about 110 connections, for which it kept 8 ms however busy it was. Its loop worked for 6.4 of those, and most passes ran into the next interval.
   A loop that is over 55% busy now doubles a short interval, up to the usual 16 ms, and its peers follow.
2. **Sealed tables were encoded on the loop,** at 2 to 3 ms for each replica. The controller begins splits four times a second, so several were finalized in one turn. The job that writes the file now encodes them.
3. **Pieces went at full speed.** Each of 512 KiB cost three loops some milliseconds, and several splits sent theirs at once.
   For 0.75 s a transfer now reads 128 KiB in each 10 ms. That covers about 9 MB.

| one run each | reshard wait, ms | the ramp's delivery p99 | turns of over 10 ms | ms of those in finalizing; in pieces | the ramp's CPU-seconds | withheld by the host |
|---|---|---|---|---|---|---|
| before | 207 | 173 | 228 | 1,015; 797 | 89 | 70 s |
| only pieces of 96 KiB, with no rests | 709 | 713 | 924 | 371; 891 | 83 | 186 s |
| the first two mended | 61 | 54 | 55 | 0; 253 | 59 | 0 |
| **all three** | **45** | **39** | 3 | 0; 20 | 54 | 0 |

The first two rows had a busy host, so only their shares mean anything. We have no quiet run that parts the first cause from the second.

Three whole runs of `15ddac55` on a quiet host, with seeds 1 to 3, had reshard waits of **42, 44 and 55 ms,** so one still misses. That one is not traced.
The ramp's delivery p99 was 36, 38 and 49 ms, and the peak's 26 to 27. The earlier build was not run beside them.

## What else we thought of

| option | why not |
|---|---|
| the controller begins fewer splits at once | it thinks four times a second, and this ramp needs fourteen splits a second |
| small pieces throughout | a table of 256 MiB would take 20 s, and writes are slowed to half of what the pieces carry |
| sizing the child's index in advance | its rebuilding is under half of what is left. A piece is a stored format, and does not say how many rows follow |

## The price

A reshard with a table takes up to 0.75 s longer before its seal. Writes flow meanwhile. A node with 40 to 159 clients now follows a peer that has more, so its own clients wait for 16 ms and not for 4 or 8.
