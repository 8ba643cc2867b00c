# A node that was cut off trusted a topic's old settings

**Found by** a reading of the code, and then on real processes.

**How it showed.** One of four nodes was cut off from its peers, and a topic then got compaction. Once a tombstone had gone, 9 of 20 slow readers got its key's old value from that node, and never the tombstone. None did if the topic was compacted from the start.

**Cause.** A node stops serving old files after half a tombstone's life without the controller. It took that life, and whether the topic is compacted at all, from its own old map.
The rule hides no loss of records: it only makes a reader wait or go elsewhere.

**Fix.** A node that has lost most nodes, and has not heard the controller for 10 s, serves no sealed partition of any topic, unless one of its replicas of that topic has a leader.
To refuse whenever the controller is silent would stop reads of history while only the metadata group is down.

**Test.** `stalls/a_cut_off_node_serves_deleted_values`.

**Cost.** While most nodes are down, a running native reader no longer gets a topic's history from a survivor that has no leader of it. No new reader could begin without one anyway.

## A node that is cut off together with a leader

Such a node still went by its old settings. Nothing that it can see tells it otherwise, so the controller waits instead: a topic that gets compaction or a shorter life drops no tombstone until every node has reported a map that has the change.

| option | why not |
|---|---|
| Ask the controller's own memory of the reports, at each round | A new controller has none from a dead node, which would then keep every topic's tombstones though it knew their settings. So the map notes when all have heard |
| Wait only for the topic's holders | Any node serves a released partition |
| Drop the overdue tombstones as soon as the last node has heard | It may be cut off again before it hears of the rounds that it has missed, and then serves old files for half a life. So the lives begin anew |

**Cost.** A node that is dead during such a change keeps the topic's tombstones until it is removed. A topic that is compacted from its creation waits for nobody.

**Test.** `tombstones_wait_until_every_node_has_heard_that_they_may_go`.
