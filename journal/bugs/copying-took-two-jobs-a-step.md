# Copying a file took two disk jobs for each step

**Found by** the random search, in one seed of 2,000. A wiped node with a slow disk had 26 files still to copy when its
30 s were up. Nothing was stuck: it copied about four files a second throughout.

Each window of a file cost one job to write it, and another to find that the next window was missing too. Those jobs
run one at a time. Now the first job does both. The limit in the test is unchanged.

The change shifts that seed's timing, so its passing proves little by itself. The simulator's windows are a few hundred
bytes and real ones 640 KiB, so a real node gains much less.

A later seed ran out of time with 6 replicas to go. Each window is a round trip, and they were about 1 kB. A copy's window now grows by a quarter
at each step, up to 16 KiB. This changes nothing at the default sizes. The first steps stay small, so the search still strikes in mid-copy.

That is a change to the test in all but name, so we counted what it costs, in 400 seeds with and without it. Copies take a quarter fewer steps
(2,584 against 3,471). As many are made (1,637 against 1,608), and as many are put off or turn to another holder (11,593 against 11,395).
So a copy that is stuck or wrong is as likely to be caught. One that is only slow, as this one was, is less likely.
