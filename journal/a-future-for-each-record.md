# What a future for each record costs

Every figure that we had published came through `ProducerPool`. Most applications will call `Producer::send`, and await a `Delivery`. The benchmark does that with
`--set fleet.api=producer`, and keeps each client's deliveries in a `FuturesUnordered`, but nobody had run it under load.

## It collapsed

Eight producers were offered 500,000 records a second for 6 s, on an 8-core machine. The pool carried that. `Producer::send` saved 276,000 and 49,000 a second in two runs,
and a minute later a million records or two were still unanswered. None was wrong.

A `Delivery` was a tokio channel, and each one that is ready uses a unit of its task's budget of 128. After that they all say "not yet", and ask to be woken. So a task that had thousands ready polled them
all for every 128 outcomes. Once it was behind, it fell further behind. Any application that awaits deliveries together would have met this.

We could have made the benchmark await them in order, which would have hidden it. Instead a `Delivery` no longer draws on the budget. A task cannot hold its thread for long that way, since `send` still does. The same load was then carried in
four runs of four.

## What is left

The generator's cores, with its readers and its checker, in three alternating runs on that machine:

| | pool | `Producer::send` |
|---|---|---|
| 8 producers, 500,000 a second | 1.33, 1.23, 1.30 | 1.88, 1.95, 1.72 |
| 12,000 producers on 100 connections, 300,000 a second | 1.60, 1.71, 1.70 | 2.03, 2.06, 2.11 |

That is 1.2 to 1.3 µs more for each record. About two fifths of it is the application's own `FuturesUnordered`. The rest is a channel for each record, and the count that `flush` needs.

On 32 cores at 900,000 a second it was 1.5 µs, and [the waits were within 2 ms of the pool's](earlier-runs.md#producersend).

With many producers the count for `flush` was 8% of the profile, so we moved it out of its map. The extra cost went from 0.42, 0.50 and 0.40 of a core to 0.43, 0.35 and 0.41, which three runs cannot tell from noise.
We did not replace the channel, which is 4%.
