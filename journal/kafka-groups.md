# Kafka's groups: in the log, with tickets

## The problem

A Kafka client expects one broker to coordinate its group. That broker sees each request once and in order, holds a JoinGroup until the others have come, and
keeps a rebalance in its memory. Our coordinator is wherever a shard's leader is, and a call to it is relayed and repeated until it is answered. So it may arrive twice,
or long after its client has moved to another node. Native groups do not mind: a heartbeat states how things are, and the highest offset wins.
Kafka's clients commit lower offsets on purpose.

## Decisions

Only the chosen options were built. The others are given with the reason that ruled them out.

**The client's home is named as its coordinator, and relays.** Naming the shard's leader would save a hop, but every election would then send every member to find it again.

**All of a rebalance is in the log.** Kafka logs only its result, and a new coordinator has the members join again. Here it carries on, and only its timers start afresh.
Kafka's groups use the native groups' shards, entries and queue, so there is no second coordinator to get right.

**Nothing is held.** While others have yet to join, the coordinator answers "wait", and the member's node asks again, after 10 ms at first and 150 ms at most. A held call would
have looked like a lost one to our own client, which repeats only 128 at a time. Asking also keeps the member's session alive for just as long as its client stays connected.

**Commits and joins are ordered by tickets.**

| which of two commits stands | |
|---|---|
| the higher offset | breaks seeks and resets |
| the later to arrive, within a generation | a repeated call undoes the commit after it |
| the later by the node's clock | a slow clock would lose acknowledged commits |
| **the one whose connection has the later ticket, and then the later on that connection** | one more call for each connection and each join |

A ticket is a place in the shard's log. A commit that finds a later connection's is refused with an error that clients retry, and the retry gets a new ticket: only the client knows
whether it still means that offset. [librdkafka's are an exception](bugs/an-older-commit-undid-a-newer-one.md). Joins take tickets too, or an old join of a static member would fence its own successor, which is fatal to a client.
A paused node could still take a fresh ticket for a commit that is a connection's first. Its client has hung up by then, and that cancels the request, unless the hang-up was lost as well.

**Rights come from topics.** Credentials name streams, and a Kafka group has none. A grant on the group's name would be Kafka's way, but `consume:readings` already means
"alone or in any group". So a group is closed to whoever cannot read a topic that it has offsets of. Until its first commit it is open to any consumer.

**No initial delay, and no expiry of offsets.** Kafka waits 3 s before a group's first generation. Without that, twenty members that start together were stable in 170 ms.
It forgets an empty group after a week, which makes a consumer skip or repeat its topic. We refuse new groups when a shard is full, as for native ones.

## Measured

On a development build, three nodes on one machine, at a load average of about 45. The members were franz-go's raw requests: each counts up from its slots' offsets and commits every number.

| | |
|---|---|
| one member that waits for each commit, three alternating runs | 46 a second with 20 ms between entries; 640 to 830 once a commit waits only for the last entry's share of that time |
| 1,000 members of one group, 1,024 slots | stable 3.0 s after they start; 0.9 to 1.4 s for each newcomer, with heartbeats every half second or so |
| 20 to 37 members that keep rebalancing, with a node killed ten times | 81,598 commits, none undone or given to two members; rebalances took 0.4 to 7.1 s |
| 20 members, with a node paused for 7 s seven times | 118,179 commits, likewise, and nobody was expelled |

The first row is why the coordinator has a second due time. Many applications commit after every poll, and nothing that existed let one entry go early without letting a flood go too.

## Wrong guesses

- **A client that hangs up wants nothing more.** Connect sends LeaveGroup and closes at once. Dropping that leaves its tasks waiting for a session timeout, so a leave is now carried out regardless.
- **Connect's sources are idempotent, as Java's producer is by default.** Connect turns that off. Three killed nodes doubled 20 of 12,000 records, and none with `producer.enable.idempotence=true`.
- **Pausing a node would show an old commit arriving late.** In eighteen simulated pauses none met a later connection's. The scenario now copies the calls, and delivers them again.
