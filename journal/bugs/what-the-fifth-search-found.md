# What the fifth search found

This was the first search of a million seeds. None of these lost, doubled or reordered a record.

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
