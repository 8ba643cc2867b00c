# A key's records were in two slots, and its reader missed some

**Found by** a review. librdkafka chooses slots by CRC32, and a topic by murmur2. `consume --key` printed nothing and succeeded, and a native write of that key
went to another slot, in no order with the first.

**Fix.** On a topic, `--key` and the dashboard read every slot. From cluster version 3, a gateway [claims](../../crates/replica/src/slots/placer/mod.rs) the slot that a key belongs in
before it puts the key elsewhere, and a native write claims its own. The first claim decides for the whole partition, children inherit it, and the other side is refused.
A flag in the map was rejected: native writes would have waited for the metadata group, or else one stray `kcat` could have shut a fleet out.

**Tests.** `whoever_places_a_key_first_keeps_it_through_a_merge`,
`test_a_key_that_librdkafka_has_placed_is_found_and_not_put_in_a_second_slot` and `test_librdkafka_is_refused_where_it_would_put_a_native_producers_key_in_a_second_slot`.
The review's script stops at the native write, which is now refused, as its own words allow. The second test is as strict: no such write is saved, and `--key` finds librdkafka's record.

**Cost.** `--key` reads the whole topic. Native producers and such Kafka producers can no longer share a topic, even with different keys: to know each key would take memory without a bound.
The short day did just that, so its librdkafka writers now choose by murmur2, and one more keeps the default in a topic of its own. A node's first batch with a key from
another slot waits for that slot's partition. 
The first try failed all of a native producer's open records, as unknown. Now it sends fillers for those in flight to that partition, and so knows that they are refused.
A client of 0aab3ce still reports them as unknown.

**What is left.** Keys that were misplaced before version 3, or before a forced seal or a restore, are not known to the slot. A checkpoint that an earlier build gave for `--key`
still reads one hash, and says so.

**A second reader** found two bugs in this fix, on real nodes. A batch that was *refused* had still claimed the partitions that native producers had not reached:
after an upgrade, librdkafka had all of 300 records refused, and the native producer 204 of 300, for good. And in a topic that only librdkafka wrote, two dead partitions of six held up
all of 300 records, where 0aab3ce saved 201. Now a gateway [asks every slot](../../crates/kafka/src/produce/claims/mod.rs) before it takes any, takes all or none, and tells each slot that it has. Later gateways
need one answer from any partition. The tests are in `test_partitioners.py`. The cost is three rounds to every slot, once in a topic's life, and that one stray record on a topic that no native producer
has written since version 3 keeps all of it. Two kinds that begin within the same round trip can still divide a topic.

A topic that librdkafka wrote before version 3, and has not written since, goes to the first native write, which may put a key in a second slot. Only a read of the whole topic could tell, and that was not tried.
Its test, which passes since the change below, is `a_key_from_before_the_upgrade_is_not_put_in_a_second_slot`.
The refusal is wider than the bug: 0aab3ce rightly served both kinds in one topic if their keys differed, so the workloads that were changed for it were not wrong.
`test_librdkafka_on_its_defaults_shares_a_topic_with_native_producers_of_other_keys` was expected to fail, until the change below.

## Keys, and not topics

That refusal broke a promise: native and Kafka clients share a topic. The audit's `every-api-default-partitioner` had passed before it. So a key now [belongs to whichever side writes it first](../../crates/replica/src/slots/placer/mod.rs),
and its home slot lists it by its 64-bit hash. The limits and tests that are named above are replaced by these.

| who came first | Kafka's new key | a native write |
|---|---|---|
| native producers | is claimed at its home: asked for, and then taken | is judged by its home alone |
| Kafka's | is listed where it lands, with no round | waits once, while its partition [fences the others and gathers their lists](../../crates/replica/src/slots/gathering.rs). Then the row above holds |

To claim every key at its home would have been simpler, but brings back the wait for dead partitions in a topic that only librdkafka writes. Two kinds that begin together no longer divide a topic.
For keys from before version 3, `tidelog upgrade` [reads each topic](../../crates/client/src/old_keys.rs) once it has switched, and claims them for their writers.

**Tests.** `slot_claims`, `test_partitioners.py` and the placer's own.

**Cost.** A lookup for each native record of a topic. Up to 2 MB for each topic and replica, which a reshard's last piece carries at 10 bytes a key. In a shared topic, two rounds for a new key, and one for a key that is only new to its gateway.
Those come on top of a failover: with one node on a thin link, and a load average near 200 on 32 cores, two runs of five waited 5.4 and 7.6 s while both still took two.
Kafka's batches are refused once, with an error that they retry, when native producers first come, and that can reorder a producer without an id. The upgrade takes as long as it does to read the topics. The formats are new.

**What is left.** Lists are bounded, so the side that fills one still shuts the other's new keys out of that slot, loudly: `known_issue_kafkas_producers_may_place_new_keys_beside_any_number_of_native_ones`.
Until the upgrade's read has ended, old keys are as they were in version 2. A claim that a forced seal or a restore loses is forgotten, even if the key's record survives in another partition.

**A second reader** raced both kinds for 400 keys in eight topics, with a merge and a kill at the first native write, and upgraded a cluster of 0aab3ce with writes and an interruption. No key got two slots.
librdkafka alone wrote 1.5 million keys to a topic, as fast after a refused native write as before, and a native producer 300,000. Three limits were wider than the README said, and it now says so:
- If Kafka's producers came first, a key is listed where it lands and at its home. 40,000 keys shut native producers out of 64 slots, and 30,000 out of 1,024. 25,000 and 20,000 did not.
- One key of librdkafka's among 2,000 native records had 517 refused. To refuse it alone needs an ack that clients of 0aab3ce cannot read.
- After an interrupted upgrade the cluster is healthy, and its old keys are unguarded: `known_issue_an_old_key_keeps_its_slot_before_the_upgrade_has_read_it`.

## An upgrade that was interrupted

The map now [notes the topics](../../crates/control/src/map/version.rs) that it has when the version is switched on, and the read strikes each off when it has claimed its keys. Until then the cluster is not healthy, and says what to run.
The test is `an_upgrade_that_was_interrupted_leaves_the_cluster_unhealthy_until_it_is_run_again`. The map's format and one request are new. The simulator's waits for health passed over this problem at first, and a status with any problem does not wait for fresh reports. Now its operator strikes the topic off, and nothing is passed over.
A restore from a store of version 2 raises the version too, and nothing read its topics or said so. They are now noted in the same way, but as a warning, since whatever waits for a restore to be healthy knows of no upgrade:
that has [since changed](#a-restore-from-release-02).

**What is left.** The old key is still unguarded meanwhile, as it was in version 2, so the expected failure stays. It is not silent: the read reports how many keys both sides have written. To guard it, a slot must refuse
every key that it has not listed until the whole history has been read, since any may be an old one of the other side's. That would stop a fleet for hours at each upgrade, and for good after an upgrade by the command of 0.2, which reads nothing.
Reading first would only shorten that: no claim can be kept before the switch, and an interruption can come just after it.

## A claim that was lost, and a record that was not

A claim is in the key's home, and its record elsewhere. A restore that lacked the first and had the second let a native producer take the key.

**Fix.** A slot lists every stray that lands in it, claimed or not. A partition that may follow a loss [doubts its claims](../../crates/replica/src/inheritance.rs), and gathers those lists before its first native write.
The same mistake was in the gateway, which remembered a claim for ever. It now remembers it only while the partition that gave it is open.

**Tests.** `a_key_keeps_its_slot_if_a_restore_loses_its_claim_and_not_its_record` and `test_a_node_does_not_rely_on_a_claim_that_a_forced_seal_has_lost`.

**Cost.** A third list, so up to 3 MB for each topic and replica, and new formats. Such a partition takes no native write while any other of the topic is down, so seal all the lost ones.
If some slot has had more strays than it lists, native producers are then refused their new keys there. A topic that only librdkafka writes goes over to claims for each key. A key is asked about again after each reshard of its home.

**A second reader** found that a partition gave its list as soon as its slots were fenced. An heir's are by the first piece of its oldest ancestor's table, which lacks later strays, and a child's by an early piece of its parent's.
Both now wait until they have it all: `an_heir_lists_its_strays_only_once_it_has_all_its_tables` and `a_child_lists_no_strays_before_it_opens`.

**What is left.**
- A claim that was made by the upgrade's read has no list where its record is, until the key is written again. A list made by that read would be in an open partition, and lost in the same restore.
  So the map keeps which topics are that old, and after a loss in one `status` warns until `tidelog upgrade --to 3` has read it anew: `a_loss_in_a_topic_from_before_the_upgrade_is_warned_of_until_it_has_been_read_again`.
  [A later change](#an-old-claim-that-was-lost) guards the key meanwhile.
- A gateway takes up to a second to hear of the seal, or longer if it is paused or cut off. The next section closes that.
- The wait for the other partitions has no bound, even in a topic that no Kafka producer has written, since what would show that is lost: `known_issue_a_partition_that_follows_a_loss_takes_native_writes_while_another_is_down`.

## A gateway that had not heard of the seal

It still relied on a claim that the seal had lost. The heir gathered the lists, which lacked the key, and gave it to a native producer. Then the gateway's batch landed. With real librdkafka it took only a write within a second of the seal.

**Fix.** The slot that saves the batch decides. A batch says in which [epoch of the routes](../../crates/protocol/src/wire/produce.rs) its keys were claimed. An heir that may follow a loss notes its own epoch, and names it when it gathers.
Each partition commits that epoch before it gives its list, and from then on [refuses](../../crates/replica/src/slots/claims.rs) older claims. So a stray is either in the list or refused. Children inherit the epoch, and an heir's own is later than any that it has lost.
The refusal is one that producers retry, and the gateway then looks the topic up and claims anew. A partition that is cut off can go on granting claims after its seal, so a grant counts only from the home in those routes, or a later one.

To name the granting partition of each key, as was first thought, needs a list in each batch. The batch's own `epoch` would not do either: redirects go by it, and it is the writer's, which may know more or less than the gateway.

**Tests.** `a_stray_is_refused_if_a_forced_seal_has_lost_its_claim` was expected to fail. It plays the gateway, so it now dates its batch as one does, and also checks that a new claim is honoured.
`test_a_lost_claim_is_not_honoured_before_its_node_has_heard_of_the_seal` uses real gateways and librdkafka. Without the fix it fails in most runs, since it must write within that second. Also `a_partition_that_is_known_to_be_sealed_grants_no_claim`, and two of the placer's own.

**Cost.** New formats in version 3: a batch, a signal, an entry and a slot. One more entry in each partition after a loss. A gateway that lags has all its batches with strays refused until it has heard, even if their claims were elsewhere,
and that can reorder a producer without an id. A topic that has had no loss refuses nothing more. A program that uses `SlotWriter` itself, and dates nothing, is trusted as before.

### A second reading

A second reader went through it for splits and merges, changes of leader, snapshots, cut-off partitions, retries of saved batches, and version 2, and found no fault in the dating itself. That was by reading, not by runs.
A restore raises every epoch by 2^40, so none goes back. A repeat is answered before its date is looked at. A gateway dates a batch only after a refusal that version 2 never gives, and only version 3's lines in the golden files changed.
The changed test is as strict: the same steps, an exact error, and a new claim that must be honoured.

**A key could still get two slots,** by an older hole. A forced seal loses a claim, its heir takes no record, and the cluster is then salvaged and restored with no loss. An heir with no records may lack some tables, so the restore's heir reads
those from before the seal too. It was taken to follow no loss, so it believed them, gathered nothing, and gave the key to a native producer. Now such an heir [inherits the loss](../../crates/control/src/map/recovery/heirs.rs):
`a_claim_that_a_forced_seal_has_lost_is_gathered_after_a_restore_that_loses_nothing`, which failed before. It costs that partition one gathering, and no format changed.
A second reader could not break that on real nodes, with two restores in a row, before which the seal's heir was left alone, took a Kafka record, rolled or merged. The key was refused each time. Those runs took two minutes, and are not kept as a test.

**The two tests with librdkafka could fail with right code.** With six at once on a crowded core, three did. The home's node was found slow and its partition was moved, so no claim was lost, and native producers were rightly refused.
They now skip in that case, which they tell from the lineage. They also send a native record again if its outcome is unknown, and wait until the killed node has let go of its port: one more starved run had found it in use. What they demand of the gateway is the same.

A third reader found them as strict about a key in two slots. They skip only if native producers were refused and offsets did not jump, which they do at every forced seal. A skip does not fail CI.
They no longer show that the first native write after the seal is saved, and a retry can miss the second in which a node's routes are old. `a_stray_is_refused_if_a_forced_seal_has_lost_its_claim` has no such window and no skip.
By reading, an inherited loss is passed on through further restores too.

## The bound

Strays used to share a list with the keys whose home they landed in, which is why 25,000 was the limit when librdkafka came first. They no longer do, and native producers now get into 64 slots after 55,000: `a_stray_takes_no_room_from_the_keys_whose_home_it_lands_in`.

To lift the bound itself was [tried later](#an-attempt-to-lift-the-bound). It is a refusal that says why, and never a second slot. A slot cannot tell a new key from one of the other side's without remembering all of one side's, and it cannot know which side will stay small.
A Bloom filter would still refuse some keys that nobody has. The sound design is to keep these lists as the table of `key_seq` is kept: bounded by `--memory`, and sent to children in pieces before writes pause.
That charges every topic of native producers alone about 64 MB a replica for four million vans, for the sake of a producer that may never come, and the bound would only move.

## An old claim that was lost

**Fix.** The map keeps which kinds of producer the read found, and the epoch in which it began. After a later loss, the slots of the affected hashes [refuse](../../crates/replica/src/slots/claims.rs) one kind any key that they do not know to be its own,
if the other kind had old keys. The read's own claims pass, and end that. A read that a loss had overtaken used to strike the topic off, and no longer does.
To keep the keys themselves in the map would refuse nothing, but takes up to a megabyte for each topic, on every node and for good.

**Tests.** `an_old_key_keeps_its_slot_if_a_restore_loses_its_claim` was expected to fail. Also `an_old_native_key_keeps_its_slot_if_a_restore_loses_its_claim` and `a_read_that_began_before_a_loss_does_not_end_the_doubt`.

**Cost.** New formats in version 3: the map, a change and a step of a claim. A topic that only one kind had written refuses that kind nothing. In one that both had, new keys there are refused until `tidelog upgrade --to 3` has read it again,
even if no claim was lost, and so are old ones whose claims were.

## A restore from release 0.2

`init --restore` now reads the topics that have never been read, and until then the cluster is not healthy. The tests are `a_restore_that_raises_the_version_reads_its_topics`, and
`a_restore_that_raises_the_version_is_not_healthy_until_its_topics_have_been_read`, which replaces the test of the warning. It costs a new request, and that command takes as long as the read. If the read fails it says so, and still succeeds.

## A refused key took its batch along

A leader now [names the keys](../../crates/protocol/src/wire/ack.rs) that it refuses, to a batch that asks. The producer sends fillers for those alone, and the other records again under their own numbers.
To skip the record at the leader would have saved a round, but after a lost ack a producer takes a number that is used up for saved. The test is `a_key_that_is_refused_takes_no_other_record_along`.

**Cost.** A flag and an ack in version 3, and all that is in flight is sent again for each batch with another such key. Kafka's protocol has no outcome for part of a batch.

## Tests that could skip

The two tests with librdkafka no longer skip. Whether the seal lost the claims shows in the lineage before anything is tested. If it did not, they begin again with another topic, and fail after ten.
A slow run can still miss the second in which a node's routes are old. So the node's half now has tests with no timing, as the slot's had: `a_node_that_has_not_heard_of_a_seal_dates_its_batch_by_its_old_routes` and `a_node_that_has_heard_of_a_seal_claims_its_keys_again`.

## A large fleet shut librdkafka out

Four million vans filled every list, and librdkafka was then refused all its new keys. But vans that number their readings are in the key table already, which is replicated, inherited and bounded by `--memory`.

**Fix.** A slot whose list is full [notes that it has spilled](../../crates/replica/src/slots/claims.rs), if the key comes with a `key_seq` that cannot expire. A claim now carries its keys, and such a slot looks them up in that table too.
It refuses a claim that gives only a hash, every new one if the table may forget, and any that would give Kafka's producers the rest. The upgrade's read sends keys too, so such a fleet no longer takes old strays by filling a list first.

**Tests.** `kafkas_producers_may_place_new_keys_beside_any_number_of_vans_that_number_their_readings`, `kafkas_producers_cannot_shut_out_the_new_vans_of_a_large_fleet`, `a_van_keeps_its_slot_when_its_number_has_expired`,
and with librdkafka `test_librdkafka_places_new_keys_beside_a_fleet_that_is_too_large_to_list`.

**Cost.** One more look in the key table for each record of such a slot, and new formats in version 3. The read keeps keys and not only hashes, up to 65,536 of each kind.

**What is left.** Keys without a `key_seq` and Kafka's own are in no table, so their bound stays, with its expected failure. To tell any number of them apart takes memory without a bound, or a read of the topic for each new key.
A fleet from before version 3 still fills the lists, since release 0.2 lost its key tables at a forced seal or a restore, and the read cannot tell.

## What has no fix

Only a topic's records say whose an old key is, and to read them takes as long as its history is. A write of an unknown key that comes meanwhile must wait for the read, or go unjudged. To wait would stop a fleet for hours.
To read first and switch afterwards changes nothing for such a write, which version 2 does not judge either. So in any design that keeps writes flowing, an old key is guarded only once the command has ended.

**To refuse was tried.** An unread topic was treated as one that has forgotten both kinds' keys, so that each slot refused those which it did not know. The audit's `rolling-upgrade` then failed, with no fault at all:
282 records were refused for good, and 103 were left out of order. So it breaks the promise that an upgrade loses nothing, for every topic, to end a few minutes sooner what version 2 has always allowed.

**Also left,** and found by reading. A kind that fills a slot's list gets all that the other has not listed, and the read cannot take those back: it does not know which of them that kind has written meanwhile. It counts them as written by both.
After a loss, a gathering that meets a list which has overflowed does the same to old native keys. The next section narrows both.

## A reading of the spill and of lost old claims

**A second reader** ran release 0.2 itself, with librdkafka: a restore from its store, a rolling upgrade, and a restore that lost the read's claims. Then both kinds raced for 6,000 keys beside 120,000 vans, through kills, pauses, splits and merges.
No key got a second slot, and no record was lost, doubled or reordered. But the key table was asked only in a slot that had spilled, and that made three bugs:

- **300 old strays had 75,083 of 100,000 vans refused after a restore,** until the topic was read again, though the heirs had their numbers. Now none is: `an_old_van_is_not_refused_after_a_loss_for_the_sake_of_old_strays`.
- **The read gave a van of a large fleet to Kafka's producers for good,** and said nothing, if one had ever used its key: `a_van_of_a_large_fleet_is_not_given_to_a_kafka_producer_that_once_used_its_key`.
- **Kafka's producers could claim an old van before the read,** or get it by filling a list: `an_old_van_keeps_its_slot_if_kafkas_producers_fill_a_list_before_the_read`.

A key in that table is now native in every slot, unless it is listed as Kafka's. It costs a look in the table for each key that is claimed or would be refused, and no format.

**To run `upgrade --to 3` again undid the spill,** in every topic, and librdkafka was refused all new keys for good. A slot that has spilled now lets the read's keys spill too, unless it may lack old native ones, since the read names only a list's worth.
The tests are `to_read_a_large_fleet_again_takes_no_key_from_kafkas_producers` and `an_old_key_without_a_number_keeps_its_slot_if_its_list_has_spilled_before_the_read`.

**That left** the keys that no table has, if either kind filled a list before the read, or both had too many. [The last section](#the-read-takes-old-keys-back) closes the first two.

**The changed tests** are as strict as before, or more. The two with librdkafka were also run with their first partition moved on purpose, so that they began again. They now wait for a lineage that shows the seal, since a node without a metadata leader answers from an older map.
`test_librdkafka_places_new_keys_beside_a_fleet_that_is_too_large_to_list` fails if lists do not spill.

## The read takes old keys back

A kind that filled a slot's list before the read kept the other's old keys for good. One busy librdkafka producer was enough, in the seconds after the switch.

**Fix.** While a topic is unread, or in doubt after a loss, [the read](../../crates/client/src/old_keys.rs) may list a key though the other kind has the rest.
- *An old stray* that is refused may be a native key too, since the read keeps only a list's worth of those. So it reads the topic again, and reclaims the strays that no native record has.
- *An old native key* is listed at once, as one that both have written always was. But a gateway may remember a claim to it, for as long as its home is open. So the read rolls that home, and then has every slot refuse claims from before that epoch, as after a loss.
  A slot asks for that whenever Kafka's producers have its rest, and the topic counts as read only afterwards. So a command that is run again does it too.

**Tests.** `an_old_stray_keeps_its_slot_if_native_producers_fill_a_list_before_the_read` and `an_old_key_without_a_number_keeps_its_slot_if_kafkas_producers_fill_a_list_first` were expected to fail.
New are `an_old_native_key_keeps_its_slot_if_kafkas_producers_overflow_a_list_before_the_read`, `a_claim_to_a_key_that_the_read_has_taken_back_is_not_honoured`, `an_old_stray_that_native_producers_have_written_too_is_not_taken_from_them`
and `claims_are_revoked_only_up_to_an_epoch_that_has_come`. They play the gateway themselves.

**Cost.** Two new steps of a claim in version 3. A list may grow to twice its size. Where a list has filled, the command reads the topic twice, or rolls partitions. Kafka's batches with strays are then refused once, which can reorder a producer without an id.

**What is left.** A key that the other kind writes before the command has ended is in two slots, [as any may be](#what-has-no-fix). If that is a native write without a `key_seq` just after the second read, Kafka's producers get the key, and it is not counted.
And where both kinds have more keys than a slot lists, `known_issue_old_strays_keep_their_slots_if_both_kinds_had_too_many_keys_to_list` still fails. A slot of bounded size has the same state after two histories that give some key to different kinds.
So it must let one kind into a second slot, or refuse that key to its owner too, which would stop both kinds' old keys for good.

**A second reader** ran `test_partitioners.py`, and then librdkafka against a real gateway that remembered its claim, on three nodes, four times. In some runs a leader was killed beside the command. The key was refused afterwards, librdkafka's own were not,
and `consume --key` gave all its records. `a_key_is_taken_back_though_the_node_dies_at_any_point_of_the_read` restarts the node between the steps, and passed as it was written.

One thing broke. Where both kinds had too many keys, the read took back the strays that it had kept and counted none, so the command no longer warned, though the others were still native producers'.
It now counts them as it did before: `the_read_warns_if_both_kinds_had_too_many_keys_to_list` failed without that. The number is then no count of keys.

By reading: the new steps needed only the right to write the topic. [That is fixed](a-writer-could-speak-for-the-read.md).

A third reader found nothing wrong in the restored warning, by reading only.

### A claim can outlive an interrupted read

A command that was run again revoked only if it still found a native record in that slot. If those had all expired, a claim that a gateway remembered was honoured until its home next rolled, though native producers had the key again.

**Fix.** The read now asks every slot. One that lists any native key, while Kafka's producers have its rest, has its claims revoked. So a topic that only they write is not rolled.
`a_claim_is_revoked_though_the_native_records_expire_between_two_reads` was expected to fail. It costs one more claim for each slot.

## A reading of those four fixes

- **The first let old strays have a second slot.** After a loss, vans that the key table has are let in, and were listed. If their numbers can expire they cannot spill, so they filled the list and got the rest, with the strays that only the next read could name.
  They are now not listed until that read, and Kafka's producers are refused unknown keys meanwhile, as before. `old_vans_do_not_fill_a_list_while_old_strays_are_forgotten` failed without that.
- **The upgrade did not count an old key that Kafka's producers had claimed before the read,** though it was in two slots and its native producer was refused from then on. It counted only the claims that were refused.
  It now counts each key that it has read of both kinds too: `the_read_counts_an_old_key_that_kafkas_producers_have_claimed_before_it`, which failed before.

By reading, no key of Kafka's can get into the key table: a record with an explicit hash can have no `key_seq`. Nothing was found against the other three fixes.

## Two costs that had no test

**A refused key takes its Kafka batch along,** and that has no fix. An answer has one outcome for a batch. A success would call the refused record saved, an error that is retried brings the same batch back, and any other fails all of it.
`test_a_refused_key_takes_no_other_record_of_its_batch_along` is expected to fail.

**A producer without an id can be reordered when native producers first come.** The slot refuses a batch that was queued already, and the gateway claims the keys of the next, which then overtakes it.
That is [now fixed](native-producers-reordered-kafkas-when-they-came.md) for the clients whose retries a node knows.

**A second reader** found no fault in those two mends, by reading alone. A van that is let in unlisted is in the key table, which keeps Kafka's producers off it. If its key expires before the next read, they are still refused all unknown keys,
and that read lists it if any of its records is left. The count has each key once, since a stray's claim is either refused or granted.

## An attempt to lift the bound

The count was taken out of the placer, so that only `--memory` bounded a list. Three real nodes then took four million native keys without a `key_seq`, in a topic of eight slots, on a busy machine.

| | with the bound | without |
|---|---|---|
| new keys of Kafka's that were refused | 7 of 8 | none |
| time to write the keys | 4 to 6 s | 20 to 22 s |
| the nodes' peak memory | 102 to 124 MB | 143 to 238 MB |
| a roll, and then a split | done at once, and no write waited 20 ms | neither was answered in 15 s, and a light writer had nothing saved for over 16 s |

So it was withdrawn. The stall was not traced, but every piece that a child gets has its slots' whole lists, which were now about 40 MB. To send them in pieces, as the key table is, needs new formats in the transfer, the snapshots and the heirs' tables. That was not built.

No design has no bound. There are more sets of keys than a slot of any fixed size has states, so two histories leave it the same though some key is native in one and new in the other. It must refuse that key in both,
or give it a second slot in one, or read the topic for each new key. Only the number could be higher.

`known_issue_a_refused_key_takes_no_other_record_of_an_old_clients_batch_along` and `known_issue_an_old_key_keeps_its_slot_before_a_restore_has_read_it` show two cases above that had no tests of their own.
