# A restore claimed the store without one node's share

A restore from a whole cut of 600 records exited 0 with 400 to 440 of them, and could not be taken back. There were three ways:

| a new node | what became of its share |
|---|---|
| was named twice | It got two shares under one nonce, and took the second order for a question about the first |
| saw a copy of the store | It went into the copy. The check that all see one store came after the claim |
| lacked `--allow-restore` | It answered that there was nothing to do, and only the node that claims says why |

The cause was one: the claim could not tell a log that nobody had replayed from one whose tails were bad, and tore both.

## The first rule, which had holes

The claim failed while the chosen cut has a log that no replay's list has, and that a replay would have listed. A log that ends at a bad
tail is listed, so it blocks nothing. A replay lists no log whose folio is lost, or whose digest is wrong, so the claim reads an unlisted
log before it refuses. The first node now always writes a list if the cut has logs, which tells the claim what was chosen.
A node that is named twice counts once.

| option | why not |
|---|---|
| Check each of the three in the client | It would leave the fourth way |
| The claiming node replays what is missing | The claim is one call that races the old cluster, and the node that sees another store would still join |
| Lists name the logs that they gave up | It changes a stored format, to spare one read on a rare path |

That rule worked out from the store what the nodes should have done, and the store does not always say:

| hole | why |
|---|---|
| A running old cluster had swept the chosen cut's catalogue | Nothing said any more which logs it had |
| An abandoned try had listed part of a log, such as from a replica whose tails had yet to come | Any list of that cut counted |
| No replay came before the claim | With no list, nothing said that a cut had been chosen |

## Receipts

Each node now always publishes a list, and answers with a receipt: the list's name, and how many nodes shared the work. The claim is
given this try's receipts, and must find that many lists. With none it goes on only if the newest cut has no logs. It reads no catalogue
and no log for this.

That deleted four rules: which logs are left out, reading such a log to see whether a replay would have listed it, when an empty list must be
published, and telling an abandoned try's cut from this one's by its tails. `StorePlan` and `CutProgress` gained a field each. No stored format changed.

| option | why not |
|---|---|
| Lists carry the try's nonce and their place | It changes a stored format, and the claim must be told the nonce anyway |
| Fence the old cluster before the replay | A restore that then fails has closed the only cluster |
| The client compares the nodes' catalogue numbers | A node that sees a copy of the store has the same number |

Reading for this found a fourth hole. A running old cluster ships a log again when a stream that shares its tails is deleted, and then sweeps
the old tails. A replay under way took those for lost, and ended the log there, though the store had all of it. A replay that has a short log now
fails if a tail of that log is gone, the newest catalogue does not name that tail, and the partition is not archived or deleted. A repeat chooses
another cut, so this cannot fail for ever once the old nodes are off.

The simulator's restores "without tails" used to skip the replay, which is now refused. They now replay from a store whose tails all read as damaged.

## The time of the cut

A restore that was repeated on fresh nodes gave the time of the first one's claim, and said that it had every record that was saved by then.
An operator who sent again from that time would have left a gap. Until the restored cluster saves a record, a restore of it now gives the
first cut's time, and is whole only if that was. The sentence also excepts what an earlier restore lost.
