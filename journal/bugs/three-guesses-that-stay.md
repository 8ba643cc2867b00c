# Three guesses that stay

A review of bfbccf96 proposed to refuse or to wait in each of these. Two were then built as prototypes, and undone.

## An old folder makes a false majority

A forced seal keeps a tail that is not known to be committed if the logs that seem sound meet every majority. An old disk that nobody has declared seems sound.

**Tried.** Only a folder with proof counted as sound. The deposed leader's tail was then cut. But no folder has proof after a loss of power, so that lost saved records with no disk going back:
in `every_node_loses_power_and_one_never_returns` and four more scenarios. The two cases have the same bytes, and a loss of power is far the likelier.

Only the operator can know which it is, and has a word for that already: `--restored`. A flag to vouch for the folders would be needed after every loss of power under load, and would tell us nothing more.

## A topic's jumps outrun the clock

A topic's clients know a jump by its length, of at least 2³¹. A backup knows nothing of later jumps but the time that has passed. To stay above any number of them, its floor must rise by that much in the time that one takes.
At one in ten seconds, offsets would pass what JSON's readers can count within two years. So either the second jump waits, or nothing can be above it.

**Tried.** A forced seal waited until the floor had caught up. No offset was used again, but `node give-up` failed, and the topic would take no write for up to 17 minutes after any second loss.
That is the wait which the README asks for, moved from a rare third loss, in which it is needed, to every second one. Left to try: have clients know a jump by something other than its length.

## A node whose seeds lead to no cluster

[The argument](a-revoked-administrator-took-the-cluster.md#is-there-really-no-fix) was read once more, and holds. A flag without which a secured node founds nothing would refuse `tidelog init` on nodes that were started as the documents say, which scripts rely on.
No record is lost by it, and the real cluster refuses what is founded there.

## A second reading of what was given up

A reader who had written none of them went through the arguments about old disks. Each of these rests on two cases that have the same disks and inputs, in one of which a promise says that writes go on. They hold:
the false majority above, [a tail that cannot come](a-holder-that-could-not-lead-kept-its-tail.md#what-is-left), [a resume that no clock shows](a-resumed-process-went-on-as-it-was.md#what-has-no-fix),
[nodes that are cut off, and snapshots of every node](two-histories-both-saved-records.md#what-has-no-fix), [a first node without seeds](the-first-nodes-old-disk-forked-the-metadata.md#if-the-others-start-late), and [a backup that is taken for a move](a-move-was-taken-for-a-loss.md).
A topic's second jump is not among them. It has [since been fixed](../a-checkpoint-carries-its-history.md#topics).
