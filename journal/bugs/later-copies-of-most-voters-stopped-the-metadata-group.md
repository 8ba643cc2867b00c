# Later copies of most voters stopped the metadata group

**Found by** a tester of backups, at 5b261459. 207af5da does the same.

**How it showed.** Five nodes were backed up in turn, put back with `--restored`, and told to give up their lost writes. Three voters were then started together on copies of their latest folders.
All three stopped with `Metadata has forked`, and again at each start: 3 runs of 3.

**Cause.** They took the new history's map, as they should. But a node deleted its log of the metadata group then only if that map gave it no vote, since a voter's map may have come from a peer while its log is right.
So they kept logs with committed entries that the leader's lacked.

**Fix.** Where it would have stopped, a node looks at the map that its log has led to. If its own map has left that one behind, it deletes that log and its shards', and catches up as after damage.
So a folder that has been stopping in this way is mended too.
At first it looked in every turn, and a tester had snapshots of all the voters delete the only logs that there were. It now takes a leader that shows the fork: `snapshots_of_every_voter_keep_their_logs_…`.

**Test.** `voters_that_return_with_logs_of_the_history_that_is_left_catch_up`.

**A tester of that fix** found no leader elected in one run of seven, if they met the others late. An empty log names nobody to ask, and the others had already called.
It now asks the voters of its map, in each inquiry of that run: a peer's watermark can begin another. The tests are the two `…_voters_return_late_with_logs_of_the_history_that_is_left`.

**Cost.** Groups' commits that only those logs had are lost, as `node give-up` had said that they might be.

## Later

If a shard's replica had caught up just before its log was deleted, its leader sent it nothing more. That was one seed in about 200 of `three_of_five_voters_return_late_…`.
A node now [closes its shards with its superseded log](giving-up-at-a-fork-left-no-leader.md), as soon as it takes the map that lets a leader hear it, so none catches up first. That rule has also replaced the wait for a leader that shows the fork.
