# What the sixth search found

This was the first long search since topics and cluster versions. At first about one seed in 25,000 failed. [What still fails](../searches.md) is listed apart.

## A flipped bit in an entry's index went unseen

**Found by** the million seeds of `0aa344e`, three times, as a panic: "entries are applied once, in order". The indexes were 71 for 7, 40 for 8 and 59 for 57.
Test: `a_flipped_bit_in_an_entrys_index_changes_nothing`.

An entry in a [shared file](../shared-files.md) has no checksum of its own. The chunk is rebuilt from its entries, and the chunk's checksum proves them. But a chunk does not store
indexes, since it counts them back from its last. So that one field was never checked, and the scrub saw nothing wrong. The node stopped at every replay. Worse, a leader that read
such an entry for a follower would have left it out if the wrong index was outside the range asked for. An append carries no indexes, so the follower could not have seen the gap. No seed did that.

Entries for a log are now decoded from the chunk's checked bytes, as they are when it was written out. So no field can escape, and they are consecutive by construction.
We first blamed the day's new reading of old entries in jobs. The hole was as old as shared files, and the wrong indexes, written in binary, gave it away.

## A reader of the object store waited behind its own look-ahead

A restored cluster took over 30 s to serve a topic of 70,000 records from a healthy store.
Scenario: `a_reader_does_not_wait_behind_its_own_look_ahead`.

A reader subscribes to as many as eight partitions beyond the ones that it is reading, with a little credit each. For each, the node fetches a run,
sends what the credit allows, and keeps the rest for a second in case the reader comes back. It will not, until it has finished the parents. When those runs
filled the cache, the parent's next run waited for room. Only time could end that wait, and it began again with each partition that came into view.

- **Keep every run for less than a second.** A slow reader would then fetch 16 MiB for each step, whenever the cache is contended. Not built.
- **Let a run that is needed now push out those that were fetched ahead.** The runs in the way had been begun, so that is not enough. Not built.
- **Have the client unsubscribe** from a partition ahead once its window is full. It would also change how live readers cross a seal. Not built.
- **Take a subscriber for idle** if it has used its first credit and gives no more for 100 ms. Its runs may then make way, as they do when it leaves. Chosen.
  A wrong guess costs one more fetch, once for each subscription, and only when the cache is short of room.

That is a new timer. A subscription does not say whether it is looking ahead, and making it say so would be a new wire format.

## A stalled leader spoilt every election

Its disk had stalled, one follower was too far behind to campaign, and the other began a pre-vote every 300 ms. A leader answers a pre-vote with a heartbeat, in case
the follower has merely forgotten it. That heartbeat came 8 ms before the third replica's pre-vote, every time, and made the candidate a follower again. Writes waited until the
disk recovered. It takes only a leader that is nearer to the candidate than the third replica is. A leader whose disk has stalled now sends no such heartbeat.
Scenario: `a_stalled_leader_is_nearer_to_its_only_rival_than_the_third_replica_is`.

## A producer would not cross a cut to a node that had been dead

A producer found two nodes dead. They came back, but its entry node's relay was cut off from them, and referred it to them again and again. It stayed, since its other
partitions were doing well, and it dials no node that is suspect, which a failure makes one for ten seconds. Now only a failure within the last connect timeout stops it.
Scenario: `the_other_side_of_a_cut_comes_back_after_producers_have_found_it_dead`.

## Where the simulator was wrong

Each of these had a second reader.

- **Its Kafka producer could not begin a new epoch.** A slot had forgotten the producer, and took it up again from a resent batch. The next batch
  then left a gap for ever, and Kafka's clients answer that with a new epoch, once nothing is in flight. Ours looked only when its oldest batch was answered, and by then it had
  always sent another again. It now holds its retries until the rest are answered. The check, and the grounds on which an epoch may begin, are as they were.
- **An offset was rightly called out of range.** A consumer fetched from beyond the end, and while that answer was held up, it happened to seek to the very same offset,
  which by then existed. Its fetches had not changed, so the answer was to a question that it was still asking. A seek to where it already is now changes nothing.
- **Thirty seconds were too few for 70,000 records** on a link of 500 kB/s, or from pages of one record each. The consumers were reading 1,500 to 4,000 a second when
  time ran out. On links under 1 MB/s, or with pages under 128 bytes, one that has read 30,000 may now go on, for as long as it is given 400 in every second.
  We first allowed that in any run, and the second reader pointed out that it would excuse a reader that is slow for no reason.
