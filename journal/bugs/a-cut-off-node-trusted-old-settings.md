# A node that was cut off trusted a topic's old settings

**Found by** a reading of the code, and then on real processes.

**How it showed.** One of four nodes was cut off from its peers, and a topic then got compaction. Once a tombstone had gone, 9 of 20 slow readers got its key's old value from that node, and never the tombstone. None did if the topic was compacted from the start.

**Cause.** A node stops serving old files after half a tombstone's life without the controller. It took that life, and whether the topic is compacted at all, from its own old map.
The rule hides no loss of records: it only makes a reader wait or go elsewhere.

**Fix.** A node that has lost most nodes, and has not heard the controller for 10 s, serves no sealed partition of any topic, unless one of its replicas of that topic has a leader.
To refuse whenever the controller is silent would stop reads of history while only the metadata group is down.

**Test.** `stalls/a_cut_off_node_serves_deleted_values`.

**Cost.** While most nodes are down, a running native reader no longer gets a topic's history from a survivor that has no leader of it. No new reader could begin without one anyway.

**Limits.** A node still goes by its old settings if it is cut off together with a leader of the topic, or with most nodes. That was not tried. It is a known issue, without a test.
