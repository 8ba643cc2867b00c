# Every call of the native API, asked three questions

What if a copy of it comes a minute late? What if its node is cut off, or has just started? What if its stream was made again meanwhile? The answers are for version 3 and this build's clients, and come from reading, except where a test is named.

A node that is cut off can reach no leader, so it answers a call that needs one with `Unavailable`, and the client tries another. A name is not free again until most replicas of each of the old stream's partitions have heard of its deletion.
Ids of streams and partitions are never used again, so a call that names one cannot mean a later stream.

| call | a late copy | a node that is behind | a stream that was made again |
|---|---|---|---|
| a write | dropped by its producer's numbers. One that was given up in doubt [may still be stored](../docs/known-issues.md) | only a leader with a majority saves it | it names a partition, and the producer looks the name up again. The old stream [can say "saved"](../docs/known-issues.md) until it has heard |
| `Subscribe` | its id is not in use, so its pages are dropped | a follower serves only what is committed, and sends the reader on after half a second without a leader. It says itself [whether keys may have expired](bugs/a-running-copy-dropped-records.md) | it names a partition, and a remainder of its stream's id |
| `End`, `SlotEnds`, `SlotJumps` | changes nothing | a leader answers, once a majority has confirmed it | it names a partition |
| `LastKeySeq` | changes nothing | the same | the old stream's leader cannot be confirmed |
| `Resolve` | changes nothing | it may be old. Only the metadata group says that there is no such stream. A node that has just started asks that first | readers and `current_stream` have an open partition or the metadata group confirm it: `a_reader_that_was_first_told_of_a_deleted_stream_reads_the_live_one` |
| `ResolveAfresh` | changes nothing | the metadata group answers | it gives the new one |
| `OpenAmong` | changes nothing | it names none if it is cut off, or has just started or resumed. Otherwise it may be old, as `Resolve` may | it names the stream's id |
| `Lineage`, `EarlierLineage`, `PastPages` | changes nothing | it may lack the latest seals, which the partitions themselves then tell of: `a_time_is_found_in_partitions_that_the_entry_node_has_not_heard_of` | it names the stream's id |
| `Partition`, `History`, `LeftOut` | changes nothing | they may be old, and say so in their documents. What a node lacks is asked of the metadata group | `Partition` and `History` give the stream's id |
| `Status`, `ListStreams`, `Describe` | changes nothing | without the metadata group, one node's view. The command line warns. The libraries only say so in their documents | the same |
| `AssessForceSeal`, `SafeToStop`, `ListCredentials`, `ListUnreadTopics` | changes nothing | the metadata group answers | the first names a partition |
| `CreateStream`, `Drain`, `Undrain`, `RemoveNode`, `Issue`, `Revoke`, `UseStore`, `TakeOverStore`, `Upgrade` | the map has the answers to its last 8,192 nonces, refusals too | the metadata group makes it | a copy of a creation that was answered makes no second stream |
| `AmendStream`, `DeleteThisStream`, `KinesisOfThisStream`, `OldKeysClaimed` | the same | the same | each names the stream's id |
| `Reshard`, `ForceSealAsAgreed` | the same. A seal goes no further than its consent | the same | each names a partition |
| `IssueProducerIds` | at worst some ids go unused | the same | it has no stream |
| a member's heartbeat, `Lifeline` | commits only rise, and only for what that member owns. One that has left cleanly is not let in again | the coordinator answers, through its log | it names the stream's id |
| a group's `Create`, `Reset`, `Delete` | the shard has its last 4,096 nonces, and as many refusals. [`Create` had none](bugs/a-late-request-brought-a-group-back.md) | the same | the same. [The id could come from an old description](bugs/an-old-list-of-streams-hid-groups.md) |
| a group's `List`, `Describe` | changes nothing | the same. [An old list of streams hid groups](bugs/an-old-list-of-streams-hid-groups.md) | the same |

A change whose caller gave up without any answer may be made at any later time, once. Its error says so.
