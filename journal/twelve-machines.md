# The real day on twelve machines

## The questions

One machine cannot answer these, since its nodes share a clock, a disk and a loopback, and the generator takes half of its cores.

1. Before blocks were packed, nine machines had a p99 of over 100 ms at a tenth of the real rate, where one machine had 35. Is that still so, and how much of it is their clocks?
2. With a fifth of the bytes on the links, what gives out first on eight-core machines: the link, the disk, the loop or the cores?
