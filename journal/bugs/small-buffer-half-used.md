# A reader used half of a small buffer

**Found by** the random search, in about 1 of 100,000 seeds, as a consumer that was still reading when its time was up. We had written that
it went as fast as its buffer allowed. That was wrong. With 4.8 kB and a round trip of 28 ms it could move 170 kB/s, and its trace showed 83.

**Two causes.** The feeds being delivered had a quarter of the buffer as credit, and half was kept for overdrafts even while the application
had taken everything. And each of eight feeds that fetched ahead overdrew by a record of about 1 kB. That alone filled the buffer, so
pages that were wanted at once were dropped.

We replayed the seed with the deadline lifted. The storm ends at 45 s. Each cell is when the run ended, and how many pages were dropped.

| credit for the feeds being delivered | 8 feeds ahead | 1 |
|---|---|---|
| a quarter of the buffer | 135 s, 1,138 | 126 s, 88 |
| half | 111 s, 1,013 | 109 s, 101 |
| all | 95 s, 1,116 | 91 s, 183 |

**Fix.** While the application has taken all there is, the feeds being delivered get whatever room is left. A reader fetches ahead on one
feed for each 4 KiB of its buffer, up to eight. The seed then passed, ending at 104 s with 180 pages dropped. In the test
`a_reader_that_keeps_up_moves_most_of_even_a_small_buffer_in_each_round_trip`, the old reader moves 1,503 bytes of its 6,000.

**Not chosen.** All of the buffer always: a slow application would keep it full, and have pages dropped all the time. A floor under the
buffer's size: it would have hidden the fault, and spared the search's readers the shortage that they are there to meet.
