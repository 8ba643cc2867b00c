# Tables, and the memory limit

## The problem

`--memory` bounded the queues. The tables of keys and producers came on top, and nothing bounded the keys at all. Three nodes that were told to
stay under 256 MiB were sent 6 million records over 20 million possible keys, and reached 442.

## Keys

A key must never be forgotten early, or a resent reading is stored twice. That leaves:

| | |
|---|---|
| Keep the table on disk | The only way with no limit at all. But a disk read enters the write path, and inheriting must be designed again. Not tried. |
| Answer "busy" to a batch with a new key | Nothing is refused. But a session is one sequence, so its known keys wait behind the new one, for ever and with no error. Not tried. |
| **Refuse the one record** | Chosen. It uses up its number, like one that is out of sequence, and the rest of its batch is stored. |

The price is that a key's refused record may be overtaken by its next, if room appears in between. The next is then the key's first. Nothing is
misreported, and [the guide](../docs/billing.md) says how to avoid it.

Only a leader can refuse, and the node that is full may be a follower. Slack would not do, since a node that leads nothing would never be heeded. So a
full node tells the nodes that it shares partitions with, each second, and they believe it for five. While all have room, nothing is sent.

Only partitions that the map shows as open count towards refusing. Otherwise every reshard near the limit would refuse keys for a moment. All tables count
towards shrinking the queues. The caches do not shrink: they are a twelfth of the budget.

Keys expire only when their partition is advanced, so an idle partition would have kept its node full for good. A shortage now wakes the leaders.

## How much for keys

We began with half of the budget, reckoning that a reshard doubles a table. It is nearer three times. Peaks in MiB, of 256, with full tables,
in one run each on a loaded machine:

| | for keys | 8 of 16 partitions split in 4 s | all 16 split at once | the only partition splits |
|---|---|---|---|---|
| before | no limit | 442 | | |
| half of the budget | 88 | 209 | 314 | 350 |
| fewer copies | 88 | 203 | 305 | 308 |
| **16 MiB less** | 72 | 185 | 266 | 252 |

A snapshot had been encoded twice over, and a seal copied the table twice. Now a snapshot is one copy, and a seal none. We expected more from that. We
suspect that the rest is the buffers that a growing child leaves behind, which the allocator gives back late, and have not confirmed it.

The last step came after the audit saw 154 MiB of 128. Its two seeds then peaked at 92 and 110. We went no lower because 4 million keys on three nodes should fit the default, and take 175 MiB. That
run peaked at 351 of 512. The worst case is still over, and by these figures it would be further over at the default. The cure would be for the controller
to weigh tables before it begins many reshards at once.

## Producers

Refusing new sessions would stop known keys too, since every producer is new to a child. A roll empties the table, so a crowded node asks for the partitions with
the most sessions to be rolled. If all their producers are alive that gains nothing, so a partition must be of some age first.

20,000 producers restarted every 2 s, on nodes of 160 MiB. We first made them wait 30 s, and the peak was 177. The tables are alike, so they all double at
once. Halving their share did nothing (176). With a wait of 9 s as well, the peak was 144.

## Idle partitions

When memory is stuck behind a cut link, [an idle partition may still take one batch](bugs/what-the-fourth-search-found.md). A thousand could take a gigabyte. Now they share an eighth of the
budget, and beyond that take only 16 KiB each. In the scenario a node held 15 MB, and now holds under 10. A larger record waits until memory is freed.
