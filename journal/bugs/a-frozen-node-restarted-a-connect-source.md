# A frozen node had Connect start a source again from an old offset

**Found by** a review of bfbccf96. One node was paused for 20 s, and over 3,000 of an idempotent source's records were stored twice.

**Cause.** A worker leaves a silent coordinator at its session timeout, 10 s, and stops its tasks unless it has found another 3 s later. It asks any broker that it has been shown, and that could be the frozen one.
Records that wait there then keep the task from committing its offset, and its next start makes them again, with a new producer and new times.
And a worker that did find another had just been expelled, so its tasks could be given to a second worker while it still ran them.

**Fix.** It was first given up, since no rule could know the copies. But [the task need not stop](../../crates/kafka/src/groups/workers.rs).

- A worker is never shown the node that is its first choice of coordinator, so it asks only others. It is known by being Java, with a `client.id` that begins `connect-`.
- Its stand-in is one that it is shown. So once all nodes are well, a heartbeat there gets `NOT_COORDINATOR`, and it goes back.
- A worker is expelled 5 s later than its session timeout.

**Tests.** `test_workers.py` has the first two by hand, and a real worker. `a_worker_of_connects_has_time_to_leave_a_frozen_node` has the third.
Three real workers were also taken through seven freezes of 18 to 70 s and two kills, with no delay before lost tasks are given out. There was no rebalance, and nothing was doubled.

**Cost.** A dead worker is missed 5 s later.

**A tester** found two new bugs in the first form, which knew a worker by its asking about every topic. Java's consumer of a pattern does too, and after one restart it was left with a single broker, whose freeze stalled it.
Now only the id counts, and a worker is shown all the other nodes, even those that are down. And behind proxies each node saw a worker at another address, chose another coordinator, and sent it on for ever.
Now its address does not count, and only a connection's third heartbeat can send it back. The tests by hand have both.

## What is left

A worker that has been given another `client.id` is not known for one: its first requests are a consumer's. It gets only the 5 s.
By reading, a worker may still ask the frozen node if that is a stand-in: while another is unusable, for ten seconds after that is back, or for five minutes after its first choice was removed.

A task that stops for another reason while a node is frozen cannot commit its offset either. That reason can be a second frozen node, or a worker that leaves.
The copies are new records by every sign, and Kafka prevents them only with transactions. `test_a_connect_source_that_starts_again_from_an_old_offset_is_stored_once` sends them by hand, and is expected to fail.
