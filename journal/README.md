# The journal

Why tidelog is the way it is. An entry gives a problem, the options that were tried with their numbers, and the guesses
that were wrong. Each was written when its decision was made, unless it says otherwise, so
[the docs](../README.md#more) win where they differ.
Most timings here were taken on a busy machine: [performance](../docs/performance.md) has the careful ones.

[The glossary](../docs/glossary.md) has the words that entries take for granted, and older ones use
[words that have since been replaced](the-fields-words.md). *Earlier measurements* are those of small
experiments that came before this code, and *the starting design* is the plan that they led to. A *load average* is that of
the whole 32-core machine, other work included.

## Twelve decisions that matter most

Each says what lost, and where its code is. A design that was only reasoned about, or tried outside this repository, has no commit.
Every hash is in the history of `main`.

1. **[The seal has one commit point](the-seal.md),** in a parent's own log, so a reshard finishes with the metadata group down.
   Deciding in the metadata group, and having the controller drive each step, were never built.
2. **[A partition rolls, and never changes its members](rolling.md).** Repairs and moves are reshards too, so load moves before any record is copied.
   Changing a partition's members through Raft was never built.
3. **[A producer asks the sealed parent what it stored](deduplication.md).** Children inherit no table of producers.
   Inherited tables, and a window of recent record ids, were weighed on small models and never built.
4. **[Offsets run on from parent to child](offsets-run-on.md),** so a checkpoint names no partition and stays small.
   Counting each partition from 0 was never built.
5. **[Every start is treated as if the disk might be old](old-disks.md).**
   Waiting for every member lost as the default, and is still there as `--strict-recovery`. Trusting the disk exists only as a test's mutant.
6. **[Autoscaling steers the count by the stream's total](autoscaling.md),** and chooses partitions by their share of it.
   Thresholds on each partition, and four variants, were run in a model of the cluster and never committed.
7. **[Decisions are made by state machines without I/O](state-machines.md),** so a simulator runs the code that ships.
   An async core was never built.
8. **[The write path moves batches, not records](the-write-path.md).**
   A sequence for each producer and partition is in `a92b2cb`, and a request and an ack for each batch in `d802499`.
9. **[Writes are routed through cells, and batched at aligned intervals](cells-and-intervals.md).**
   Routing straight or through columns, and batching in rounds, are all in `50b4833`, and `16a457e` removed columns and rounds.
   Before those, the first version (`0f45b46`) sent everything at once, `86831df` left writes waiting in the socket, and `f1b8aec` had a design for each of three sizes of cluster.
10. **[A busy node leaves its records in the write-ahead log](shared-files.md),** and so writes them once. Restarts stalled until [old entries were read in jobs](reading-back.md).
    Writing them twice is in `887cfe8`, and syncing each batch in its partition's file in `7a4ffe2`.
11. **[Sealed partitions go to an object store](object-store/archiving.md),** under names that are never used twice, with one sweeper.
    Hand-written machines for its jobs, blocking jobs, and an object for each chunk were never built.
12. **[Kafka's clients see fixed slots](slots.md),** over partitions that move.
    Native offsets as Kafka's, and both simple rules for an unknown producer, failed on a stand-in that was never committed. An index of offsets was never built. Producers' rows in an `IndexMap` are in `02041fb`.

The other entries follow by subject. The bugs in bold are among the worst.

## Resharding and consensus

- [Raft: the `raft` crate, with no ticks](raft-library.md)
- [A cut in mid-seal: clients forward the signals](a-cut-in-mid-seal.md)
- [Ending partitions that are damaged or partly restored](ending-damaged-partitions.md)
- [Forcing a seal: in the map, not in the group](force-seal.md)
- [One record of a loss](one-record-of-a-loss.md)
- Bugs:
  - [One expired key stopped every stream of its nodes, and doubled their memory](bugs/an-expired-key-stopped-every-stream.md)
  - [With long keys, a split held writes for over 10 s](bugs/long-keys-stalled-writes-at-a-split.md)
  - [Children that the map had not heard of were not held to `--memory`, nor asked for a key's number](bugs/children-that-the-map-lacked-were-left-out.md)
  - [Tiny records on their way to the object store took nodes past `--memory`](bugs/tiny-records-in-the-store-passed-the-memory-limit.md)
  - [A lost zone was found one node at a time](bugs/a-lost-zone-was-found-node-by-node.md)
  - [Across a cut that follows no zone, relays were tried in turn](bugs/relays-were-tried-in-turn.md)
  - [Questions went to the wrong side of a cut for as long as it lasted](bugs/questions-never-left-the-wrong-side.md)
  - [A slow reader of the object store kept others waiting for all of its run](bugs/a-slow-reader-kept-its-run.md)
  - [Readers stayed with a holder whose pages trickled](bugs/readers-stayed-with-a-thin-holder.md)
  - [A reader stayed with a quarantined holder](bugs/a-reader-stayed-with-a-quarantined-holder.md)
  - [A producer waited for the dead holder of an archived partition](bugs/a-producer-waited-for-an-archived-partitions-holder.md)
  - [Five seeds on which a write, a client or a merge waited](bugs/five-seeds-that-waited.md)
  - [A death after a long flood of unequal disks held a small write](bugs/a-death-after-a-long-flood-held-a-write.md)
  - [New records that went with a retry were acknowledged without their offsets](bugs/a-retry-took-new-records-offsets.md)
  - [A merge waited for one large batch after another](bugs/a-merge-waited-for-batch-after-batch.md)
  - [A light write was refused for the company that it kept](bugs/a-light-write-was-refused-for-its-company.md)
  - [A producer waits for one commit more after it has changed nodes](bugs/a-producer-waits-one-commit-more-after-a-move.md)
  - [Five known issues that had no test](bugs/five-waits-that-had-no-test.md)
  - [A throttled producer was left behind](bugs/a-throttled-producer-was-left-behind.md)
  - [One cut link could leave a range dead](bugs/one-cut-link-stopped-a-reshard.md)
  - [A freeze was taken for the void one before it](bugs/new-freeze-taken-for-a-void-one.md)
  - [On slow disks no election ever finished](bugs/elections-outran-slow-disks.md)
  - [A follower stayed loyal to a leader that had resigned](bugs/follower-loyal-to-a-leader-that-resigned.md)
  - [A full follower refused the only entries that could empty it](bugs/follower-full-of-uncommitted-entries.md)
  - [The late writes and slow readers that long searches had left](bugs/the-searchs-last-late-writes.md)
  - [The metadata group waited for ever for a learner](bugs/learner-had-the-longest-log.md)
  - [A leader applied its own removal, and panicked](bugs/leader-applied-its-own-removal.md)
  - [A removed voter deleted its log while its vote was still needed](bugs/removed-voter-left-too-soon.md)
  - [Every new voter panicked, or was never promoted](bugs/snapshot-applied-before-it-was-durable.md)
  - [A voter deleted its log because of an old dismissal](bugs/old-dismissal-deleted-a-voters-log.md)
  - [Replacing a voter that was down left only two, and one of those was wiped](bugs/replacing-a-voter-left-only-two.md)
  - [One zone had most of the votes, and then took them all](bugs/one-zone-had-the-votes.md)
  - [A machine that came back was given second copies of its own files](bugs/two-copies-on-a-returning-machine.md)
  - [More ways in which the longest log could not lead](bugs/longest-log-could-not-lead.md)
  - [A burst of heartbeats drew the same entries dozens of times](bugs/heartbeats-drew-the-same-entries.md)
  - [A reshard was rolled back only because every node was slow](bugs/slow-reshard-rolled-back.md)
  - **[A former voter came back with no log, and two histories were committed](bugs/returning-voter-had-forgotten.md)**
  - [A passing cut took voters for good](bugs/a-passing-cut-took-voters-for-good.md)
  - [Followers lost a leader by turns](bugs/followers-lost-a-leader-by-turns.md)
  - [A node that lagged as a follower could not lead](bugs/a-lagging-follower-could-not-lead.md)

## Writing each record once

- [The key table, and how children inherit it](key-table.md)
  - [Smaller key tables](smaller-key-tables.md)
  - [Splits that carry key tables](splits-with-key-tables.md)
  - [Key tables in buckets, sent at a pace](key-tables-in-buckets.md)
  - [What a `key_seq` costs a node](what-a-number-costs.md)
  - [The steep morning on a new machine](a-morning-in-new-memory.md)
- [Fixed limits that a month of load, or a large `--memory`, would pass](fixed-limits.md)
- [Fifty thousand producers in one process](producer-pool.md)
- [One congestion window](one-congestion-window.md)
- [One pool of endpoints, with one score](one-pool-of-endpoints.md)
- Bugs:
  - [A restart could make one replica's sealed file differ](bugs/key-table-clock-lost-in-snapshot.md)
  - [A new producer was told "unknown" by a node that had just started](bugs/routes-older-than-retention.md)
  - [A producer never heard of nodes that joined after it](bugs/producer-never-heard-of-new-nodes.md)
  - [A client took over five seconds to find a node that worked](bugs/client-walked-through-lost-nodes.md)
  - [Clients stayed in a zone that was cut off](bugs/clients-stayed-in-a-cut-off-zone.md)
  - [A cut left leaders on both sides, and no home reached them all](bugs/leaders-on-both-sides-of-a-cut.md)
  - [Clusters that were starved of processor time stalled for a minute](bugs/starved-clusters-stall.md)
  - [Clients moved faster than nodes could greet them](bugs/clients-moved-faster-than-nodes-could-greet-them.md)
  - [Thin links between nodes carried only repeats](bugs/thin-links-carried-only-repeats.md)
  - [On busy disks, votes queued behind records, and partitions merged](bugs/votes-queued-behind-records.md)
  - [Some floods got round the pace, and kept light writers waiting](bugs/floods-that-got-round-the-pace.md)
  - [A Kafka batch without an id timed out at a busy leader, and was overtaken](bugs/a-batch-without-an-id-timed-out-at-a-busy-leader.md)
  - [A batch with a padded number could stop a busy leader](bugs/a-padded-batch-stopped-a-busy-leader.md)
  - [A peer that kept dying held a busy cluster back for good](bugs/a-flapping-peer-throttled-a-busy-cluster.md)
  - [A node was called safe to stop beside a disk that was too slow for a failover](bugs/safe-to-stop-beside-a-slow-disk.md)
  - [A node's loop waited for a write to its run file](bugs/the-loop-waited-for-the-run-file.md)
  - [An injected sync delay outlasted its order](bugs/an-injected-delay-outlasted-its-order.md)
  - [Under overload, equal disks looked unequal, and leaders were deposed](bugs/equal-disks-looked-unequal.md)
  - [`produce` misread ordinary files](bugs/produce-misread-ordinary-files.md)

## Reading

- [Reading through lineage](reading-through-lineage.md)
- [A checkpoint carries its history](a-checkpoint-carries-its-history.md)
- [Consumer groups](consumer-groups.md)
- [Kafka's groups: in the log, with tickets](kafka-groups.md)
- [Every Kafka call: late, at a stale node, and in a topic that is made again](every-call-kafka.md)
- [A dead member's keys move in half a second](lifelines.md)
- [Nine million deliveries a second](nine-million-deliveries.md)
- [Cheaper clients](cheaper-clients.md)
- [What the generator costs](what-the-generator-costs.md)
- [Readers in their own zone](readers-in-their-zone.md)
- [A reader is live by its lag](live-by-lag.md)
- [Parcels: sending readers the block's own bytes](parcels.md)
- Bugs:
  - [A joining member was told that it had been replaced](bugs/joining-member-told-it-was-replaced.md)
  - [A reader used half of a small buffer](bugs/small-buffer-half-used.md)
  - **[The client APIs lost, doubled, skipped and reordered records](bugs/the-client-apis-gave-wrong-answers.md)**
  - [A slow pipe held up checkpoints](bugs/a-slow-pipe-held-up-checkpoints.md)
  - [A reader shunned healthy holders](bugs/a-reader-shunned-healthy-holders.md)
  - [A topic's name never uses an offset twice](bugs/a-name-never-uses-an-offset-twice.md)
  - [A node gave an earliest offset from before a cut](bugs/a-stale-earliest-offset.md)
  - [`retention.bytes` deleted what Kafka keeps](bugs/retention-bytes-deleted-what-kafka-keeps.md)
  - [The earliest offset was before a jump](bugs/the-earliest-offset-was-before-a-jump.md)

## Disks

- [The block: sorted, framed and compressed once](the-block.md)
- [The leader packs the block, and old partitions roll](the-leader-packs-the-block.md)
- [A quicker codec for templated records](the-stencil-codec.md)
- [Rows on the write path: packed once, by the client's library](rows-on-the-write-path.md)
- [Shapes and rows: a codec for one value](shapes-and-rows.md)
- [One way to the disk](one-way-to-the-disk.md)
- [A partition's file of packed blocks](chunks-of-packed-blocks.md)
- [Transactions over partitions that move](transactions.md)
- [Compaction in rounds and generations](compaction.md)
- [Counting the bill: readings, and bytes across zones](counting-the-bill.md)
- [Clients in their zones](clients-in-their-zones.md)
- [How a node lays out its disk](storage-layout.md)
- [Telling a torn write from a damaged one](torn-or-damaged.md)
- [Cloned folders: look for the original, and let every member fence it](cloned-folders.md)
- [Copying and mending are one thing](mending-files.md)
- [Writing large entries once, and the rest of the bulk path](writing-once.md)
- [Reading old entries without stopping the node](reading-back.md)
- [Bulk writes: the disk was quicker than we thought](huge-pages-for-the-disk.md)
- [One loop for a node, or partitions spread over cores](cores.md)
- [Sharing a turn with worker threads](sharing-a-turn.md), and then [a lighter loop](a-lighter-loop.md)
- [What the real peak costs](what-the-real-peak-costs.md)
- [Compression: measured, and left out](compression.md)
- Bugs:
  - **[The cluster called itself healthy with damaged files, and records were lost](bugs/healthy-with-damaged-files.md)**
  - [A group could go on without saved records, and say nothing](bugs/went-on-without-saved-records.md)
  - [A damaged replica took a hollow entry for an empty one](bugs/hollow-entry-taken-for-an-empty-one.md)
  - [An old disk could forget that it had been found out](bugs/exposed-disk-forgot-that-it-was-exposed.md)
  - [A seal carried a flipped bit along, unseen](bugs/rot-carried-into-a-sealed-file.md)
  - [Five flipped bits on three replicas were never repaired](bugs/interleaved-rot-was-never-repaired.md)
  - [A node could not always start on a full disk](bugs/no-start-on-a-full-disk.md)
  - **[A file that could not be read was taken for a damaged one](bugs/unreadable-taken-for-damaged.md)**
  - [On a busy node the scrub checked nothing](bugs/scrub-read-only-what-was-expiring.md)
  - [Checking files held up a restart](bugs/checking-files-held-up-a-restart.md)
  - [Copying a file took two disk jobs for each step](bugs/copying-took-two-jobs-a-step.md)
  - [A forgotten term hid a fork](bugs/a-forgotten-term-hid-a-fork.md)

## History in an object store

- [Errors that mean "try again", from S3 and from disks](errors-that-pass.md)
- [Pages: a map that does not grow with history](object-store/pages.md)
- [Reading objects](object-store/reading.md)
- [History that is compressed: objects, narrow readers and trips](packed-history.md)
- [History in columns](history-in-columns.md)
- [Finding a trip in the nodes' own files](finding-a-trip.md)
- [Archiving without holding up writes](object-store/sharing-the-disk.md)
- [A restore is a forced seal of all that the store lacks](object-store/restore.md)
- [After a restore: who is real, who closes, and who waits](object-store/after-a-restore.md)
- Bugs:
  - [A restore believed old folders](bugs/a-restore-believed-old-folders.md)
  - [Readers that had gone kept the cache](bugs/readers-that-had-gone-kept-the-cache.md)
  - [A quiet partition was never archived](bugs/a-quiet-partition-was-never-archived.md)
  - [Archiving stopped for good after `give-up`](bugs/a-stamp-was-used-twice.md)
  - [A restore listed false losses in a store that lists in no order](bugs/a-store-that-lists-in-no-order.md)
  - [An object without records outlived a restore](bugs/an-empty-object-outlived-a-restore.md)

## Running a cluster

- [Machines that follow the load: count records, and leave the machines to others](following-the-load.md)
- [Placement and repair: small policies over one survey](placement-and-repair.md)
- [The shell around a node](the-shell.md)
- [Versions: one number, which an operator raises](versions.md)
- [Migrating at a stop of all nodes, instead of running beside old builds](migration.md)
- [Serving at one version, and testing from recorded disks](one-version.md)
- [Packaging, and a test run that uses its cores](packaging.md)
- [Whose a consumer group is](whose-a-group-is.md)
- [Security](security.md)
- [The audit trail is a stream, and a change waits for it](the-audit-trail.md)
- [Rights change, and a connection's do not](rights-that-change.md)
- [No request may cost much more than its size](hostile-requests.md)
- [Watching a cluster: one figure for health](watching-a-cluster.md)
- Bugs:
  - [A node that was only partly cut off stopped writes](bugs/partly-cut-off-node.md)
  - [Two healthy nodes could not keep a link](bugs/old-connection-hid-the-new-one.md)
  - [Moving a leader for balance cost more than a crash](bugs/balance-cost-more-than-a-crash.md)
  - [A storm of TLS handshakes fed itself](bugs/handshake-storm.md)
  - [A move for balance put two replicas on one machine](bugs/balance-ignored-machines.md)
  - [One machine got two of three votes](bugs/one-machine-got-two-votes.md)
  - [One slow clock could have retention delete new records](bugs/one-slow-clock-deleted-history.md)
  - [A newcomer that never joined kept the cluster unhealthy](bugs/unseated-newcomer-kept-the-cluster-unhealthy.md)
  - [The cluster called itself healthy with two replicas in one zone](bugs/healthy-with-two-replicas-in-a-zone.md)
  - [A starved node did not say so](bugs/a-starved-node-did-not-say-so.md)
  - [A drain polled a node that was cut off](bugs/a-drain-polled-a-node-that-was-cut-off.md)
  - [Two waits that began again](bugs/two-waits-that-began-again.md)
  - [What the sixth search found](bugs/what-the-sixth-search-found.md)
  - [Every local user could read a secured node's records](bugs/every-local-user-could-read-the-records.md)

## Speed and scale

- [The first version](first-version.md)
- [Timing the day and its faults](timing-the-day-and-its-faults.md)
- [Timing release 0.3](timing-release-0.3.md)
- [Timing release 0.4](timing-release-0.4.md)
- [Earlier runs](earlier-runs.md): the figures of earlier commits
- [The node as parts that own their state](parts-of-a-node.md)
- [Timeouts in one place, and zones that are far apart](timeouts.md)
- [Failover in half a second, and none for a busy node](quick-failover.md)
- [A lost zone filled one node's loop](bugs/a-lost-zone-filled-one-loop.md)
- [A busy cluster keeps a slow zone's leads](bugs/a-busy-cluster-keeps-a-slow-zones-leads.md)
- [One stolen machine halved a busy cluster](bugs/a-stolen-machine-halved-the-cluster.md)
- [A node that came back was kept idle](bugs/a-returning-node-was-kept-idle.md)
- [A late election on lossy links](bugs/a-late-election-on-lossy-links.md)
- [Nodes that stutter](stuttering-nodes.md)
- [The wire format: postcard, and by hand for what every record pays](wire-format.md)
- [Numbered fields: a list at the end of each struct](numbered-fields.md)
- [Beside Kafka, like for like](beside-kafka.md)
- [What a future for each record costs](a-future-for-each-record.md)
- [Stretching the batch interval](stretching-the-interval.md)
- [Replication that pays for each peer](paying-for-each-peer.md)
- [Steps that end when their inputs have come](steps-that-end-on-arrival.md)
- [Where the day's time goes](where-the-days-time-goes.md)
- [The real peak with packed blocks: the loops are full](the-real-peak-with-packed-blocks.md)
- [Rows all the way to the reader](rows-to-readers.md)
- [What readers cost a node](the-read-paths-cost.md)
- [Overlapping intervals, a wait to aim for, and two shifts](overlapping-intervals.md)
- [The day's lost tenth, and what disks cost the peak](the-day-and-the-peak-again.md)
- [The day's lost tenth did not repeat, and its 50 MB are a monitor's](the-days-tenth-did-not-repeat.md)
- [Did packed blocks make small writes dearer?](small-writes-after-packing.md)
- [Late bursts fed themselves](late-bursts.md)
- [The beat: wait once](the-beat.md)
- [The beat, rounds and `--pace`: are three too many?](beat-or-rounds.md)
- [Waves: what nine nodes do at the same moment](waves.md)
- [Connections: relay through one node](connections.md)
- [Writes are relayed in bundles](relaying-in-bundles.md)
- [Finding a home when a zone is lost](finding-a-home.md)
- [Tables, and the memory limit](tables-and-the-memory-limit.md)
- [Overload that fed itself](overload.md)
- [No remedy starves the writes: a lost zone, a slow zone, a fleet's return and a cut](no-remedy-starves-the-writes.md)
- [Leads and writers go by load](leads-by-load.md)
- [One cell for 24 nodes](one-cell-for-24-nodes.md)
- [A fleet returns from an outage](a-fleet-returns.md)
- [A busy node says so, and owes an answer for each batch](a-busy-node-says-so.md)
- [Credit, and one fair queue](credit.md)
- [One starved machine](one-starved-machine.md)
- [Quotas](quotas.md)
- [A short flood left the cluster collapsed](bugs/a-flood-left-the-cluster-collapsed.md)
- [One slow node](slow-nodes.md)
- [What an idle node does](calm-links.md)
- [Getting the map to 1,000 nodes](spreading-the-map.md)
- [A map of any size: fragments, below both Raft and the map](large-messages.md)
- [Tails come from leaders](tails-from-followers.md)
- [2,000 readers set off at once](many-readers-of-history.md)
- [1,000 starved nodes take each other for dead](false-alarms.md)
- [On separate machines, packets are the cost](packets.md)
- [1,000 nodes lose a zone](losing-a-zone.md)
- [1,000 nodes under load: five causes](a-thousand-nodes.md)
- [96 servers, and the real day](a-hundred-machines.md)
- [The real day, again](the-real-day-again.md)
- [The real day on twelve machines](twelve-machines.md), and [where its time goes](where-the-time-goes.md)
- [Values for the benchmark](values-for-the-benchmark.md), and the real peak before and after packing
- [What the heap itself costs a node](the-heaps-cost.md)
- [What a request through the Kafka port costs](the-kafka-ports-cost.md)
- [Pipes, and connections that have gone cold](pipes-and-cold-connections.md)
- [Where a record through the Kafka port costs](where-a-kafka-record-costs.md)
- [The fleet's day through Kafka's clients](the-day-through-kafkas-clients.md)
- [The merges that seemed to hold their range for nine seconds](late-gateways.md)
- [On 221 machines, beside the floor](on-many-machines.md)
- [A full cluster must not be made fuller](full-clusters.md)
- [On 238 machines: a longer interval, and the real day met](on-238-machines.md)
- Bugs:
  - [With no fault at all, some partitions stalled for half a second](bugs/a-stall-of-half-a-second.md)
  - [With very slow syncs, one producer could not keep up](bugs/slow-syncs-cap-a-producer.md)
  - [On slow disks, gathering records cost more than the merge](bugs/gathering-cost-more-than-the-merge.md)
  - [The storm of stale producers stalled on slow disks](bugs/stale-maps-on-slow-disks.md)
  - [A small node outgrew its memory](bugs/a-small-node-outgrew-its-memory.md)
  - [Probes went the same way twice](bugs/probes-went-the-same-way-twice.md)

## Other ways in

- [Python polls the Rust futures itself](python-binding.md)
- [The Kinesis API is a client, with no rights of its own](kinesis-api.md)
- [What AWS's own clients needed](kinesis-clients.md)
- [What Kafka's requests ask of a broker](what-kafka-requests-ask.md)
- [Exporting each record once](exporting-once.md)
  - [One record's time spoiled an exported file](bugs/one-time-spoiled-an-exported-file.md)
- [Kafka's consumer protocol, when requests come twice or late](the-consumer-protocol.md)
- [Lag in seconds, and skipping a record](skipping-a-record.md)
- [A plain POST](a-plain-post.md)
- [Timing Python, the command line, Kinesis, POST and export](timing-the-other-interfaces.md)
- [Every call of the Kinesis API, late or at a node that is behind](every-call-kinesis.md)
- [Numbered readings through Kafka's API](numbered-readings.md)
- [One rule for numbered readings](one-rule-for-numbers.md)
- [Holes just after retention's floor were out of range](bugs/holes-at-the-floor-were-out-of-range.md)
- [A Kafka producer's row in 200 bytes](packed-rows.md)
- [Transactions over partitions that move](transactions.md)
- [Deleting a topic with an open transaction stopped the cluster](bugs/a-deleted-topic-stopped-its-coordinators.md)
- [The Kafka listener](kafka-listener.md)
- [One table of Kafka's client libraries, and a typed header](one-table-of-clients.md)
- [Comparing every answer with Apache Kafka's](comparing-with-kafka.md)
- [The dashboard keeps the lineage in the browser](dashboard.md)
- [A group's lag in seconds comes from its oldest record](lag-in-seconds.md)
- [Reading a little: one header, and a key's latest records](reading-a-little.md)

## Testing

- [The simulator](simulator.md)
- [The real gateways run in it, on a paused clock](gateways-in-the-simulator.md)
- [Long searches](searches.md): what failed, and how often each rare branch ran
- [Checking every record](checking-every-record.md)
- [One history checker](one-history-checker.md)
- [Mutants in place of switches](mutants.md)
- [The mutants of release 0.3](mutants-of-release-0.3.md), and [sixteen more survivors](sixteen-surviving-mutants.md)
- [Earlier reproductions that no longer reached a verdict](earlier-reproductions.md)
- [Power loss on separate machines](power-loss.md)
- [An hour of faults](soaks.md)
- [Are the tests that changed as strict as they were?](changed-tests.md)
- [Running the tests from two queues](one-queue-for-tests.md)
- [Why each whole run failed a different test](races-in-tests.md)
- [Every call of the native API, asked three questions](every-call-native.md)
- [Auditing the libraries and the object store](auditing-the-libraries.md)
- Bugs:
  - [Forced seals were excused from more checks than they needed](bugs/forced-seals-were-checked-too-little.md)
  - [Smaller bugs that the first random search found](bugs/small-bugs-of-the-first-search.md)
  - [The benchmark called lawful repeats duplicates, and missed unlawful ones](bugs/duplicates-that-were-not.md)
  - [What the audit found on a starved machine](bugs/what-the-audit-still-finds.md)
  - [186 duplicates in a stalled cluster](bugs/duplicates-in-a-stalled-cluster.md)
  - [What the third search found](bugs/what-the-third-search-found.md)
  - [What the fourth search found](bugs/what-the-fourth-search-found.md)
  - [What the fifth search found](bugs/what-the-fifth-search-found.md)
  - [Local clusters took ports that were not theirs to keep](bugs/ports-among-the-ephemeral.md)
  - [What a last review found](bugs/what-a-last-review-found.md)
  - [What a review of the overload and beat work found](bugs/what-a-second-review-found.md)

## The review of release 0.2

A review reproduced about eighty bugs around the seal and deduplication. Those that are still open are in the [known issues](../docs/known-issues.md).

- [What the fixes cost](the-cost-of-the-safeguards.md)
- [Everything that deletes or overwrites a saved record](deleting.md)
- [The checks of release 0.4](checks-of-release-0.4.md)
- [Checks of the promises](promise-checks.md), [why 31 scenarios failed on a starved machine](a-starved-audit.md), and [the last checks of the fixes to release 0.3](the-last-checks.md)
- Bugs:
  - [A backlog never left a slow link that loses packets](bugs/a-backlog-never-left-a-lossy-link.md)
  - [A stranger's empty headers filled the memory](bugs/empty-headers-filled-the-memory.md)
  - [Slots and autoscaling minimums were not weighed](bugs/slots-and-minimums-were-not-weighed.md)
  - [A monitor froze the metadata leader](bugs/a-monitor-froze-the-metadata-leader.md)
  - [One reader stopped every consumer group](bugs/one-reader-stopped-every-group.md)
  - [Heartbeats for no group filled a coordinator's memory](bugs/heartbeats-for-no-group-filled-the-memory.md)
  - [Narrow subscriptions froze the nodes](bugs/narrow-subscriptions-froze-the-nodes.md)
  - [A gzip batch froze the Kafka port](bugs/a-gzip-batch-froze-the-kafka-port.md)
  - [Small OffsetFetch requests filled the memory](bugs/small-offset-fetches-filled-the-memory.md)
  - [librdkafka gave up on its group's offsets](bugs/librdkafka-gave-up-on-its-offsets.md)
  - [A static member read the topic that it had left](bugs/a-static-member-read-its-old-topic.md)
  - [A second assignment moves librdkafka](bugs/a-second-assignment-moves-librdkafka.md)
  - [Reused numbers filled every replica's memory](bugs/reused-numbers-filled-the-memory.md)
  - [A backup of the cluster destroyed the archive](bugs/a-backup-of-the-cluster-destroyed-the-archive.md)
  - [A backup that started first took the store](bugs/a-backup-that-started-first-took-the-store.md)
  - [Nothing read what was kept](bugs/nothing-read-what-was-kept.md)
  - [A failed try at a restore kept objects](bugs/a-failed-try-at-a-restore-kept-objects.md)
  - [A part of a file passed for all of it](bugs/a-part-of-a-file-passed-for-all-of-it.md)
  - [A stub took another partition's entries](bugs/a-stub-took-another-partitions-entries.md)
  - [A damaged footer set the kept file aside](bugs/a-damaged-footer-set-the-kept-file-aside.md)
  - [A crash doubled what was set aside](bugs/a-crash-doubled-what-was-set-aside.md)
  - [A lost start cost a whole write-ahead file](bugs/a-lost-start-cost-a-whole-write-ahead-file.md)
  - [Damage set kept records aside](bugs/damage-set-kept-records-aside.md)
  - [A salvage named a file that it had not written](bugs/a-salvage-named-a-file-that-it-had-not-written.md)
  - [Rot waited for a start](bugs/rot-waited-for-a-start.md)
  - [A release did not wait for its reread](bugs/a-release-did-not-wait-for-its-reread.md)
  - [A change of settings undid another](bugs/a-change-of-settings-undid-another.md)
  - [A cluster that had found itself full moved no work off a bad disk](bugs/a-full-cluster-kept-a-bad-disk.md)
  - [A deleted or touched file went unnoticed](bugs/a-deleted-file-went-unnoticed.md)
  - [A deleted stream said "saved" after its name was used again](bugs/a-deleted-stream-said-saved.md)
  - [A drain ended before the last change of voters was over](bugs/a-drain-ended-before-its-vote-had-gone.md)
  - [A drain ended on an old report of a group's voters](bugs/a-drain-ended-on-an-old-report.md)
  - [A drained node was given new partitions](bugs/a-drained-node-was-given-new-partitions.md)
  - [A drain spoke for a node or a folder that it had not looked at](bugs/a-drain-spoke-for-what-it-had-not-seen.md)
  - [Giving a partition up had its last copy swept](bugs/a-given-up-partitions-object-was-swept.md)
  - [The last copy of a file was chosen unseen](bugs/the-last-copy-was-chosen-unseen.md)
  - [An emptied store was not filled again](bugs/an-emptied-store-was-not-filled-again.md)
  - [An emptied store could not be claimed again](bugs/an-emptied-store-could-not-be-claimed.md)
  - [A restore did not list what old history had lost](bugs/a-restore-did-not-look-in-pages.md)
  - [A few slow callers stopped all the others](bugs/a-few-slow-callers-stopped-all-others.md)
  - [A flipped bit took gigabytes](bugs/a-flipped-bit-took-gigabytes.md)
  - [A forced seal moved, hid and dropped records](bugs/a-forced-seal-moved-hid-and-dropped-records.md)
  - [A forked node overwrote the only copy, or went on beside its fork](bugs/a-forked-node-overwrote-the-only-copy.md)
  - [A saved record was lost beside a node that had it, and could not lead](bugs/a-holder-that-could-not-lead-kept-its-tail.md)
  - [A frozen node held Kafka's clients for a minute](bugs/a-frozen-node-held-kafka-clients.md)
  - [A huge key expiry forgot keys at once](bugs/a-huge-key-expiry-meant-none-at-all.md)
  - [A key's failed first reading could never be stored](bugs/a-failed-first-reading-was-locked-out.md)
  - [A key's records were in two slots, and its reader missed some](bugs/one-key-in-two-slots.md)
  - [A limit on size emptied a stream](bugs/a-size-limit-emptied-a-stream.md)
  - [A name broke `/metrics`, and an unread log froze the node](bugs/a-name-broke-metrics-and-a-log-froze-the-node.md)
  - [A new node with a copied `advertise` evicted a running one](bugs/a-copied-address-evicted-a-running-node.md)
  - [A node that was cut off honoured a revoked credential for ever](bugs/a-cut-off-node-honoured-a-revoked-credential.md)
  - [A Kafka batch that a restore had lost was read twice](bugs/a-lost-kafka-batch-was-read-twice.md)
  - [A planned stop doubled the records of Kafka's producers](bugs/a-planned-stop-doubled-kafka-records.md)
  - [A quota counted bytes twice](bugs/a-quota-counted-bytes-twice.md)
  - [A quota of nothing had room](bugs/a-quota-of-nothing-had-room.md)
  - [A reader never connected if that took 0.65 s](bugs/far-readers-never-connected.md)
  - [A slot took no writes while its partitions kept rolling](bugs/a-slot-fell-behind-its-partitions.md)
  - [A reader of another topic could seize a Kafka group](bugs/a-stranger-seized-a-kafka-group.md)
  - [A reader waited in silence on a holder that gave nothing](bugs/a-reader-waited-on-a-holder-that-gave-nothing.md)
  - [A restore said that less was lost than was](bugs/a-restore-said-that-less-was-lost-than-was.md)
  - [Any writer of a topic could speak for the read of its old keys](bugs/a-writer-could-speak-for-the-read.md)
  - [A revoked administrator took the cluster, or its store](bugs/a-revoked-administrator-took-the-cluster.md)
  - [A revoked credential kept its connections](bugs/a-revoked-credential-kept-its-connections.md)
  - [A slow member was given the same batch for ever](bugs/a-slow-member-repeated-its-batches.md)
  - [A slow or failing store stopped readers that it need not have](bugs/a-slow-or-failing-store-stopped-readers.md)
  - [A missing page of the map withheld records that came before it](bugs/a-missing-page-withheld-earlier-records.md)
  - [An idempotent batch was stored twice, and Java was told that a saved one had failed](bugs/idempotent-batches-were-forgotten-too-soon.md)
  - [An old disk voted, and saved records were lost](bugs/an-old-disk-voted.md)
  - [Another website could use an `--insecure` node](bugs/another-site-used-an-insecure-node.md)
  - [Ctrl-C still skipped a batch in Python](bugs/ctrl-c-still-skipped-a-batch.md)
  - [Cut files on two nodes lost records in silence](bugs/cut-files-lost-records-in-silence.md)
  - [Damaged stubs lent nothing, and a seal replaced a copy](bugs/stubs-lent-nothing.md)
  - [Files were released for an object that the store lacked](bugs/files-were-released-for-an-object-that-the-store-lacked.md)
  - [Five replicas elected nobody, though a majority was linked](bugs/five-replicas-elected-nobody.md)
  - [Foreign files passed for ours](bugs/foreign-files-passed-for-ours.md)
  - [Four hangs in the clients](bugs/small-hangs-in-the-clients.md)
  - [Full disks stopped a range for good](bugs/full-disks-stopped-a-range-for-good.md)
  - [A zone with full disks set off hundreds of rolls](bugs/a-full-zone-set-off-hundreds-of-rolls.md)
  - [Groups that nobody used stopped the members of one in use](bugs/leftover-groups-stopped-live-ones.md)
  - [Handshakes and small requests took a node far past `--memory`](bugs/handshakes-and-small-requests-filled-memory.md)
  - [A long first request was taken for a handshake](bugs/a-long-first-request-was-taken-for-a-handshake.md)
  - [In a large cluster, a cut held clients that cannot change nodes](bugs/relays-went-the-dead-way.md)
  - [Intact folders could not be salvaged without a store](bugs/intact-folders-could-not-be-salvaged-without-a-store.md)
  - [Kafka's consumers never reached the end after a restore](bugs/kafka-consumers-never-reached-the-end-after-a-restore.md)
  - [Kafka's consumers used up the descriptors, and the node exited](bugs/kafka-consumers-used-up-the-descriptors.md)
  - [A consumer of two topics hung or skipped in silence](bugs/a-fetch-named-a-topic-twice.md)
  - [A fetch said that a slot ended before saved records](bugs/a-slot-ended-before-saved-records.md)
  - [A search for an offset began again at every retry](bugs/a-search-began-again-at-every-retry.md)
  - [The earliest offset and a group's lag took a jump for records](bugs/kafkas-offsets-counted-a-jump.md)
  - [A consumer's last topics never got a turn](bugs/a-consumers-last-topics-never-got-a-turn.md)
  - [librdkafka's commit was undone by its own earlier one](bugs/an-older-commit-undid-a-newer-one.md)
  - [No groups, a lost retention, and a group that locked its members out](bugs/three-wrong-answers-to-kafkas-administrators.md)
  - [Kafka's seek by time went by when records were saved](bugs/a-seek-by-time-went-by-arrival.md)
  - [Fetches broke three of Kafka's rules](bugs/fetches-broke-kafkas-rules.md)
  - [A quiet slot waited behind its neighbour's whole backlog](bugs/a-quiet-slot-waited-behind-a-backlog.md)
  - [Topic configs said what was not so](bugs/topic-configs-said-what-was-not-so.md)
  - [A static member that restarted with one more topic got nothing of it](bugs/a-static-member-kept-its-old-topics.md)
  - [A credential for named topics was told that there are none](bugs/a-credential-for-named-topics-listed-none.md)
  - [A new idempotent producer needed the metadata group](bugs/a-new-producer-needed-the-metadata-group.md)
  - [A consumer read on from its old offset in a topic that was made again](bugs/a-consumer-read-on-in-a-topic-made-again.md)
  - [KafkaJS's and Sarama's members skipped the start of a topic that was made again](bugs/members-without-epochs-skipped-a-topic-made-again.md)
  - [A new group of kafka-python 3 read nothing](bugs/a-new-kafka-python-group-read-nothing.md)
  - [One record's odd time spoilt its neighbours' for Sarama](bugs/one-odd-time-spoilt-others-for-sarama.md)
  - [`consume --key` skipped records in two ways](bugs/consume-key-skipped-records.md)
  - [Some SDKs' own retries were not known for retries](bugs/some-sdks-retries-were-not-known.md)
  - [A restore changed every topic's id](bugs/a-restore-changed-every-topics-id.md)
  - [Many topics could not be made in one request](bugs/many-topics-could-not-be-made-at-once.md)
  - [librdkafka called a healthy slot unknown for five minutes](bugs/librdkafka-called-a-slot-unknown.md)
  - [An SDK's retry after a quarter of an hour is stored again](bugs/a-kinesis-retry-after-a-quarter-of-an-hour.md)
  - [A forwarded signal could be sent again for free](bugs/a-forwarded-signal-could-be-replayed-for-free.md)
  - [A member's id from before version 3 stands for its rights](bugs/a-members-id-stands-for-its-rights.md)
  - [A restore stopped a group that had missed nothing](bugs/a-restore-stopped-a-group-that-had-missed-nothing.md)
  - [The upgrade locked a member out of an older Kafka group](bugs/the-upgrade-locked-a-member-out-of-an-older-group.md)
  - [A paused node carried out Kafka's calls that their clients had given up](bugs/late-kafka-calls-undid-later-ones.md)
  - [Many connections held the Kafka port](bugs/many-connections-held-the-kafka-port.md)
  - [A coordinator that was often late expelled no Kafka member](bugs/a-late-coordinator-expelled-nobody.md)
  - [A consumer was taken across a jump of unknown start without a word](bugs/a-consumer-was-taken-across-a-jump-of-unknown-start.md)
  - [KafkaJS had records acknowledged and dropped](bugs/kafkajs-reused-its-numbers.md)
  - [Contests bred, until KafkaJS was refused for ever and doubled thousands of records](bugs/contests-bred.md)
  - [KafkaJS was acknowledged on a guess about its times](bugs/kafkajs-was-acknowledged-on-a-guess.md)
  - [KafkaJS doubled a send without keys behind other tasks' sends](bugs/kafkajs-doubled-a-keyless-send-behind-others.md)
  - [KafkaJS's second copy of a request for two topics came behind other batches](bugs/kafkajs-second-copy-came-behind-others.md)
  - [Over 64 of KafkaJS's sends waited to be retried, and all were stored again](bugs/kafkajs-outran-a-slots-memory.md)
  - [Sarama 1.45's wrong numbers lost, doubled and reordered records](bugs/saramas-wrong-numbers.md)
  - [Idempotent librdkafka called records delivered with no offset](bugs/librdkafka-inferred-acks-without-offsets.md)
  - [A planned stop hung up on a Java that was about to send](bugs/a-stop-hung-up-on-a-resting-java.md)
  - [Our prompts held franz-go's writes for up to 30 s](bugs/our-prompts-held-franz-go.md)
  - [franz-go without an id doubled a batch that was in flight behind a timeout](bugs/franz-go-ignored-an-ack-behind-a-timeout.md)
  - [A retry that comes a day late](bugs/a-retry-that-comes-a-day-late.md)
  - [KafkaJS gave requests up and stayed connected](bugs/kafkajs-gave-up-and-stayed-connected.md)
  - [A late first try doubled a KafkaJS record without a key](bugs/a-late-first-try-doubled-a-keyless-record.md)
  - [A stopping node used up Sarama's retries](bugs/a-stopping-node-used-up-saramas-retries.md)
  - [aiokafka, kafka-python 2.2 and Java 2.3 were taken for KafkaJS](bugs/old-clients-were-taken-for-kafkajs.md)
  - [A planned stop reordered kafka-python and Java 2.3](bugs/a-planned-stop-reordered-kafka-python.md)
  - [One error stops a kafka-python 3 producer for good](bugs/one-error-stops-kafka-python-3.md)
  - [After an outage, librdkafka's new records went on failing](bugs/errors-bred-errors-for-librdkafka.md)
  - [An undeclared backup killed idempotent librdkafka](bugs/an-undeclared-backup-killed-librdkafka.md)
  - [A request's claims outlasted franz-go](bugs/stuck-claims-outlasted-franz-go.md)
  - [A jump in the offsets made a slot forget unanswered batches](bugs/a-jump-made-a-slot-forget-unanswered-batches.md)
  - [On slow disks a planned stop reordered and doubled Java](bugs/slow-disks-reordered-java-at-a-stop.md)
  - [A Sarama that did not name itself was taken for KafkaJS](bugs/sarama-was-taken-for-kafkajs.md)
  - [A frozen node had Connect start a source again from an old offset](bugs/a-frozen-node-restarted-a-connect-source.md)
  - [A worker of Connect's hung as it stopped](bugs/a-worker-hung-as-it-stopped.md)
  - [Every planned stop reordered Java without an id](bugs/a-planned-stop-reordered-java.md)
  - [A well compressed batch reordered Java without an id](bugs/a-well-compressed-batch-reordered-java.md)
  - [A topic's first native producer stalled and reordered Java without an id](bugs/native-newcomers-stalled-and-reordered-java.md)
  - [A node that had hung up still stored what it had queued](bugs/a-node-that-had-hung-up-stored-what-it-had-queued.md)
  - [A frozen node stored an old batch behind newer ones](bugs/a-frozen-node-stored-an-old-batch.md)
  - [librdkafka doubled hundreds of records after a timeout](bugs/librdkafka-doubled-records-after-a-timeout.md)
  - [Values that end in their own checksum all looked alike](bugs/values-that-end-in-their-checksum-looked-alike.md)
  - [A batch overtook one that was on its way to a deleted topic](bugs/a-batch-overtook-one-for-a-deleted-topic.md)
  - [A plain kill doubled a record of a shared KafkaJS producer](bugs/kafkajs-doubled-a-record-at-a-kill.md)
  - [KafkaJS lost a record that was just like an earlier one](bugs/kafkajs-lost-an-equal-record-at-a-kill.md)
  - [New records were called stored by their numbers alone](bugs/new-records-were-called-stored-by-their-numbers.md)
  - [KafkaJS's retry of a record without a key went to another slot](bugs/kafkajs-doubled-a-record-without-a-key.md)
  - [Java overtook itself at a new node, and was reordered or doubled](bugs/java-overtook-itself-at-a-new-node.md)
  - [A gap that nothing would fill stalled a slot](bugs/a-gap-that-nothing-would-fill-stalled-a-slot.md)
  - [Kinesis answered with a number that was not the record's, and listed half of the hashes](bugs/kinesis-named-the-wrong-record.md)
  - [Kinesis accepted another cluster's checkpoint, and hid keys and aggregated records](bugs/kinesis-took-numbers-keys-and-aggregates-for-others.md)
  - [Kinesis writes took more than they were charged for](bugs/kinesis-writes-outlived-their-room.md)
  - [Kinesis readers got nothing from a slow store or link, and starved others](bugs/kinesis-readers-starved.md)
  - [The KCL skipped what followed a shard that had gone](bugs/the-kcl-skipped-what-followed-a-shard-that-had-gone.md)
  - [A shard was listed below an id that had already been given](bugs/a-shard-was-listed-below-an-earlier-one.md)
  - [The KCL read other shards again when one had expired](bugs/the-kcl-read-other-shards-again.md)
  - [An SDK's retry was stored again after a forced seal or a restore](bugs/a-kinesis-retry-was-stored-again-after-a-restore.md)
  - [Late attempts at Kinesis's changes undid later ones](bugs/late-kinesis-changes-undid-later-ones.md)
  - [The KCL dropped records of aggregates that were stored whole](bugs/the-kcl-dropped-records-of-whole-aggregates.md)
  - [Kinesis's readers stopped after a split that was not published](bugs/kinesis-readers-stopped-after-an-unpublished-split.md)
  - [A deletion was answered before its replicas had heard](bugs/a-deletion-was-answered-before-its-replicas-had-heard.md)
  - [Kinesis did not name a missing object](bugs/kinesis-did-not-name-a-missing-object.md)
  - [Kinesis answered from an old map](bugs/kinesis-answered-from-an-old-map.md)
  - [A late attempt at a deletion deleted the next stream of that name](bugs/a-late-attempt-deleted-the-next-stream.md)
  - [A node that was starting or stopping doubled Kinesis's records](bugs/a-starting-or-stopping-node-doubled-kinesis-records.md)
  - [An SDK's retry was stored again once its receipt had made way](bugs/a-retry-was-stored-again-once-its-receipt-had-gone.md)
  - [Kinesis checkpoints were refused after a restore](bugs/kinesis-checkpoints-were-refused-after-a-restore.md)
  - [Kinesis ignored the fields that say "do not"](bugs/kinesis-ignored-its-safety-flags.md)
  - [Kinesis stored twice what it could have recognised](bugs/kinesis-doubled-what-it-could-have-stopped.md)
  - [Large key tables held writes up](bugs/large-key-tables-held-writes-up.md)
  - [A second stream of keys in one term](bugs/a-second-stream-in-one-term.md)
  - [Losing a zone made each entry node dial most of the cluster](bugs/a-lost-zone-had-everyone-dialled.md)
  - [Nodes were called down because their reports stopped at a cut](bugs/reports-stopped-at-a-cut.md)
  - [Nothing told one cluster from another](bugs/clients-strayed-into-another-cluster.md)
  - [KafkaJS's retries were stored twice under another clock, or after a late request](bugs/a-displaced-batch-was-forgotten.md)
  - [A late copy of a request passed for KafkaJS's retry](bugs/a-late-copy-passed-for-a-retry.md)
  - [A leader released files to a replica of the bucket](bugs/a-leader-released-files-to-a-replica-of-the-bucket.md)
  - [One stray holder was given every upload](bugs/one-stray-holder-was-given-every-upload.md)
  - [History was never spread over new machines](bugs/history-stayed-on-a-shared-machine.md)
  - [A batch could switch on a topic's claims too soon](bugs/a-batch-could-switch-on-claims-too-soon.md)
  - [A record in doubt was lost, stored again, and read twice](bugs/a-lost-record-in-doubt-was-stored-again.md)
  - [A stored batch was failed after a forced seal](bugs/a-stored-batch-was-failed-after-a-forced-seal.md)
  - [Numbers were forgotten at a restore or a forced seal](bugs/numbers-were-forgotten-at-a-restore-or-a-forced-seal.md)
  - [A restore made a young group skip](bugs/a-restore-made-a-young-group-skip.md)
  - [An heir did not wait for its keys](bugs/an-heir-did-not-wait-for-its-keys.md)
  - [One lost disk and one moved folder ended a cluster](bugs/one-lost-disk-ended-a-cluster.md)
  - [One node without its zone made every partition roll for ever](bugs/a-machine-in-two-zones-rolled-for-ever.md)
  - [One node's fault, or one flipped bit, stopped archiving for good](bugs/one-fault-stopped-archiving-for-good.md)
  - **[An overwritten object gave another cluster's records](bugs/an-overwritten-object-gave-anothers-records.md)**
  - [A lost object's footer hid its successor](bugs/a-lost-objects-footer-hid-its-successor.md)
  - [A sweep deleted the twin of a missing object](bugs/a-sweep-deleted-the-twin-of-a-missing-object.md)
  - [A restore emptied all that followed a lost partition](bugs/a-restore-emptied-all-that-followed-a-lost-partition.md)
  - [A restore left a gap that nobody had accepted](bugs/a-restore-left-a-gap-that-nobody-had-accepted.md)
  - [One record in doubt stopped every stale producer on its connection](bugs/one-record-in-doubt-stopped-its-siblings.md)
  - [One stream's reader froze the cluster, and restarts replayed it](bugs/one-reader-froze-the-cluster.md)
  - [One writer could have another's records dropped](bugs/producer-ids-could-be-forged.md)
  - [One credential could take every connection](bugs/one-credential-took-every-connection.md)
  - [The limits added up to several times `--memory`](bugs/the-limits-added-up-to-more-than-the-memory.md)
  - [The map and groups' offsets were outside `--memory`](bugs/the-map-and-groups-were-outside-the-memory.md)
  - [Members filled their coordinator's memory](bugs/members-filled-their-coordinators-memory.md)
  - [Memory rose in the soaks](bugs/memory-rose-in-the-soaks.md)
  - [A start held two writes of each write-ahead file](bugs/a-start-held-two-writes-of-each-file.md)
  - [Readers of archived history took a node far past its memory](bugs/readers-of-archived-history-passed-the-memory-limit.md)
  - [Readers on a full link filled a node's memory, and got almost nothing](bugs/readers-on-a-full-link-filled-a-node.md)
  - [Records that were given up in doubt came late, and filled memory](bugs/records-in-doubt-outlived-their-producer.md)
  - [Refusals filled the map](bugs/refusals-filled-the-map.md)
  - [Sealed files kept their first count, machine and zone](bugs/history-kept-its-first-place.md)
  - [Starting from a time skipped or repeated records](bugs/starting-from-a-time-went-wrong.md)
  - [The documented way to copy a stream dropped records, and succeeded](bugs/the-copy-pipeline-dropped-records.md)
  - [Batches with gaps stopped a slot](bugs/batches-with-gaps-stopped-a-slot.md)
  - [The earliest offset was never found in a deep lineage](bugs/the-earliest-offset-was-never-found.md)
  - [The tools for a new cluster version checked too little](bugs/the-tools-for-a-new-version-checked-too-little.md)
  - [Three small wrong answers to Kafka's clients](bugs/small-wrong-answers-to-kafka-clients.md)
  - [Two copies of a folder could both count](bugs/two-copies-of-a-folder-both-counted.md)
  - [Two nodes that changed address together never met again](bugs/nodes-that-moved-together-never-met.md)
  - [Wrong clocks deleted records and forgot keys](bugs/wrong-clocks-together-deleted-records.md)
  - [`--range 0..7f` read almost nothing, and succeeded](bugs/a-short-range-read-almost-nothing.md)
  - [`consume` committed lines that nobody had read, and repeated those that it had printed](bugs/consume-committed-what-nobody-had-read.md)
  - [`consume --group` committed lines that waited in a socket](bugs/consume-committed-lines-in-a-socket.md)
  - [`consume --group` repeated lines behind a reader that was slow, or had ended](bugs/consume-repeated-lines-behind-a-slow-reader.md)
  - [Members on one pipe tore each other's long lines](bugs/members-tore-each-others-long-lines.md)
  - [One KafkaJS task's own timestamps doubled another's retry](bugs/one-tasks-times-doubled-anothers-retry.md)
  - [A copy that a signal cut short succeeded](bugs/a-copy-that-was-cut-short-succeeded.md)
  - [Beyond 699,050 failed keys, a first reading was passed by the next](bugs/failures-beyond-a-bound-held-no-key-back.md)
  - [A reader that had had no record yet skipped expired ones in silence](bugs/a-live-reader-skipped-expired-records.md)
  - [A restored cluster's checkpoint skipped everything in the original](bugs/a-checkpoint-beyond-the-end-skipped-everything.md)
  - [A member's late request brought a deleted group back](bugs/a-late-request-brought-a-group-back.md)
  - [An old list of streams hid groups](bugs/an-old-list-of-streams-hid-groups.md)
  - [A copy refuses a key that has jumped over a loss](bugs/a-copy-refuses-a-key-that-has-jumped.md)
  - [Clients deserted a live cluster for a drill](bugs/clients-deserted-their-cluster-for-a-drill.md)
  - [A forced seal of damaged copies never ends](bugs/a-forced-seal-of-damaged-copies-never-ends.md)
  - [A start at a time to come gave earlier records](bugs/a-start-at-a-time-to-come.md)
  - [A copy changed a header's name](bugs/a-copy-changed-a-headers-name.md)
  - [A running copy dropped records once its source was given a key expiry](bugs/a-running-copy-dropped-records.md)
  - [After a short pause, a read from a time skipped records that were sent later](bugs/a-pause-dated-records-too-early.md)
  - [The fenced billing recipe stopped for good after a quiet spell](bugs/the-fenced-recipe-expired-in-a-quiet-spell.md)
  - [Python hid failed records when a `with` block ended by `sys.exit()`](bugs/python-hid-failed-records-at-an-exit.md)
  - [A first reading that was too large was passed by the next](bugs/a-first-reading-that-was-too-large-was-passed.md)
  - [`node drain` waited for ever for a node that was no longer draining](bugs/a-drain-waited-for-a-node-that-was-not-draining.md)
  - [A group's reset that was refused was made later](bugs/a-refused-reset-was-made-later.md)
  - [A change in doubt was called refused](bugs/a-change-in-doubt-was-called-refused.md)
  - [A stream that had been made again was called deleted](bugs/a-live-stream-was-called-deleted.md)
  - [A producer refused a key for good, over a reading that was saved](bugs/a-gateway-refused-a-van-for-good.md)
  - [Python's `close()` in a signal handler waited for its callbacks](bugs/close-in-a-signal-handler-waited-for-its-callbacks.md)
  - [`healthy` was said beside a hung disk or a cut-off replica](bugs/healthy-beside-a-useless-replica.md)
  - [`init` after a cut restore wiped the store](bugs/init-after-a-cut-restore-wiped-the-store.md)
  - [A mended node stayed in quarantine while the cluster was idle](bugs/a-mended-node-stayed-in-quarantine.md)
  - [A batch was doubled after 271 timeouts](bugs/a-batch-was-doubled-after-271-timeouts.md)
  - [Our own timeouts and refusals doubled and reordered records without a producer id](bugs/our-own-timeouts-doubled-kafka-records.md)
  - [The first native producers of a topic reordered Kafka's that have no id](bugs/native-producers-reordered-kafkas-when-they-came.md)
  - [A slot that moved doubled the batches without a producer id that had timed out](bugs/a-moved-slot-doubled-a-batch-that-had-timed-out.md)
  - [A salvage that lost nothing failed five sends of each KafkaJS producer](bugs/a-salvage-that-lost-nothing-failed-kafkajs.md)
  - [librdkafka paused for up to 10 s before it dialled](bugs/librdkafka-paused-before-it-dialled.md)
  - [a dying node passed for a running one](bugs/a-dying-node-passed-for-a-running-one.md)
  - [A client left each node just before it answered](bugs/status-went-unanswered-without-a-metadata-majority.md)
  - [A search for an offset crept below a jump](bugs/a-search-crept-below-a-jump.md)
  - [A stub without its first sector was not set aside](bugs/a-stub-without-its-first-sector-was-not-set-aside.md)
  - [A stub that lost its whole page lost its chunk](bugs/a-lost-stub-lost-its-chunk.md)
  - [The first node's old disk forked the metadata group](bugs/the-first-nodes-old-disk-forked-the-metadata.md)
  - [What was set aside could not be replayed](bugs/what-was-set-aside-could-not-be-replayed.md)
  - [A forced seal lost more than it had said](bugs/a-forced-seal-lost-more-than-it-said.md)
  - [A restore revived an expired key, and its new readings were called saved](bugs/a-restore-revived-an-expired-key.md)
  - [Keys were refused after a salvage that lost nothing](bugs/keys-were-refused-after-a-salvage-that-lost-nothing.md)
  - [A child called its parent's lost records saved](bugs/a-child-called-its-parents-lost-records-saved.md)
  - [What a salvage left behind, and what it left out](bugs/what-a-salvage-left-behind.md)
  - [Old releases and restores: a second look](bugs/old-releases-and-restores-a-second-look.md)
  - [A deleted stream's records stayed on every disk](bugs/deleted-records-stayed-on-every-disk.md)
  - [What a restore and its tools left out](bugs/what-a-restore-and-its-tools-left-out.md)
  - [Readers passed a gap in silence](bugs/readers-passed-a-gap-in-silence.md)
  - [Replays that doubled records, and a drained node that had last copies](bugs/replays-that-doubled.md)
  - [Readers waited for a holder with a bad file](bugs/readers-waited-for-a-holder-with-a-bad-file.md)
  - [A salvage of copied folders left out the last saved records](bugs/a-salvage-of-copies-left-out-saved-records.md)
  - [A restore dropped all that followed a lost partition, unasked](bugs/a-restore-dropped-what-followed-a-gap-unasked.md)
  - [A member with a start time skipped records after a restore](bugs/a-member-with-a-start-skipped-after-a-restore.md)
  - [A restore made a producer drop records that it had never sent](bugs/a-restore-dropped-records-that-were-never-sent.md)
  - [A clean reboot beside a hung disk stopped all writes](bugs/a-clean-reboot-beside-a-hung-disk-stopped-writes.md)
  - [Retention kept an upgrade from ever ending](bugs/retention-kept-an-upgrade-from-ending.md)
  - [A node that was given up kept a fork to itself](bugs/a-given-up-node-kept-a-fork-to-itself.md)
  - [Giving up a witness forced a needless seal](bugs/giving-up-a-witness-forced-a-needless-seal.md)
  - [An heir went on without keys that it could have had](bugs/an-heir-went-on-without-keys-that-it-could-have-had.md)
  - [Rebuilding keys took a node past its memory](bugs/rebuilding-keys-took-a-node-past-its-memory.md)
  - [A slow clock made rebuilt keys expire](bugs/a-slow-clock-made-rebuilt-keys-expire.md)
  - [A fast clock made rebuilt keys expire](bugs/a-fast-clock-made-rebuilt-keys-expire.md)
  - [Cutting a rebuilding short gave up too many keys](bugs/cutting-a-rebuilding-short-gave-up-too-many-keys.md)
  - [A batch from after a gap was told that it had failed](bugs/a-batch-from-after-a-gap-was-told-that-it-had-failed.md)
  - [`status` named an ancestor that its heir had read](bugs/status-named-an-ancestor-that-its-heir-had-read.md)
  - [A batch was refused as probably stored, for a copy that never committed](bugs/a-batch-was-refused-for-a-copy-that-never-committed.md)
  - [A batch that was given up was acknowledged](bugs/a-batch-that-was-given-up-was-acknowledged.md)
  - [A page hid the ancestor that an heir waited for](bugs/a-page-hid-an-heirs-ancestor.md)
  - [A key was refused after a loss, if an answer was lost too](bugs/a-key-was-refused-after-a-loss.md)
  - [`node surplus` left a majority on one machine](bugs/surplus-ignored-machines.md)
  - [librdkafka was told that a record was delivered, and it was in no log](bugs/a-batch-took-the-place-of-one-that-timed-out.md)
  - [A partition took another stream's records](bugs/a-partition-took-another-streams-records.md)
  - [Going on after a loss used ids, fences and offsets again](bugs/going-on-after-a-loss-used-ids-again.md)
  - [A survivor kept nothing of a log with one damaged chunk](bugs/a-survivor-kept-nothing-of-a-damaged-log.md)
  - [What an erasure left](bugs/what-an-erasure-left.md)
  - [What else a restore got wrong](bugs/what-else-a-restore-got-wrong.md)
  - [Forced seals below version 3 dropped and doubled records](bugs/forced-seals-below-version-3.md)
  - [A salvage kept a deposed leader's commits](bugs/a-salvage-kept-a-deposed-leaders-commits.md)
  - [Another node's file of release 0.2 passed for ours after a gap](bugs/a-nameless-file-passed-after-a-gap.md)
  - [A clone of a stopped cluster's disks deleted its history](bugs/a-clone-deleted-history.md)
  - [Files were released to a replica of the bucket while a voter was away](bugs/an-absent-voter-was-not-waited-for.md)
  - [A lost object was not uploaded again, and `status` was healthy](bugs/a-lost-object-was-not-uploaded-again.md)
  - [A client tried nodes that were cut off, one after another](bugs/a-client-tried-cut-off-nodes-in-turn.md)
  - [A read from a time began too early, after a merge](bugs/a-read-from-a-time-began-too-early.md)
  - [A full disk destroyed records that could have been repaired](bugs/a-full-disk-destroyed-records-that-could-be-repaired.md)
  - **[A restart after a failed write believed the page cache](bugs/a-restart-believed-the-page-cache.md)**
  - [A checkpoint waited for a silent node](bugs/a-checkpoint-waited-for-a-silent-node.md)
  - [Giving up at a fork left partitions without a leader](bugs/giving-up-at-a-fork-left-no-leader.md)
  - [A restart forgot how far the missing logs had gone](bugs/a-restart-forgot-the-ends-of-missing-logs.md)
  - [Three seeds did not recover in time](bugs/three-seeds-did-not-recover.md) (open)
  - [Later copies of most voters stopped the metadata group](bugs/later-copies-of-most-voters-stopped-the-metadata-group.md)
  - [A thin link held more than it carried](bugs/a-thin-link-held-more-than-it-carried.md)
  - [Old copies overruled a live cluster, or stopped it](bugs/old-copies-overruled-a-live-cluster.md)
  - [Nodes saved records in a history that would not last](bugs/two-histories-both-saved-records.md)
  - [A snapshot that was shown up late vouched for the others](bugs/a-snapshot-vouched-for-the-others.md)
  - [A backup from before the upgrade jumped to the same offsets twice](bugs/an-old-backup-jumped-to-the-same-offsets.md)
  - [An old give-up let snapshots overrule the live nodes](bugs/an-old-give-up-let-snapshots-overrule-live-nodes.md)
  - [A sole voter misjudged its seeds](bugs/a-sole-voter-misjudged-its-seeds.md)
  - [Three guesses that stay: a false majority, a topic's second jump, and a node without a cluster](bugs/three-guesses-that-stay.md)
  - [A backup that was taken node by node lost a whole partition](bugs/a-backup-taken-node-by-node-lost-a-partition.md)
  - [A resumed process went on as if it had never stopped](bugs/a-resumed-process-went-on-as-it-was.md)
  - [A dropped tail was copied too late, or not at all](bugs/a-dropped-tail-was-copied-too-late.md)
  - [A backup left out records that every copy had](bugs/a-backup-left-out-records-after-an-election.md)
  - [A backup of a folder that was in doubt](bugs/a-backup-of-a-folder-in-doubt.md)
  - [A dead replica held a partition that had to jump](bugs/a-dead-replica-held-a-partition-that-must-jump.md)
  - [The simulator's checker lost track of a backup's partitions](bugs/the-checker-lost-track-of-a-backup.md)
  - [The simulator's checker blamed a loss for a batch that the log had kept](bugs/the-checker-blamed-a-loss-for-a-kept-batch.md)
  - [A backup lost the partitions that other nodes had ended since](bugs/a-backup-lost-what-later-nodes-had-ended.md)
  - [An upgrade split a cluster of two builds](bugs/an-upgrade-split-a-cluster-of-two-builds.md)
  - [Retention overtook a start from a time](bugs/retention-overtook-a-start-from-a-time.md)
  - [A new group was born expired](bugs/a-new-group-was-born-expired.md)
  - [A later backup made readers skip its records](bugs/a-later-backup-made-readers-skip.md)
  - [A drill made readers skip records in the real restore](bugs/a-drill-made-readers-skip.md)
  - [A drill made a consumer skip in the original cluster](bugs/a-drill-reset-a-consumer-of-the-original.md)
  - [After a rollback, release 0.2 called checkpoints damaged](bugs/a-rollback-called-checkpoints-damaged.md)
  - [Frames of many small parts took a node past its memory](bugs/small-parts-took-much-memory.md)
  - [Five more known issues that had no test](bugs/five-more-waits-that-had-no-test.md)
  - [The seal that follows copied folders kept too little, or assumed too much](bugs/a-move-was-taken-for-a-loss.md)
  - [Three tests that failed on busy machines](bugs/three-tests-that-failed-on-busy-machines.md)
  - [A second backup's partition went on without a jump](bugs/a-second-backup-went-on-without-a-jump.md)

## The review of release 0.3

Independent tests found about sixty bugs in what that release had added, mostly where two features meet.

- [A catalogue is a cut of the map and the coordinators](catalogues-are-cuts.md)
- [Shipping the logs with each cut](shipping.md)
  - [A restore claimed the store without one node's share](bugs/a-restore-went-on-without-a-share.md)
- [Telling a late batch of an aborted transaction from the next one's](batches-of-aborted-transactions.md)
- [Who says that a consumer has missed nothing](deleted-ends.md)
- [Requests that come after their clients have given them up](late-requests.md)
- [Recovery bugs whose proposed fixes were turned down](recovery-bugs-that-stay.md)
- [Where a batch is called stored already](repeats.md)
- [Searching what production runs](searching-what-production-runs.md)
- [Each table of transactions has an owner, a share and a way to be freed](shares-of-a-shard.md)
- [Sick links](sick-links.md)
- [Waits that were seen once, repeated](waits-repeated.md)
- [What can delete a record, and what proves its case](what-can-delete.md)
- [One rule for readers, and one for deleting](one-rule-for-readers.md)
- [What a node's partitions share](what-partitions-share.md)
- Bugs:
  - [A backup compacted into the real store](bugs/a-backup-compacted-into-the-real-store.md)
  - [A bad object stopped compaction in silence](bugs/a-bad-object-stopped-compaction-in-silence.md)
  - [A busy node never found itself cut off](bugs/a-busy-node-never-found-itself-cut-off.md)
  - [A change of `--key-seq-header` hid a retry from its slot](bugs/a-change-of-numbering-hid-a-retry.md)
  - [A native checkpoint expired though it had missed nothing](bugs/a-checkpoint-expired-before-a-marker.md)
  - [A checksum opened another team's group](bugs/a-checksum-opened-a-group.md)
  - [A clock that jumped had records compacted within their least lag](bugs/a-clock-jump-compacted-within-the-least-lag.md)
  - [`force-seal` kept nothing of a compacted file whose footer or tables were damaged](bugs/a-compacted-file-without-a-footer-kept-nothing.md)
  - [A consumer before a deleted resend or marker was reset](bugs/a-consumer-before-a-deleted-resend-was-reset.md)
  - [`group skip` on a Kafka group took only `consume`](bugs/a-consumer-could-skip-a-kafka-groups-record.md)
  - [A copy of a compacted topic stopped at a reading that had been dropped](bugs/a-copy-stopped-at-a-compacted-reading.md)
  - [A cut gave new clients wrong answers](bugs/a-cut-gave-new-clients-wrong-answers.md)
  - [A deleted snapshot was not missed](bugs/a-deleted-snapshot-was-not-missed.md)
  - [A departing voter without a log never answered](bugs/a-departing-voter-without-a-log-never-answered.md)
  - [A give-up that failed had taken effect](bugs/a-failed-give-up-had-taken-effect.md)
  - [A folder that died just after a round could not be salvaged](bugs/a-folder-that-died-in-a-round-could-not-be-salvaged.md)
  - [A follower unpacked its whole backlog in one turn](bugs/a-follower-unpacked-its-backlog-in-one-turn.md)
  - [A forced seal aborted a committed transaction whose records it kept](bugs/a-forced-seal-aborted-a-committed-transaction.md)
  - [A name that the cluster had lost or forgotten used its offsets again](bugs/a-forgotten-name-used-its-offsets-again.md)
  - [A node of a forked history won a shard's election](bugs/a-forked-node-won-a-shards-election.md)
  - [A frozen node fenced a task of Connect's](bugs/a-frozen-node-fenced-a-connect-task.md)
  - [A frozen node held librdkafka's small transactions for a minute](bugs/a-frozen-node-held-small-transactions.md)
  - [A key jumps over its readings in doubt](bugs/a-key-jumped-over-its-readings-in-doubt.md)
  - [A command that came late undid later work](bugs/a-late-command-undid-later-work.md)
  - [A leader that lost large packets kept its leads](bugs/a-leader-that-lost-large-packets-kept-its-leads.md)
  - [A live reader got another partition's records](bugs/a-live-reader-got-another-partitions-records.md)
  - [Compacting a long lineage took over a node's loop](bugs/a-long-lineage-took-over-a-nodes-loop.md)
  - [A look at a slot needed an administrator](bugs/a-look-at-a-slot-needed-an-administrator.md)
  - [A loss during a repair was forgotten](bugs/a-loss-during-a-repair-was-forgotten.md)
  - [A lost node deleted what a forced seal had cut off, once the rest was deleted](bugs/a-lost-node-deleted-what-a-forced-seal-had-cut-off.md)
  - [A member gave up its leave in an outage, and its records were repeated](bugs/a-member-gave-up-its-leave-in-an-outage.md)
  - [A migration's writes waited for a child that had no majority](bugs/a-migration-waited-for-a-child-without-a-majority.md)
  - [A migration's roll went to nodes whose disks had stalled](bugs/a-migrations-roll-went-to-stalled-disks.md)
  - [A reshard's repeated signals filled a thin link](bugs/repeated-opens-filled-a-thin-link.md)
  - [A deletion that the checks excused hid later partitions from them](bugs/an-excused-deletion-hid-later-partitions.md)
  - [A simulated Kafka member gave up every commit at a late coordinator](bugs/a-simulated-member-gave-up-every-commit.md)
  - [A monitor saw no lag](bugs/a-monitor-saw-no-lag.md)
  - [A move dropped unanswered readings where there had been a loss](bugs/a-move-dropped-readings-after-a-loss.md)
  - [A move of the folders lost records that Flink had checkpointed](bugs/a-move-lost-flinks-checkpointed-records.md)
  - [A move made streams that had had no loss refuse new groups](bugs/a-move-refused-new-groups.md)
  - [A reader of one key filled a follower's memory](bugs/a-narrow-reader-filled-a-followers-memory.md)
  - [A narrow reader's checkpoint outran its anchor](bugs/a-narrow-readers-checkpoint-outran-its-anchor.md)
  - [A native record's `key_seq` header was not checked](bugs/a-native-key-seq-header-was-not-checked.md)
  - [A copy was refused for its own header](bugs/a-copy-was-refused-for-its-own-header.md)
  - [A Kafka mirror cannot follow a jump in a key's numbers](bugs/a-mirror-cannot-follow-a-jump.md)
  - [A new credential doubled an idempotent retry](bugs/a-new-credential-doubled-a-retry.md)
  - [A producer that had no room held up the others of its pool](bugs/a-newcomer-held-up-its-pool.md)
  - [A ninth jump counted as lag](bugs/a-ninth-jump-counted-as-lag.md)
  - [A queue in trouble escaped its pool's window](bugs/a-queue-in-trouble-escaped-the-window.md)
  - [A quick abort after a restart was fatal to librdkafka](bugs/a-quick-abort-after-a-restart-was-fatal.md)
  - [A read quota stopped `DeleteRecords` and seeks by time](bugs/a-read-quota-stopped-searches.md)
  - [A read went to a later subscription with the same id](bugs/a-read-went-to-a-later-subscription.md)
  - [A reader began where another history's retention had got to](bugs/a-reader-began-at-another-historys-floor.md)
  - [A reader of the object store waited for room that was kept for it](bugs/a-reader-of-the-store-waited-for-its-own-run.md)
  - [A node that had recovered kept the next sick one out of quarantine](bugs/a-recovered-node-kept-its-place-in-quarantine.md)
  - [A transaction that was done again committed without its records](bugs/a-redone-transaction-committed-without-its-records.md)
  - [A topic that was made again stopped Java's transactions for good](bugs/a-remade-topic-stopped-javas-transactions.md)
  - [An object that compaction had replaced stopped its reader](bugs/a-replaced-object-stopped-its-reader.md)
  - [A replay published aborted records, markers and placeholders](bugs/a-replay-published-aborted-records.md)
  - [A rescue brought back an aborted transaction's records](bugs/a-rescue-brought-back-an-aborted-transaction.md)
  - [A rescue remembered that it had found nothing](bugs/a-rescue-remembered-that-it-had-found-nothing.md)
  - [Two restores at once never ended, and a restore waited for each node in turn](bugs/two-restores-took-turns-without-end.md)
  - [Two restores that named different nodes both failed](bugs/two-restores-of-different-nodes.md)
  - [A replay began again without end](bugs/a-replay-began-again-without-end.md)
  - [A replay delivered readings that had only been kept, and a count missed a commit](bugs/a-replay-delivered-kept-readings.md)
  - [What `salvage --after` must print, from first principles](bugs/salvage-after-from-first-principles.md)
  - [A deposed leader called a batch out of order](bugs/a-deposed-leader-saw-a-hole.md)
  - [The loop waited for a thread that had almost no priority](bugs/the-loop-waited-for-a-nice-thread.md)
  - [A partition that had to roll rested first](bugs/a-rest-held-up-a-migrations-roll.md)
  - [A restore did not list a damaged object unless it was recent](bugs/a-restore-did-not-list-an-old-damaged-object.md)
  - [A restore did not list the archived records whose marker it had lost](bugs/a-restore-did-not-list-undecided-records.md)
  - [A restore emptied compacted history without asking](bugs/a-restore-emptied-compacted-history-unasked.md)
  - [A returning node's compacted file took a backup's keys](bugs/a-returning-nodes-compacted-file-took-a-backups-keys.md)
  - [A revocation denied what had been done](bugs/a-revocation-denied-what-was-done.md)
  - [A round of compaction gave its files back to drained nodes](bugs/a-round-gave-files-back-to-drained-nodes.md)
  - [A round of compaction trusted its worker's store](bugs/a-round-trusted-its-workers-store.md)
  - [A salvage lost the last changes to the map](bugs/a-salvage-lost-the-last-changes.md)
  - [A restore kept a transaction's records without its offsets](bugs/a-restore-kept-records-without-their-offsets.md)
  - [A move treats keys as after a loss](bugs/a-move-treats-keys-as-after-a-loss.md)
  - [A salvage aborted the last committed transaction](bugs/a-salvage-aborted-the-last-commit.md)
  - [A salvage lost a revocation from just before the disaster](bugs/a-salvage-lost-the-last-revocation.md)
  - [A second upgrade from release 0.2 served nothing](bugs/a-second-upgrade-served-nothing.md)
  - [A signal could not stop an asyncio reader](bugs/a-signal-could-not-stop-an-asyncio-reader.md)
  - [An asyncio commit covered a later batch](bugs/an-asyncio-commit-covered-a-later-batch.md)
  - [A burst of keys took the last tenth](bugs/a-burst-of-keys-took-the-last-tenth.md)
  - [One record from a slow clock hid its partition from `--from`](bugs/a-slow-clock-hid-a-partition.md)
  - [A slow control connection stopped every election](bugs/a-slow-control-connection-stopped-elections.md)
  - [A slow reader fetched each record 28 times](bugs/a-slow-reader-fetched-each-record-many-times.md)
  - [A slow reader skipped a committed record that compaction had made plain](bugs/a-slow-reader-skipped-a-record-that-was-made-plain.md)
  - [A slow planned stop doubled and reordered records without an id](bugs/a-slow-stop-doubled-and-reordered-records.md)
  - [`--from` waited two seconds while the metadata group was down](bugs/a-start-by-time-waited-for-better-routes.md)
  - [Another credential added records to an open transaction](bugs/a-stranger-wrote-into-a-transaction.md)
  - [A stray quote swallowed rows](bugs/a-stray-quote-swallowed-rows.md)
  - [A suspected loss in MirrorMaker's copy](bugs/a-suspected-loss-in-mirrormakers-copy.md)
  - [Nobody could free a transactional id](bugs/a-taken-transactional-id-could-not-be-freed.md)
  - [A test's server lost its port](bugs/a-test-lost-its-port.md)
  - [A tombstone was printed and copied as an empty value](bugs/a-tombstone-was-printed-as-an-empty-value.md)
  - [A transaction brought a deleted group back](bugs/a-transaction-brought-a-deleted-group-back.md)
  - [A transaction locked another team out of its group](bugs/a-transaction-locked-a-team-out-of-its-group.md)
  - [A transaction's tombstone stayed](bugs/a-transactions-tombstone-never-went.md)
  - [A leader whose links trickled was replaced late](bugs/a-trickling-leader-was-replaced-late.md)
  - [A trimmed topic deleted the objects that a restore had left](bugs/a-trimmed-topic-deleted-what-a-restore-had-left.md)
  - [A wide topic refused `DeleteRecords`, or every later setting](bugs/a-wide-topic-refused-trims-and-settings.md)
  - [A write quota doubled the KPL's records](bugs/a-write-quota-doubled-the-kpls-records.md)
  - [A write quota held Kafka's requests past their timeouts](bugs/a-write-quota-held-requests-past-their-timeouts.md)
  - [A write quota starved a light librdkafka, which then doubled records](bugs/a-write-quota-starved-a-light-librdkafka.md)
  - [aiokafka with a `client.id` of its own stopped before a marker](bugs/aiokafka-with-its-own-id-stopped-before-a-marker.md)
  - [An abandoned `DeleteTopics` deleted the next topic of that name](bugs/an-abandoned-deletion-took-the-next-topic.md)
  - [An aborted upload lost an export's file](bugs/an-aborted-upload-lost-an-exports-file.md)
  - [An `async def` as a callback hid refused records](bugs/an-async-callback-hid-refused-records.md)
  - [A consumer was reset once an aborted transaction had expired](bugs/an-expired-abort-reset-a-consumer.md)
  - [An expiry took what a round had just absorbed](bugs/an-expiry-took-what-a-round-had-just-absorbed.md)
  - [An export doubled a file that a loader had taken](bugs/an-export-doubled-a-file-that-a-loader-had-taken.md)
  - [An export that had missed nothing expired](bugs/an-export-that-missed-nothing-expired.md)
  - [An export went to another prefix](bugs/an-export-went-to-another-prefix.md)
  - [An heir's ancestor was deleted under it, and resends were stored again](bugs/an-heirs-ancestor-was-deleted-under-it.md)
  - [An idle producer doubts new records](bugs/an-idle-producer-doubts-new-records.md)
  - [franz-go gives up after two refused dials](bugs/franz-go-gives-up-after-two-dials.md)
  - [Two transactional copiers stalled](bugs/two-transactional-copiers-stalled.md)
  - [Batches in flight were called invalid](bugs/batches-in-flight-were-called-invalid.md)
  - [A partition whose object and files were all damaged could not be ended](bugs/an-object-and-its-files-were-all-damaged.md)
  - [A Kafka offset from another restore was taken across the jump](bugs/an-offset-of-another-restore-was-taken-across.md)
  - [An old `EndTxn` committed the next transaction](bugs/an-old-commit-ended-the-next-transaction.md)
  - [A late first start fenced its own retry](bugs/a-late-first-start-fenced-its-retry.md)
  - [A disk from before a seal deleted the log of a partition that was compacted since](bugs/an-old-disk-deleted-a-compacted-partitions-log.md)
  - [A disk from before a round deleted the partitions that the round had absorbed](bugs/an-old-disk-deleted-absorbed-partitions.md)
  - [A ledger from before a jump committed an aborted record](bugs/an-old-ledger-committed-an-aborted-record.md)
  - [The search took an expiry that a salvage had committed for a loss](bugs/a-salvage-committed-an-expiry.md)
  - [An old loss made a later move abort transactions, and stop readers again](bugs/an-old-loss-spoilt-a-later-move.md)
  - [Another credential took a committed transaction's records or offsets](bugs/another-credential-took-a-transactions-records.md)
  - [kafka-python 2.3's administrator failed on every description](bugs/authorized-operations-were-not-given.md)
  - [A new stream's cold neighbours merged 8 s early](bugs/cold-neighbours-merged-early.md)
  - [Compaction deleted the objects that a backup of the nodes named](bugs/compaction-deleted-a-backups-objects.md)
  - [Compaction made archiving look late](bugs/compaction-made-archiving-look-late.md)
  - [A node that was cut off trusted a topic's old settings](bugs/a-cut-off-node-trusted-old-settings.md)
  - [Compaction passed a transaction by its age, and it vanished](bugs/compaction-passed-a-transaction-by-its-age.md)
  - [CSV with spaces passed for plain lines](bugs/csv-with-spaces-passed-for-plain-lines.md)
  - [`DeleteRecords` emptied a topic that is only compacted](bugs/delete-records-emptied-a-compacted-topic.md)
  - [`DeleteRecords` put consumers out of range that had missed nothing](bugs/delete-records-put-consumers-out-of-range.md)
  - [An erasure took eight times as long beside a stream of many partitions](bugs/erasure-was-slow-beside-many-partitions.md)
  - [`force-seal` kept nothing of a compacted file, and a lost holder deleted its tail](bugs/force-seal-kept-nothing-of-a-compacted-file.md)
  - [Four faults of numbers that jump](bugs/four-faults-of-numbers-that-jump.md)
  - [franz-go could lose its coordinator for good](bugs/franz-go-lost-its-coordinator.md)
  - [franz-go's successor skipped records of a topic that was made again](bugs/franz-gos-successor-skipped-a-topic-made-again.md)
  - [With full key tables, a new van or a restart stopped known vans](bugs/full-key-tables-stopped-known-vans.md)
  - [Full leaders served a producer's slots unevenly](bugs/full-leaders-served-slots-unevenly.md)
  - [Going on without an ancestor's keys aborted a committed transaction](bugs/going-on-without-keys-aborted-a-committed-transaction.md)
  - [Headers and totals were stored as vans](bugs/headers-and-totals-were-stored-as-vans.md)
  - [A cluster was healthy before its partitions had rolled to fewer replicas](bugs/healthy-before-the-roll-to-fewer-replicas.md)
  - [Holders' footers named different parents](bugs/holders-footers-named-different-parents.md)
  - [Kafka's clients stayed with a node whose links were choked](bugs/kafka-clients-stayed-with-a-choked-node.md)
  - [A sick link doubled and reordered Kafka's records](bugs/a-sick-link-doubled-kafka-records.md)
  - [A backlog with deadlines crossed a thin link twice](bugs/a-backlog-with-deadlines-crossed-twice.md)
  - [KafkaJS committed a retry without a key twice](bugs/kafkajs-committed-a-keyless-retry-twice.md)
  - [A transactional KafkaJS was refused after a pause, and could crash after a move](bugs/kafkajs-was-refused-after-a-pause.md)
  - [Kafka's consumers stopped at markers and holes](bugs/kafkas-consumers-stopped-at-markers.md)
  - [Kinesis's consumers stopped at offsets without records](bugs/kinesis-stopped-at-offsets-without-records.md)
  - [Later aborts hid a committed record whose marker was given up](bugs/later-aborts-hid-a-record-before-a-gap.md)
  - [librdkafka kept dialling a dead stand-in for its coordinator](bugs/librdkafka-dialled-a-dead-stand-in.md)
  - [A restore from a large folder timed out](bugs/listing-a-folder-was-quadratic.md)
  - [Ever new connections took all the large calls of a node that was short of memory](bugs/new-connections-took-all-large-calls.md)
  - [New native readers, exports and Kinesis's consumers got records that `DeleteRecords` had deleted](bugs/new-readers-got-deleted-records.md)
  - [A job that took a new id for each transaction stopped](bugs/new-transactional-ids-stopped-their-job.md)
  - [`consume --json` held numbered records until it had its stream's settings](bugs/numbered-records-waited-for-the-settings.md)
  - [`ListOffsets` gave offsets that an open transaction ruled out](bugs/offsets-passed-an-open-transaction.md)
  - [A start at the end halves an open transaction](bugs/a-start-at-the-end-halves-a-transaction.md)
  - [Old producer ids passed for fresh ones](bugs/old-producer-ids-passed-for-fresh.md)
  - [An older commit undid confirmed ones, in three more ways](bugs/older-commits-undid-confirmed-ones.md)
  - [One abort hung or failed later transactions](bugs/one-abort-failed-later-transactions.md)
  - [One failed read hid a damaged object from a restore](bugs/one-failed-read-hid-a-damaged-object.md)
  - [One failed request failed a whole restore](bugs/one-failed-request-failed-a-restore.md)
  - [One bad line, or one stream that was down, harmed others](bugs/one-line-or-stream-harmed-others.md)
  - [One partition's queue excused every lost ack](bugs/one-queue-excused-every-lost-ack.md)
  - [One team's transactions filled a shard, and a node's memory](bugs/one-teams-transactions-filled-a-shard.md)
  - [One unanswered request stopped an export](bugs/one-unanswered-request-stopped-an-export.md)
  - [Other users of a machine could read a store in a folder, and old files in a shared one](bugs/other-users-could-read-a-store-in-a-folder.md)
  - [Waits in an overload that had no test](bugs/overloads-that-had-no-test.md)
  - [Calls that had piled up were repeated slowly](bugs/piled-up-calls-were-repeated-slowly.md)
  - [POSTs got the wrong status](bugs/posts-got-wrong-statuses.md)
  - [Python's `since` overrode `start` without a word](bugs/pythons-since-overrode-its-start.md)
  - [Readers of one key stopped every node](bugs/readers-of-one-key-stopped-every-node.md)
  - [Numbered readings made idempotent librdkafka double its other records](bugs/readings-made-librdkafka-double-its-other-records.md)
  - [Readings were doubled long after the `key_seq` header was turned on](bugs/readings-were-doubled-long-after-the-header-was-turned-on.md)
  - [Retention deleted young records of a partition that had absorbed others](bugs/retention-deleted-young-records-of-an-absorbed-partition.md)
  - [Retention stopped after a restore](bugs/retention-stopped-after-a-restore.md)
  - [Saved `key_seq` headers vanished when numbering was switched off](bugs/saved-headers-vanished-with-their-setting.md)
  - [A deleted stream's records stayed in set-aside files and orphans](bugs/set-aside-files-outlived-their-stream.md)
  - [Members that came and went on slow links got no records](bugs/short-lived-members-got-no-page.md)
  - [Slow disks caused needless merges](bugs/slow-disks-caused-needless-merges.md)
  - [Two stalled POSTs shut out all others of their credential](bugs/stalled-posts-shut-others-out.md)
  - [Four stuck reads kept every old topic from writes](bugs/stuck-reads-held-up-a-migration.md)
  - [The consumer protocol refused sound requests](bugs/the-consumer-protocol-refused-sound-requests.md)
  - [The example gateways dropped readings](bugs/the-example-gateways-dropped-readings.md)
  - [The KPL's retries were taken for new records](bugs/the-kpls-retries-were-new-records.md)
  - [The upgrade from release 0.2 doubled a Kinesis SDK's retries](bugs/the-migration-doubled-kinesis-retries.md)
  - [The start of an answer crashed KafkaJS](bugs/the-start-of-an-answer-crashed-kafkajs.md)
  - [Three kinds of checkpoint skipped records after snapshots went back](bugs/three-kinds-of-checkpoint-had-no-anchor.md)
  - [Three kinds of request took a node past its memory](bugs/three-requests-passed-the-memory.md)
  - [`top` said that nothing was being sent](bugs/top-said-that-nothing-was-sent.md)
  - [Two generations of a partition had one ending](bugs/two-generations-had-one-ending.md)
  - [Two mistakes after a purge](bugs/two-mistakes-after-a-purge.md)
  - [Trials needed no right, and fetching again passed a read quota](bugs/two-of-kafkas-checks-were-too-weak.md)
  - [A repair filled the disk, and another could not line footers up](bugs/two-repairs-that-failed.md)
  - [`--until` left out records that were being saved](bugs/until-left-out-records-that-were-being-saved.md)
  - [Wrong clocks spoiled later spans of time](bugs/wrong-clocks-spoiled-spans-of-time.md)
  - [A lone node keeps an old word on the time](bugs/a-lone-node-keeps-an-old-word-on-the-time.md)
  - [An old word on the time made readers skip](bugs/an-old-word-on-the-time-made-readers-skip.md)
  - [A seal was dated by clocks that had since been put right](bugs/a-seal-was-dated-by-clocks-since-put-right.md)
  - [A fast reader's span ended early](bugs/a-fast-readers-span-ended-early.md)
  - [One cut link stopped Kafka's groups and transactions](bugs/one-cut-link-stopped-kafkas-groups.md)
  - [A moved slot made a starting librdkafka skip](bugs/a-moved-slot-made-a-starting-librdkafka-skip.md)
  - [A frozen rack held librdkafka for a minute](bugs/a-frozen-rack-held-librdkafka.md)
  - [One fast clock forgot transactional ids](bugs/one-fast-clock-forgot-transactional-ids.md)
  - [A reader stayed out of its zone for a minute](bugs/a-reader-stayed-out-of-its-zone.md)
  - [curl can miss a 401](bugs/curl-can-miss-a-401.md)
  - [A node that was being cut off listed only itself](bugs/a-cut-off-node-listed-only-itself.md)
  - [One fast clock dated a new history](bugs/one-fast-clock-dated-a-new-history.md)
  - [The limit on headers was inexact](bugs/the-limit-on-headers-was-inexact.md)
  - [One failed read discarded an object](bugs/one-failed-read-discarded-an-object.md)
