# A restore claimed the store without one node's share

A restore from a whole cut of 600 records exited 0 with 400 to 440 of them, and could not be taken back. There were three ways:

| a new node | what became of its share |
|---|---|
| was named twice | It got two shares under one nonce, and took the second order for a question about the first |
| saw a copy of the store | It went into the copy. The check that all see one store came after the claim |
| lacked `--allow-restore` | It answered that there was nothing to do, and only the node that claims says why |

The cause was one: the claim could not tell a log that nobody had replayed from one whose tails were bad, and tore both.

## The rule

The claim fails while the chosen cut has a log that no replay's list has, and that a replay would have listed. A log that ends at a bad
tail is listed, so it blocks nothing. A replay lists no log whose folio is lost, or whose digest is wrong, so the claim reads an unlisted
log before it refuses. The first node now always writes a list if the cut has logs, which tells the claim what was chosen.
A node that is named twice counts once.

| option | why not |
|---|---|
| Check each of the three in the client | It would leave the fourth way |
| The claiming node replays what is missing | The claim is one call that races the old cluster, and the node that sees another store would still join |
| Lists name the logs that they gave up | It changes a stored format, to spare one read on a rare path |

The claim cannot check a cut whose catalogue a running old cluster has swept meanwhile. And a log that an abandoned try of the same cut
listed in part counts as replayed.

## The time of the cut

A restore that was repeated on fresh nodes gave the time of the first one's claim, and said that it had every record that was saved by then.
An operator who sent again from that time would have left a gap. Until the restored cluster saves a record, a restore of it now gives the
first cut's time, and is whole only if that was. The sentence also excepts what an earlier restore lost.
