# A slow reader of the object store kept others waiting for all of its run

**Seen** in the search, at seed 1686. Two consumers with tiny buffers read from one node, whose cache had room for one run. Each got nothing for seconds at a time, while the other worked through its own.

**Cause.** A run stayed in the cache for as long as its reader took anything at all in each second. A run can be 16 MiB, so readers of a few kilobytes a second could keep a newcomer waiting for an hour, once they had filled the cache.
The node tells a waiting reader that it is still at work, so that one did not leave either.

**Fix.** A reader has half a second, and earns more with what it takes, at 256 kB a second. What is fetched ahead for it stays no longer. A run still goes only if its room is wanted.

**Test.** `a_slow_reader_does_not_keep_the_next_waiting_for_all_of_its_run`.

**A second reader found** that the run then also made way for what was only fetched ahead, as soon as the cache was half full. So slow readers fetched their runs again and again, though all of those fitted.
Now it makes way only for a reader that is waiting: `a_slow_readers_run_makes_way_for_another_reader_and_not_for_a_look_ahead`.

**Cost.** While more slow readers want a node's cache than fit, each run is fetched again at each turn, up to twice a second.
