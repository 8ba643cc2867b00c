# A slow pipe held up checkpoints

**Found by** the audit (`crowd-in-a-storm`, seed 8201). `consume` promises a checkpoint each second while it advances, and one reader went 1.85 s without.

We guessed that the reader had been starved, or stuck between holders. The record shows that it was printing all the while. It was the audit that was starved, and
it took 64 KiB from the pipe about every 100 ms. The reader printed 350 kB of small records and then one of 1 MiB, with no checkpoint between. It looked at
the clock only between pages, because only there did it know its place.

A timer cannot mend that, since whoever reads the pipe sets the pace. So checkpoints now also come by size: before any line that would make 128 KiB since the last.

- **Have the library hand out smaller pages.** It would copy every record, and a large one could still follow small ones with no checkpoint between. Not built.
- **Work out the place inside a page** from the checkpoints before and after it. Chosen. The reader itself is unchanged.

| 16,000 small records and four of 1 MiB, taken at 64 KiB each 100 ms | longest run of records without a checkpoint | checkpoints |
|---|---|---|
| before | 1.94 s | 10 |
| after | 0.22 s | 28 |

Starving the scenario itself did not show it again, in one run. One line of 1 MiB still takes as long as the pipe makes it, and has a checkpoint on each side.

Test: `checkpoints_come_in_the_middle_of_a_page`, which resumes from every one.
