# A late election on lossy links

A search of 2,000 seeds, on a trial merge of 3bc1cfae with transactions and compaction, had one failure: seed 721383.

Four nodes lose 14% of their frames. n0 is killed, and the other three are healed at 8.58 s. n1 and n3 hold partition 5, and each finds the other up from 9.54 s on.
Other groups commit meanwhile. But n3 is elected only at 15.71 s, in term 2, so no earlier campaign got as far as a vote. The waiting write is then saved.

That seed plays differently on later builds, so we could not trace it. But reading found a fault with just these signs.

Votes take the control connection, and nothing watched that while the main one worked. After a cut, TCP may wait many seconds before it tries one of them again, and a firewall may drop an idle one.
Both nodes then find each other up, groups that have leaders commit, and no pre-vote arrives. `an_election_goes_round_a_stuck_control_connection` stalls one for 8 s, and writes waited for as long as it looked.

Mail on a control connection now asks for an answer, at most twice a second while answers come. After 0.7 s without one, its messages take the main connection, and after 9 s it is dialled again.
To close it at once would be simpler, but a large piece of the map might then never cross a thin link.

## A slow consumer in another search

600 seeds of an earlier merge had three failures. Two were panics of clusters that posed as version 3, like those that 66676842 ended, and that merge lacked that commit.
In seed 710188, a consumer of a restored topic was still reading steadily when its 30 s ran out. Pages of the store were 138 bytes, and the checker excuses those under 128.
