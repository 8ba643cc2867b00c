# Two restores at once never ended, and a restore waited for each node in turn

## Two at once

Each try has a nonce, and its client asks every node about it a hundred times a second. A node kept one replay, and began another whenever it was asked with another nonce.
So two clients took the node from each other at every question. A job cannot be called off, so each replay that had got as far as its logs left up to eight running, and their results were dropped.

Three nodes with `--memory 256MiB`, 400,000 records in twelve logs, and two commands at once, one run each:

| | ends after | most memory of a node | objects written |
|---|---|---|---|
| before | not within 30 s | 1,467 MB | 751 |
| after | 2.9 s | 117 MB | 24 |

A second try now waits until the first has been told its result, or has not asked for 3 s, and until its jobs are over. Each share ends by itself, so neither holds one node while it waits for another.
The slower command either repeats the first one's answer, or is told that the nodes are in a cluster already.

| option | why not |
|---|---|
| Refuse the second | A script that repeats at once after a failure would be refused for the nodes that are still busy |
| The latest wins, and the other is refused | Each can win one node, and then both fail |
| Call jobs off | A replay would still begin again at every question |

Test: `two_restores_at_once_take_turns_on_each_node`.

## Why `scripts/lose-region lose` seemed to hang

Its three runs at the full rate had been ended after 190 s, with no output. We guessed at the replay's many small GETs. It now prints each step's time.
On four cores of a busy machine, with SeaweedFS, one run each:

| share of the rate | restoring | reading the old folders | storing the lost readings, each of two times |
|---|---|---|---|
| 0.1 | 15.5 s | 2.5 s | 2.1 s for 9,541 |
| 0.3 | 26.6 s | 7.9 s | 8 to 11 s for 39,408 |

Nothing hung. The load runs for 85 s, and the last two columns grow with the rate, by extrapolation to 26 s and twice 30 s. With the restore that is over 190 s.
That is an inference: those three runs left no output, and four cores cannot save the full rate.

The guess was wrong too. At 0.3 the replay was over in 7 s, and then **every process was idle for 12 s.** An empty node answers only if its seeds have said in the last 6 s that they have no cluster.
Otherwise it asks them, and the client repeats its call about a second later. The client went through the nodes one by one, so with nine of them each answer had gone stale by its next turn.
That cost a second or more for each node in each of three passes, and would have grown with the cluster. It now asks all the nodes at once.

| nine empty nodes, and a store with no records | before | after |
|---|---|---|
| `init --object-store` | 24.3 s | 4.3 s |
| `init --restore` | 6.9 s | 2.7 s |

The other 6 s were one node's reading of every object, which the command waits for while the cluster already serves.

The script had a bug of its own, which the run at 0.3 met: Python's `splitlines` also splits at characters that the fleet's keys have.

After these changes, on the same four cores, one run each. They cannot keep up: by its lost readings, the second saved about 60,000 a second.

| offered share | lost | serves again after | reading the old folders | stored once |
|---|---|---|---|---|
| 0.6 | 0.3 s | 14.8 s | 2.2 s | 15,969 |
| 1 | 1.0 s | 18.9 s | 6.4 s | 61,949 |
