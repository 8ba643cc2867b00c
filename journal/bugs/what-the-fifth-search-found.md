# What the fifth search found

These were the first searches of a million seeds at a time. One failure [reordered records](#a-producer-went-back-to-a-deleted-stream), in a stream that had been deleted.
The others cost only time.

## Repeated calls filled a narrow link (seed 30058681 of `854a256`)

An operator on a link of 500 kB/s had dozens of calls open, each with an answer of 80 kB. A call is asked again every half second or so, and every
asking was answered. The queue grew faster than it drained, and a `status` waited behind it for more than 20 s.

We tried three things, on a scenario of 400 such calls.

| | result |
|---|---|
| The node drops a second answer to a call whose first is still queued | Cures the seed. But when the answers are relayed, the queue is between the nodes, and the scenario fails. |
| The client puts off repeating a call whenever an earlier one is answered | Fails on one seed in eight. Its calls were so long unanswered that it left its home, and asked everything again of the next. It also put off calls that had been refused, and so had no answer on the way. |
| The same, for calls that have not been refused, and the wait is not held against the home | Passes on 60 seeds. Kept. |

Only earlier calls put a call off, so one that was really lost is repeated in the end.

The repeats had also been the flood in the scenario that shows why bulky answers are relayed one at a time. It now makes 400 calls, and not 150.

## A drain took the majority (seed 41179773 of `854a256`)

Of five metadata voters, two were lost. A tenth of a second later the leader removed a third, which was healthy and draining. The two still seemed
current, since a silent link takes over half a second to notice. That left two of four, and no leader until one of them came back.

Going from five voters to four needs as many for a majority, out of fewer. Before such a step the leader now appends an entry that changes nothing, and waits
until a majority of those who will stay have taken it. That shrinks the window from the time to notice a loss to one round trip. It cannot be closed.

## Two voters passed the lead to and fro for ever (seed 41839028 of `854a256`)

The metadata leader was draining, so it handed over to the one follower that was keeping up. The map said that this follower was slow, so the old leader deposed
it, and began again. That came to 3,000 terms in a minute. The third voter needed a snapshot, and no term lasted long enough to deliver one. No controller lasted
long enough to forgive the slow node either.

Each rule was right by itself. Now a leader that is leaving passes over a slow successor while a quick one may yet catch up. If none is quick, nobody would be
deposed, and any will do.

## A key table went round a cut by chance (seed 41987035 of `854a256`)

A child's leader could reach one node only, its follower. The parent had sealed and changed leaders, so the key table had to be sent again. Each piece took a
detour through a random neighbour, which was the right one about a time in five, and each miss doubled the wait.

A leader is always in touch with a majority of its group, so its fellow members are the way round. A signal is now given to them as well. Our first version did so
only for signals that go to a whole group, and most pieces go to the leader alone.

## An old mark was shown at the worst moment (seed 44100635 of `c486dba`)

A disk was rolled back, was caught, and caught up. One more peer held a [mark](../old-disks.md) of a still earlier boot, but shared no work with it and never
called. Seconds later a third node died. Moving its work made the two meet, the mark demoted every log again, and the groups that had just lost one member had now
lost two.

That is no coincidence: new links are made exactly when a node dies. On a real cluster the mark could have waited for days.

We looked for a way to tell that the mark is older than the catching up. Boots are random numbers with no order, and a counter or a map index can itself be rolled
back by a second restore, which would hide a real loss. So instead a witness now calls any peer whose boot in the map is not the one in its mark, a few each second.
That also catches a rollback sooner.

## A check of files took 1.4 kB at a time (seed 44020349 of `c486dba`)

A node was still checking its files 30 s after a restart, and so was not yet healthy. A step read five chunks, this run's chunks were 279 bytes, and each read took
13 ms. A step is now at least 8 KiB. Real chunks are far larger, so this changes nothing outside the simulator.

That had a price which we missed at first. The scenarios' files are small, and most were now checked in one step. Those on damage had found it after the first step
19 times, and now never did. So the floor is an option, which only the random search shares with real nodes. In 400 seeds of that, 153 still check a file in
several steps, against 230 before.

## An old disk brought its drain back (seed 46800374 of `a0c4d51`)

A node was drained, wiped, and taken back as a new one. Later its old disk was put back, and with it came the old identity, still draining. The operator had had no
way to call that off. When another node died, there was nowhere to put its copies. A drain now ends when its node is superseded.

## A leader counted on a replica that was not listening (seeds 46034541, 46231130 and 46847517 of `a0c4d51`)

Of five replicas, the leader could reach two. One of those had an old disk, and takes no entries until it has heard from every member, which another cut prevented.
So the leader committed nothing. It did not resign either, since it reached a majority, and its one loyal follower kept the other two from electing anybody.

Such a replica already says so each time it inquires. The leader now leaves it out of its count. Our first version believed that for half a second after the replica
had begun to listen, and a metadata leader resigned for nothing in the middle of replacing voters. Two scenarios caught that.

## A producer went back to a deleted stream

Seeds 46253823 and 47148385 of `a0c4d51`. A stream was deleted, and some nodes had yet to hear. One that had heard told a producer, which gave up on its records in doubt and
looked the name up again. Its home had not heard, and named the same stream. The producer began new sessions there, and a later record overtook one that it had given up on.

The order of a deleted stream matters little. What matters is that those later records could be called saved, when the producer had been promised that they go to
whichever stream has the name by then. A producer now remembers the stream that was deleted, and asks the metadata group if a node names it again.

A producer that has heard nothing can still write to replicas that have heard nothing. Those records go with the stream, as if they had come just before the deletion.

## Only the removed voter knew of its removal (seed 49120989 of `b7196fb`)

A voter was elected with its own removal in its log, committed it, added one more entry, and restarted before anybody heard. Of the four voters that the others knew of,
one was dead, so they needed its vote. It refused, as its log was longer. It could not stand either, as it knew that it was no voter. The metadata group never had a
leader again.

A replica that has been removed now tells whoever asks it what it knows to be committed. The others apply the removal, and two of three are enough.

## A start's replay left no room for writes (seed 41820539 of `da7a8f8`)

The write-ahead log may hold a third of the memory budget, and leaders refuse records at a quarter. After a restart the whole log was in memory, on its way
to the partitions' files. That took a slow disk 5 s, and every write was refused meanwhile.

An idle partition may take one batch when memory is full, but only if the disk has nothing to do. We thought of dropping that condition after a start. But then
nothing would hold a flood back, and one batch at a time is slow. Instead, what the start left counts for at most half of the leaders' share. The part that is
excused can only fall, so it is gone once the disk has caught up. Until then the node may hold that much more.

The scenario took six tries. What worked was small entries in one partition, and many restarts, so that one comes long after its file was last synced.

## Calls that had piled up crowded out an election (seed 52216695 of `f3e847b`)

After a long outage an operator had over a thousand calls open, and repeated each twice a second. Its home relayed them all over the one link that was left, of about
64 kB/s, and the votes waited behind them. A client now has at most 128 repeats awaiting answers, and they take turns. A first asking is never held back.

That also cured the scenario of 400 small answers above, so the earlier rule has a new witness, with 120 large ones.

## A node asked its own earlier disks for files (seed 61064435 of `2e34e27`)

One machine was wiped some thirty times. Each incarnation was made a holder of the sealed files, and stays one until a copy is complete. The last one drew its sources from all
of those, and waited half a second for each that it tried. Its 630 files were not all copied after 40 s.

We first left wiped holders out. But an old disk can be put back, and may have the only good copy, and nothing would then have renewed the list. So they are asked last, and
only after a failure.

## The scenarios, on 25 seeds each

Each scenario normally runs on three seeds. With `TAKES=25`, on `7128f86`, two of 208 failed. Neither is fixed.

- `a_draining_leader_has_one_slow_follower_and_one_that_lags`, seed 3, never got as far as its fault: the slow disk was not shunned.
- `an_entry_node_reaches_no_other_replica`, one seed: the home was cut off from every node that it had a link to, and does not dial a stranger. It referred its client to
  the leader, which a real client would follow. The scenario's is pinned to one node. Trying strangers would keep a home that is wholly cut off from saying so.
