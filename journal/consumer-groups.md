# Consumer groups

## The problem

There are more members than partitions, and the partitions change all day. Two thousand members may start at once. A join or a
clean leave must repeat nothing, and a dead member's keys must move within 15 s.

The options below were weighed by reasoning. Only the chosen ones were built and measured.

## One range for each member

| way to deal hashes | for | against |
|---|---|---|
| equal slices in order | perfectly even | one join moves a large part of all keys |
| many small slots | even, and few keys move | each member reads from many partitions, so the nodes push to many more subscribers |
| **one range each; a newcomer halves the widest** | one or two subscriptions a member | uneven by a small factor |

A leaver's range goes to its narrower neighbour. That alone lets shares drift apart without limit, so there are two repairs.
Two narrow neighbours merge, and the freed member halves the widest share. And two neighbours that differ by over 2.25 times
are made equal. A property test holds the widest under 3.5 times the narrowest, with under six average shares moved by one
change. Three members get a half and two quarters, which we accept.

## One message

A heartbeat states all that is true of a member: its progress, what it holds, and whether it is leaving. Letting go of a range
and its last commit are therefore one step, and any heartbeat can be repeated. There is no round in which the whole group
stops. Each range moves when its own two members are ready.

## Every heartbeat goes through the log

Answering idle heartbeats from the leader's memory would be cheaper. But a deposed leader could then renew a lease while its
successor gave the keys away, and preventing that needs a second mechanism. Through the log, a new leader has only to start
every timer afresh. Heartbeats share entries, at most 50 a second.

A lease is 5 s from when the heartbeat was *sent*, and a member is expired after 6 s of silence. Leases rest on clock rates, but
commits do not: the ledger refuses them by ownership. The price is that members stop while their ledger has no majority.

A coordinator that was paused and wakes up still leading would find everyone late. So if its own check comes a second late, it
starts every timer afresh.

## Polling, not held answers

The first wire format had the coordinator hold an answer until there was news. We dropped that before building it. A client
repeats a call after 300 ms and leaves a node that owes it an answer for a second, and a waiting link is pinged. Holding would
have needed exceptions to all three. Instead each answer says when to send the next heartbeat: 0.2 s in a small group, up to
1 s in a large one, and four times as often while part of the member's share has yet to come. The price is that a leaver's
keys wait up to one such interval. (Since [lifelines](lifelines.md), the heir is told instead, and does not poll faster.)

## Measured on real nodes

Five nodes, 16 partitions, 20,000 records a second, and all members in one process. One run with 4 members and two with 2,000, on
a machine with more busy threads than cores, so the times are rough.

| time until every member owns just its share | 4 members | 2,000 members |
|---|---|---|
| all start together | 0.25 s | 1.0 and 2.0 s |
| one joins | 0.26 s | 1.0 and 1.5 s |
| one leaves | 0.21 s | 0.7 and 1.2 s |
| one dies, with the writer stopped | 6.3 s | 5.8 and 6.3 s |

As many records were delivered as were sent. With 2,000 members, a join or a leave moved one average share. These runs also
found [a bug](bugs/joining-member-told-it-was-replaced.md) that the model had missed.
