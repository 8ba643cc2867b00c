# On a busy node the scrub checked nothing

A reviewer doubted the scrub from reading alone: it went oldest first at 2 MiB a second, so under retention it might only check
files that were about to expire. We wrote a test that seals a file a second, keeps each for 200 s, and lets the scrub read one in ten seconds.

It was worse than the doubt. Once the node was full, the round read **no file at all** in 600 s. Retention had removed each file
before its turn came, and a file that was gone was charged as much as a small one, so the round never got to the end of its list.

| change | files read in 600 s |
|---|---|
| none | 0 |
| newest first | 2, both about to expire |
| and a file that is gone costs nothing | 55, of all ages |
| and the rate follows the bytes held, with a round set to 50 s | every one |

By default a round now takes at most a week: 2 MiB a second up to 1.3 TB, and 7 MB a second at 4 TB. The week is a new setting,
because no rate suits both an idle node and a full one, and what matters is how long damage can lie unseen. With retention
under two weeks some files still expire unread by the round, and each of those has two other replicas.

We did not tie the rate to the rate of writing. That would read most at the peak of the day, when the disk has least to spare.
