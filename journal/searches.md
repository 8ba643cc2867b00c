# Long searches of the simulator

[The simulator](../docs/internals/simulator.md) says what a seed does and checks.

## What they found

**Release 0.2 does not pass a million seeds: 18 of 1,008,000 fresh ones fail on `6a6eedd`.** [They are listed below](#what-still-fails).

| commit | seeds | failed | of those, wrong answers |
|---|---|---|---|
| `854a256` | 1,365,000 | 5 | none |
| `a0c4d51` | about 980,000 | 6 | 2: records out of order, in a stream that had been deleted |
| `b7196fb` | 980,000 | 1 | none |
| `f3e847b`, the first to let keys expire | about 600,000 | 130 | all but one: a record stored twice, or called refused, after its key had expired |
| `2e34e27` | 1,008,000 | 1 | none |
| `1a2f674`, `74e4b5b` and `5ca52f7` | the same | none | |
| `a7e7c0a` (with `5d9e795`'s change to Kafka's metadata) and two commits soon after, the first with topics | about 350,000 | 14 | none |
| with the fixes that came of those | about 100,000 | 2 | none |
| `0aa344e` | 1,008,000 | 17 | 3: a salvage put a record at another offset. 3 more were a panic, whose cause could have given one |
| `6a6eedd` | 1,008,000 others | 18 | 3: the same salvage |

Shorter searches in between found two more. [Each cause](bugs/what-the-fifth-search-found.md) up to `5ca52f7` is fixed, [key expiry's](bugs/one-slow-clock-deleted-history.md) too.
So are [the panic and three stalls](bugs/what-the-sixth-search-found.md) of the later ones.

## What still fails

This is how things stood at release 0.2. [They have since been traced, and mended](bugs/the-searchs-last-late-writes.md). Seeds from 400,000,000 are of `6a6eedd`, and those from 300,000,000 of `0aa344e`.
A *narrow* link here has under 1 MB/s, or a window of 1 KiB with a round trip of 10 to 30 ms, which is 35 to 100 kB/s.

| what happens | seeds | what we know |
|---|---|---|
| **After a salvage, a record is at another offset than its ack said** | 400247437, 400542202, 400565884; 300108376, 300797836, 300815471 | The partition had lost a majority of its folders, or in one case had lost one and had another rolled back. The log that was left ended in writes that were never committed. The restore had listed each range as possibly lost. [It is now documented](../docs/object-store.md#if-the-nodes-disks-are-still-there). The cure is to restore only what was known to be committed there, or to move the rest to new offsets. |
| **A topic's consumer gets nothing for 26 s or more** on a narrow link | 400622963, 400755665; 300439508, 300107955 | We traced 300439508. Pages of a subscription that it has given up fill the link, so it takes the holder for slow and subscribes again, from the start. |
| **No leader while a partial cut lasts** | 300415001 | Five replicas, all restarted. The one with the longest log reaches two others, and so does not call itself stranded. One of those hears too few members to vote. The other will back no shorter log, and the rest need it. |
| A topic's consumer reads steadily, and needs over 30 s | 400088955, 400207216, 400583801, 400846180, 400986997 | Narrow windows or small pages, and 1,000 to 3,000 records a second. The check makes no allowance for a narrow window. |
| The same, but with a second in which it gets little or nothing | 400135316, 400392298; 300003043 | Not traced. The last two read from the object store through a cache of under 100 kB. |
| A write waits over 5 s on a narrow link | 400120245, 400661212, 400999968; 300250572, 300438007, 300491392, 300970255 | In 300970255 the partitions were committing, and lost appends again and again. In 400661212 the client was still trying dead nodes. The others were not traced. |
| A write waits over 5 s after restarts and a one-way cut | 400526777; 300153351 | In 300153351 a node learnt of the partition only after 3 s, and then waited 1.3 s for a silent member. The first was not traced. |
| A folder was cloned, and the cluster ends a node or a replica short | 400146926, 400745411; 300599848 | The simulator seems to count on a spare that is only the clone. In the first, a demoted replica had not caught up when a machine was lost. Not traced further. |
| A dead voter is replaced just as 30 s run out | 300515504 | It seems to be the deliberate wait before votes are crowded into fewer zones, which that seed drew as 27 s. The check ignores that wait. |

The scenario `a_starved_cluster_is_offered_three_times_what_it_can_take` also still misses its floor of 300 a second on a few extra seeds. In the one that we looked at, the first
second had 268 and the next 861, so it was late and did not collapse.

## After the review of release 0.2

The search gained shared machines, nodes that see other stores, backups and second clusters on the same store, and KafkaJS's numbers. Most of these runs had the new faults far more often than usual.

| seeds | with | failed | cause |
|---|---|---|---|
| 3,000 from 3000000 | none of them | none | |
| 600 from 3010000, then 1,500 from 3020000 | shared machines | 1, then none | [history stayed on a shared machine](bugs/history-stayed-on-a-shared-machine.md) |
| 389 from 3010000, then 700 twice | a topic | 20, then 2, then none | [a displaced batch was forgotten](bugs/a-displaced-batch-was-forgotten.md), and its limit of 16 epochs. Others came of a simulated gateway that did not contest batches as the real one does. |
| 100 from 3010000 | a leader that may see a replica of the bucket | 3 so | [it released files there](bugs/a-leader-released-files-to-a-replica-of-the-bucket.md). Part of that is still open. |
| 600 from 3010000, and 1,500 from 3020000 | other stores | 4, and 2 | A restore keeps a partition whose object only a stray has, and readers get an error there. Below version 3, such an object is never uploaded again. The search now leaves both out. |
| 600 from 3010000, and over 200 from 3020000 | a rival cluster | none, and 2 | 3020112: a backup that was made after the upgrade to version 3, and before the first stamp, took the store. The search now waits for a stamp. 3020227: the simulated gateway, as above. |
| 1,500 from 3040000, and 1,500 from 3050000 | all, as often as usual | none | |
| 900 from 3060000 | rivals and other stores | 2 | 3060542: `status` went on naming a missing object after another had replaced it. It seems that a node keeps such a report for any partition that is in a page. That is open. 3060721: a lost disk and losses of power stopped the cluster before its first catalogue, and the search tried to restore it. |

A second reader fixed what the search had left out, [of other stores](bugs/a-leader-released-files-to-a-replica-of-the-bucket.md#a-second-reader) and [of Kafka's producers](bugs/a-displaced-batch-was-forgotten.md#a-second-reader), and put it back in.
A cluster with nothing to restore must now recover like any other. To raise a rate, change the `chance` that draws it: in `random/mod.rs` for a store, and in `stray.rs`, `rivals.rs`, `upgrade.rs` and `topic.rs`.
The rates of the runs above were not kept. All of these had a store and strays.

| seeds | rivals, upgrades, topics | failed | cause |
|---|---|---|---|
| 128 from 3010000, twice | 0.3, 0.25, 0.25 | 11, then 10 | Two had been archived only in a replica. In the others, a restored cluster's checks did not excuse a stray's uploads. |
| 400 from 3010000 | the same | 1 | 3010344: an undeclared clone, which is a known issue. The search now waits for a later stamp before it starts one. |
| 500 from 3020000 | 0, 0, 1 | 6 | 3020117, 3020285 and 3020459 doubled a batch. In 3020012 and 3020255 the old cluster wrote over a restore's claim. 3020495 ended like the last. All pass now. |

Seed 5001244 fails on `72537a56`, with a failover of over five seconds. One of two disks that are left takes 412 ms for each job, which is a known issue. But the cluster had said that it could spare the third node. [It no longer does](bugs/safe-to-stop-beside-a-slow-disk.md).

Two more failed on `12c4ca50`, and pass now. In 30521 replicas shared a zone for good, since [a mended node stayed in quarantine](bugs/a-mended-node-stayed-in-quarantine.md).
In 32342 [a key was refused after a forced seal](bugs/a-key-was-refused-after-a-loss.md), of which part was the client's fault and part the check's.
Seed 40326 failed on `719d6fe8`, and passes now: [a batch was doubled after 271 timeouts](bugs/a-batch-was-doubled-after-271-timeouts.md).

Of 3,000 fresh seeds from 7100000 on `4f305bd0`, one failed. In 7100317 [a search for an offset crept below a jump](bugs/a-search-crept-below-a-jump.md). It passes now.
Of 1,000 from 7200000 on `19fd4e2e`, one failed. In 7200971 [a restore's failed try kept an object for good](bugs/a-failed-try-at-a-restore-kept-objects.md). It passes now.
Of 11,964 from 7300000 on `c5236875`, one failed. In 7301776 [a reader stayed with a quarantined holder](bugs/a-reader-stayed-with-a-quarantined-holder.md). It passes now.
Of 10,000 from 7320000 on `d284fc1e`, one failed. In 7328228 [a producer waited for the dead holder of an archived partition](bugs/a-producer-waited-for-an-archived-partitions-holder.md). It passes now.
None failed of 4,000 from 7400000 on `305ff096`. Nor did any of 1,000 from 7410000, with [two fixes of reads from the store](bugs/an-overwritten-object-gave-anothers-records.md) on top, and upgrades from version 1.
Seed 770000468 failed on `01cffc5d`: [a late copy of a request passed for KafkaJS's retry](bugs/a-late-copy-passed-for-a-retry.md). It passes there with the fix. Later commits had only moved its timing.
Of 1,200 from 771000000 with that fix, one failed. In 771000533 [a batch was refused for a copy that never committed](bugs/a-batch-was-refused-for-a-copy-that-never-committed.md). It passes now.

Of 1,200 from 8100000 on `94cb045d`, with every cluster held at version 1 or 2 by a change to the search, two failed. Neither lost or doubled anything.
In 8100475 the check is wrong: it demands that a group gets on while faults last, though two of its coordinator's three voters are down. Their votes were being moved, and the healed nodes are chosen without regard to coordinators. [The check has been mended](changed-tests.md#a-group-whose-coordinator-has-no-majority).
In 8101097 an object is never deleted, because [a restore from release 0.2 did not note which try had won](bugs/a-failed-try-at-a-restore-kept-objects.md#a-restore-from-release-02).
Both pass now. To hold a cluster back, have `Upgrade::bootstrap` always take the old build, with `next_at` never.

None failed of 3,000 from 9400000, nor of 5,000 from 9410000, on `627ede0b`.

**3010076 could not be traced.** It was once reported to fail, but its commit, its rates and its message were not kept.
It passes on `c5236875`, and on `2a2d221d` with 60 mixes of the rates above.

## How often each rare branch ran

From the 1,008,000 seeds of `6a6eedd`. They came to 11.6 million simulated seconds, 17.5 million faults, 874 million writes and 29 million partitions, and took 20 minutes on 128 cores.

```sh
scripts/search --seed 400000000 --count 1008000 --max-failures 1000 --marks
```

```text
       times    seeds  rare branch
        2161      436  a Kafka commit came after a later connection's
      296717    38907  a Kafka member's join came twice, or late
       91509    46276  a Kafka member's session timed out
      100985    86627  a Kafka rebalance timed out
      129452    34570  a call for lineage was dropped
         378      378  a catalogue was written behind the newest
        5275     4834  a claim lost a race
      431837    41000  a client forwarded a signal across a cut
       56308    54664  a cluster found that it had been replaced
        1229     1162  a leader's map was older than the catalogue
      508044   178286  a lifeline that had closed was no longer relied on
      302408     8347  a page expired
      187130   107473  a peer's watermark exposed an old disk
    42113517    35779  a read of the object store waited for room
   158631735   232584  a reader was served from the object store
      123302    21398  a replaced member's heartbeat was refused
           2        2  a replaced member's output was fenced off
    14200341   250680  a slot's batches were sent again
     1806320   167669  a slot's cursor was parked
       15868     3701  an object was asked to settle a session
     4429119   380588  archive: file copied
       63799    37996  archive: file repaired
     3059321   218724  archive: repair put off
        7813      631  archive: too busy to lend
    26797726   346897  archive: turned to another holder
    29578706   887049  batch left a gap
    16012383   227764  batch left a gap in a slot
    23672861   299792  call found no controller
     5646710   256428  call found no coordinator
     8597927   602203  client left a silent entry node
     1772301   366257  client left a slow entry node
         115       86  client left an entry node that could not reach the controller
    10179094   683271  client left an entry node that got nothing done
      247940   104937  client was sent to another entry node
      395439   166265  client went back to a node that it had passed over
        3911      556  cluster is at a version that this build does not speak
      459398    30481  congested link dropped a message
     5651652   487721  controller demanded a decision
      335562   128383  coordinator dismissed a member whose lifeline had closed
      206203    91858  coordinator expired a member
       22893    11975  coordinator forgave the silence of its own absence
      542896    25627  coordinator gave up on an intent
     2421087   319030  coordinator waited for slow participants
     2587763   150437  demoted replica caught up
    16260803   342056  filler took a number
     3232570    67976  follower had no room for records
       21481    13369  forced seal finished an intent
       93786    49444  forced seal rolled an intent back
       75989    21187  found another process with this identity
       17447     1881  frozen parent learnt of the abort from the map
      537229    44992  frozen parent pressed for a decision
       23975     6008  frozen parent thawed
      581542    55052  gave up a membership
       77274    27020  identity check got no answer
     7075007   349063  inquiry settled for a majority
    28101718   318181  key table sent ahead of the seal
    88004768   515848  key table turned a record away
       70330     1853  leader is not a voter
     4396926   486487  leader lost its majority
      208948    80375  leadership transfer timed out
      177619    95081  map replaced whole
        8880     6579  member was expelled
      415114   167381  member withdrew its lifeline
     3200756   150420  membership changed
      550214   140806  message sent in fragments
     1076712   366829  new leader carried on a decided reshard
     1402264    74746  node superseded
     8676622   155081  partitions were moved to a page
    12010627   783398  peer restarted
          23        2  pool throttled itself
     6189724   326922  producer asked again for a key_seq status
     3218487   499718  producer dialled across a cut
    63538518   495078  producer gave up on a record in doubt
     5951184   117757  producer held a key that is in doubt elsewhere
    13257252   884570  producer sent records again
     2195387    72271  producer told to slow down
       11270     4477  producer's partition had expired
     2527989   443870  reader chased the end through a seal
         169      117  reader doubted a stale name
      167448    33298  reader dropped a page for lack of room
    23004859   402921  reader filtered a page by its checkpoint
     3461566   439835  reader left a silent holder
      424164   147193  reader left a slow holder
    12411548   816442  reader moved to the leader
     6593004   388518  reader ran out of credit
    15001090   521055  reader ran out of holders
    49288634   947515  reader stepped over a spent partition
     1173402    69699  reader's checkpoint had expired
    16533993   527859  repeated record skipped
       99155    20232  replay met a damaged entry
     7994131   143298  replica demoted
      847345   230001  replica fell short of the seal
    21100195   424733  request waited too long
     1899354   156983  request was ahead of the map
    22553232   315147  request went through a relay
      204067    47588  sealed file settled a session
      895567   339201  sealed parent had records that were in doubt
       78145    78145  sim: a cluster was restored
       27831    27831  sim: a salvage was to lose nothing
         171      128  sim: a stuck producer began a new epoch
      728040   192387  sim: the store carried a request out late
      730432   186982  sim: the store lost an answer
       63167    30096  sim: the store spoilt an upload
      749679   562960  sim: writes were demanded of a bare majority
      296841    10495  slot forgot an idle producer
    50355614   248227  slot recognised a repeated batch
      134341    27803  slot took up a forgotten producer
     1361293   327344  snapshot installed
       13240     8102  snapshot sent again
        1221      573  storage: a replica's bytes did not repair ours
   165386094   585310  storage: chunk left in shared files
   448215680   563136  storage: chunk rebuilt from shared files
     2405135   271485  storage: chunk taken back for a seal
        3676     2834  storage: damage found after a scrub's first step
      187331    41333  storage: damage found in a partition's file
        1198     1128  storage: damaged stub repaired without help
    40016275   833531  storage: entries read back from a chunk
         605      230  storage: flipped bytes put right
   202726550   603350  storage: large entry written once
        4336     1650  storage: no room for a copy
      260947    46862  storage: no room for a write
     1208881   197752  storage: out-of-line entry refilled
       54975    39553  storage: placed chunk given up
        1665     1522  storage: placed chunk lost
      458050   116678  storage: sector rebuilt from parity
     9229691   361497  storage: shared file deleted
     1436383   100886  storage: shared files compacted
        8499     7130  storage: snapshot lost
        1653     1444  storage: spare room used for a start
     6625030   341599  storage: stub replaced by its chunk
       10533     9703  storage: torn write
           6        6  storage: two damaged pieces spliced
      573683    32084  storage: write lost from the middle of the log
      688117   135943  storage: write-ahead file missing or replaced
    31373557   706850  storage: write-ahead file recycled
    34160754   738417  storage: write-ahead log grown ahead of need
       76377    43445  successor was not ready to take over
      101688    51374  the map exposed another copy
     1145619    85754  the object of a failed upload was swept
     3927855   418484  write left in doubt by a deposed leader
    70843054   284002  write waited for the batch interval
   452762586   935663  writes were sent without a return address
```

No seed reached these. The random search forces no seals, never damages every copy,
and has too little data to fill a queue. So each has a test of its own.

| rare branch | reached by |
|---|---|
| partition sealed by force | `a_forced_seal_in_mid_reshard_keeps_all_that_survived` |
| every replica has lost committed entries | `a_partition_that_has_lost_saved_records_everywhere_takes_no_writes` |
| partition's queue is full | `more_is_written_during_an_outage_than_a_partition_can_queue` |
| controller's queue is full | `more_calls_come_at_once_than_the_controller_can_queue` |
| new key, or new producer of a slot, refused for want of memory | `scenarios/memory.rs`, `scenarios/topics.rs` |
| redirect led nowhere new | `a_redirect_that_leads_nowhere_new_is_not_chased_round_and_round` |
| late command ignored | `a_late_seal_or_freeze_is_below_the_floor` |
| heartbeat beyond the log | `a_heartbeat_that_commits_beyond_the_log_commits_nothing` |
| map's log was damaged | `a_log_that_cannot_be_read_is_replaced_so_that_later_changes_can_be` |

The first five rows run whole clusters in the simulator. The rest test one part alone. Two more were not reached either, and no scenario demands them by name:
"producer could not trust a bounce" and "storage: a check trusted the stamps of shared files".

## With transactions and compaction

`--exactly-once` adds their two topics to a seed's run. Its first thousand seeds or so found one bug, and four errors of the simulator's own, of which [three were in checks](changed-tests.md#transactions-and-compaction-in-the-search).

| seeds | what |
|---|---|
| 41, 131 | A coordinator whose clock had jumped two years ahead forgot ids that were in use. It now forgets none until its clock has kept pace for ten minutes |
| 0, 37, 103 | The changelog's writer was never stopped, so its partitions were never all archived |
| 31, 55; 54; 1030 | The checks |

Of 900 seeds after the other fixes, only 1030 failed. 617 committed a round of compaction, 321 timed a transaction out, 99 forced a seal and 89 ended in a restore. That is a short search.

## With the checks strict again

These ran on the product of `d7784109`, with the simulator of `67c05a60`, but for the last two rows. None lost a record or gave a wrong answer.

| seeds | search | failed |
|---|---|---|
| 5,000 from 11100000 | usual | none |
| 2,250 from 11200000 | `--exactly-once` | 2 |
| 900 from 11300000 | `--exactly-once --going-back` | none |
| 150 from 11202250, on a commit soon after `67c05a60` | `--exactly-once` | 1 |
| 500 from 11105000, on the same | usual | none |

- In 11201670 [a round gave a file to a node that was being drained](bugs/a-round-gave-files-back-to-drained-nodes.md#the-fix), at version 4. That is open.
- In 11202044 the simulator found a frame over its limit, just as a node with `--strict-recovery` woke from a pause. That was its own error: the node ignores every frame until it has started again, the hello too. It is now handed none, and the seed passes on that commit.
- In 11202362 a consumer read steadily from the store, in pages of 35 bytes through a window of 1 KiB, and needed over 30 s. That is [open](bugs/a-reader-of-the-store-waited-for-its-own-run.md#what-is-left).

An earlier search of 20,000 seeds on `6e9bc2c2` failed 11, and its list was not kept. Four are known, all with `--exactly-once`, and they fail on `d7784109` too.
In 10502679 and 10506697 [the check was wrong](bugs/a-salvage-committed-an-expiry.md). In 10501520 [full leaders served slots unevenly](bugs/full-leaders-served-slots-unevenly.md).
In 10506111 a slot took nothing for 5 s on flooded links of 4 Mbit/s with windows of 1 KiB, which is [a known issue](bugs/a-thin-link-held-more-than-it-carried.md#one-frame-at-a-time). It passes if the links are widened at the heal.

## After the last fixes

A search of `319aca7b` failed five seeds, all now traced. None lost a record or gave a wrong answer.

| seed | what |
|---|---|
| 12002781, `--exactly-once` | [An error of the checks](bugs/an-excused-deletion-hid-later-partitions.md). Fixed |
| 12003115, `--exactly-once` | [A reshard's repeats filled a thin link](bugs/repeated-opens-filled-a-thin-link.md). Fixed |
| 12200325 | [An error of the simulated Kafka member](bugs/a-simulated-member-gave-up-every-commit.md). Fixed |
| 12205021 | [A migration waited for stalled disks](bugs/a-migrations-roll-went-to-stalled-disks.md#stalled-disks-that-count-as-fit). Fixed |
| 12208876 | [A consumer of tiny pages was slow](bugs/a-reader-of-the-store-waited-for-its-own-run.md#what-is-left). Open |

Then 5,170 fresh seeds ran, and none failed. The aim was 20,000, but the machine was too busy. That is too few to show a failure as rare as those five.

| commit | usual | `--exactly-once` | with `--going-back` too |
|---|---|---|---|
| `bc384b72` | 975 from 13000000 | 260 from 13100000 | 65 from 13200000 |
| `44ee808b` with those fixes | 1,350 from 13010000 | 360 from 13110000 | 85 from 13210000 |
| `5dd7839e` | 1,575 from 13020000 | 400 from 13120000 | 100 from 13220000 |
