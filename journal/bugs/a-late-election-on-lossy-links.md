# A late election on lossy links

A search of 2,000 seeds, on a trial merge of 3bc1cfae with transactions and compaction, had one failure: seed 721383. It is not mended.

Four nodes lose 14% of their frames. n0 is killed, and the other three are healed at 8.58 s. n1 and n3 hold partition 5, and each finds the other up from 9.54 s on.
Other groups commit meanwhile. But n3 is elected only at 15.71 s, in term 2, so no earlier campaign got as far as a vote. The waiting write is then saved.

What held the campaign back is not known. The next step is a trace of that group's frames.

## A slow consumer in another search

600 seeds of an earlier merge had three failures. Two were panics of clusters that posed as version 3, like those that 66676842 ended, and that merge lacked that commit.
In seed 710188, a consumer of a restored topic was still reading steadily when its 30 s ran out. Pages of the store were 138 bytes, and the checker excuses those under 128.
