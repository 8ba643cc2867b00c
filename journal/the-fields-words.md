# The field's words

## The problem

Each mechanism was given a new name when it was written, to keep it apart from the others. The glossary grew to 83 rows, and a
reader who knew Raft and Kafka could not read a comment without it. Most of those things already had names.

## The choice

One script renamed everything but this journal: code, file names, logs, metrics, tests and docs. Renaming by hand, a crate at a time,
would have read better at first, but it would have conflicted with every change that was under way. The script could be run on those too.
Nothing on disk changed, so a few old words live on as constants there.

Two of the field's words now mean two things each, and we took that over coining more. A *coordinator* decides a reshard, as in two-phase
commit, or serves a consumer group, as in Kafka. A *checkpoint* is a reader's place, or the write-ahead log's.

## The words of older entries

| then | now |
|---|---|
| errand, petition | request (`PartitionRequest`, `ControllerRequest`) |
| receipt, verdict | ack, status |
| home, broker | entry node, relay |
| latecomers, bypass | hedged dials, detour |
| lane, scout, holdup, throttle | partition queue, circuit breaker, congestion window |
| beat, offbeat, lull, round, cadence, pace | batch interval, flush |
| courier, loan, parcel | writer thread, write job, frame buffer |
| ration, strained | read budget, overloaded (the gauge `tidelog_strained` is `tidelog_overloaded`) |
| shunned | quarantined |
| pulse, nudge, census | failure detector, heartbeat, liveness table |
| trial vote, stand, handover | pre-vote, campaign, leadership transfer |
| seat, ledger | membership, coordinator shard |
| decider, partner | coordinator, participant |
| bequest, dissolve | state transfer, finalize |
| companions | copyset |
| mark, witness | watermark (the number of a node's last synced write), and the peer that remembers it |
| restate, hollow, mend | checkpoint, out-of-line entry, repair |
| founding, founder | bootstrap, bootstrap node |
| vitals, chores | metrics, maintenance |
