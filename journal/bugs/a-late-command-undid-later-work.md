# A command that came late undid later work

**Found by** a reading of the code, for [late requests](../late-requests.md).

**How it showed.** A proxy held a `group reset`, a `group delete` or a `stream configure` whose command was ended and run again. Delivered later, it undid the group's newer commits, or brought back a short retention.
A Kinesis `DeleteStream` none of whose attempts was answered took the next stream of its name.

**Cause.** A nonce ties together only the attempts of one call. Nothing said how old a call was.

**Fix.** A native change names something that only an answer can have told its caller. If that is out of date, it is told the current one. A live caller asks again, and a dead one cannot.

| change | it names | kept |
|---|---|---|
| a group's reset or deletion | an index of the shard, which must not be from before the group's last change | in the [coordinator's memory](../../crates/groups/src/dates.rs). A new coordinator takes every group to have just changed |
| settings | how many times the stream has been configured | in the map |
| Kinesis's `DeleteStream` | the time of its signature, which must not be from before the stream | [nowhere](../../crates/kinesis/src/late.rs), but a node remembers its refusals, so that a slow clock's retry passes |

| rejected | why |
|---|---|
| Name the commits that the caller read | A group that is deleted and reads everything again has the same ones |
| One date for all of a shard's groups, or all streams | A busy neighbour could outdate every try |
| Refuse every Kinesis call that is older than its stream | A client with a slow clock could not delete a stream that it had just made |

An independent test showed that a command could not fail over to a node of release 0.3, since it went by its first node's build. It now goes by the cluster's version, which a node's identity gives.

**Cost.** Up to two more calls for each such native change. Both need cluster version 5 and a new client. Kinesis's other changes were still carried out, until [the map dated them](../late-requests.md#the-other-apis).

**Tests.** `test_late_commands.py`, `a_dated_change_undoes_nothing_that_came_after_its_date_under_any_coordinator` and `test_a_deletion_that_was_never_answered_leaves_the_next_stream_alone`.
